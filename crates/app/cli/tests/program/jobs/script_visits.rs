//! `srun` and `salloc` on a login node: a step is what it would be in a script, and success means that its work is saved.

use std::os::unix::fs::PermissionsExt;

use super::rig::{Rig, check_says};
use super::script_runs::{AS_ADA, check_ends, read, rig, submit};
use crate::support::eventually;

/// Signals are as on a terminal, `await` waits for a file of `$LOCAL`, and `srun` runs in ada's folder.
fn as_ada(rig: &Rig, lines: &str) -> String {
    let start =
        r#"await() { until [ -e "$LOCAL/$1" ]; do sleep 0.05; done; }; export -f await; SRUN='srun -Q -D /pactfs/ada'"#;
    let script = format!("{AS_ADA} LOCAL={}; {start}; export SRUN; set -m\n{lines}", rig.local.display());
    std::fs::write(rig.scratch().join("typed"), script).unwrap();
    rig.sh("env --default-signal bash typed < /dev/null")
}

#[test]
fn a_step_has_its_callers_flags_variables_and_umask_and_a_number_of_its_own() {
    let Some(rig) = rig(2) else { return };
    let steps = r#"
        $SRUN -o out.%J echo first; $SRUN -o out.%J echo second; cat out.1.0 out.1.1
        echo stale > out; $SRUN -o out true; wc -c < out
        $SRUN --export=NONE /bin/sh -c 'echo ${OLD:-none}'
        unset OLD; umask 077; $SRUN -w $SLURM_JOB_NODELIST --exclusive sh -c 'echo ${OLD:-unset} $(umask)'
        for flag in --dependency=afterok:1 --begin=now+1hour --hold --partition=other --nodelist=other --input=none; do
            $SRUN $flag echo ignored 2>> refusals
        done; true"#;
    std::fs::write(rig.scratch().join("steps"), steps).unwrap();
    assert_eq!(as_ada(&rig, "umask 022; OLD=old salloc -Q bash steps"), "first\nsecond\n0\nnone\nunset 0077\n");
    check_says(&rig.sh("cat refusals"), &["--dependency", "--hold", "--nodelist must be the job's", "< /dev/null"]);
}

#[test]
fn an_allocation_outlasts_a_signal_to_its_steps_keeps_their_home_and_ends_as_its_command_does() {
    let Some(rig) = rig(1) else { return };
    let step = r#"trap 'sleep 2; echo saved > ~/result; exit 3' USR1; touch $LOCAL/ready; while :; do sleep 0.1; done"#;
    std::fs::write(rig.local.join("step"), step).unwrap();
    std::fs::set_permissions(rig.local.join("step"), PermissionsExt::from_mode(0o755)).unwrap();
    let lines = "mkdir -m 700 home; mkdir -m 777 $LOCAL/here; cd $LOCAL/here
        HOME=$OLDPWD/home salloc -Q srun bash $LOCAL/step & await ready; scancel --signal=USR1 1; wait $!; echo $?
        cat slurm-1.0.home/result";
    assert_eq!(as_ada(&rig, lines), "3\nsaved\n");
    check_ends(&rig, "1", &["JobState=FAILED", "ExitCode=3:0"]);
}

#[test]
fn the_traps_of_a_step_that_is_told_to_end_get_their_time_and_one_signal() {
    let Some(rig) = rig(1) else { return };
    let lines = r#"
        echo 'trap "echo saving; echo term >> $1; sleep 2; echo saved >> $1; exit" TERM; touch $LOCAL/$1
              while :; do sleep 0.1; done' > $LOCAL/trapping
        WRAPPED='bash $LOCAL/trapping $0 & wait'
        $SRUN -J job sh -c "$WRAPPED" job & await job; scancel -n job; wait
        salloc -Q -J step $SRUN sh -c "$WRAPPED" step & await step; scancel -n step; wait
        $SRUN sh -c "$WRAPPED" own & await own; kill -TERM $!; wait
        salloc -Q bash -c '$SRUN sh -c "$0" visit & await visit; kill -TERM $!; wait' "$WRAPPED"
        until [ -z "$(squeue -h)" ]; do sleep 0.1; done"#;
    as_ada(&rig, lines);
    assert_eq!(["job", "step", "own", "visit"].map(|name| read(&rig, name)), ["term\nsaved\n"; 4]);
}

#[test]
fn no_step_succeeds_if_its_write_or_its_output_was_refused() {
    let Some(rig) = rig(1) else { return };
    rig.sh("pactfs mkdir /ada/small; pactfs chown ada /ada/small; pactfs quota set --folder /ada/small --bytes 1MiB");
    let steps = r#"$SRUN bash -c 'printf %02000000d 1 > small/lost; true'; echo $?; $SRUN touch saved; echo $?"#;
    std::fs::write(rig.local.join("steps"), steps).unwrap();
    assert_eq!(as_ada(&rig, "salloc -Q bash $LOCAL/steps; echo $?"), "1\n0\n1\n");
    as_ada(&rig, "sbatch -QW -D /pactfs/ada -o codes -e /dev/null --wrap 'bash $LOCAL/steps'; true");
    assert_eq!(read(&rig, "codes"), "1\n0\n");

    let lines = r#"mkdir mount; pactfs mount mount 2> /dev/null & until mountpoint -q mount; do sleep 0.05; done
        $SRUN -o mount/ada/small/out seq 300000; echo $?; rm mount/ada/small/out
        $SRUN --atomic sh -c 'touch committed; seq 300000' > mount/ada/small/out; echo $?
        kill $!; wait"#;
    assert_eq!((&*as_ada(&rig, lines), rig.exists("/ada/committed")), ("1\n1\n", false));
}

#[test]
fn an_atomic_job_that_is_interrupted_commits_nothing_whatever_its_command_makes_of_that() {
    let Some(rig) = rig(1) else { return };
    let lines = r#"
        LEFT='seq 9 > >(head -1; while kill -0 $$ 2> /dev/null; do sleep 0.05; done; touch $LOCAL/left; sleep 1000) '
        $SRUN --atomic bash -c "exec > left; $LEFT" & await left; kill -INT $!; wait $!; echo $?
        $SRUN --atomic bash -c 'trap "exit 0" INT; echo > caught; touch $LOCAL/caught; while :; do sleep 0.1; done' &
        await caught; kill -INT $!; wait $!; echo $?"#;
    assert_eq!((&*as_ada(&rig, lines), &*rig.sh("pactfs ls /ada")), ("130\n130\n", ""));
}

#[test]
fn an_atomic_srun_that_cannot_learn_whether_it_has_committed_exits_3() {
    let Some(rig) = rig(1) else { return };
    // It loses touch because its key is revoked, since an outage would take a minute.
    rig.arm("script-committed");
    let lines = r#"$SRUN --atomic touch paid & await script-committed.reached
        PACTFS_CLUSTER=cluster/client.toml pactfs user revoke ada > /dev/null; wait $!; echo $?"#;
    assert_eq!((&*as_ada(&rig, lines), rig.exists("/ada/paid")), ("3\n", true));
    rig.release("script-committed");
}

#[test]
fn an_atomic_script_fails_with_a_visitor_that_had_changed_something_but_not_with_one_that_had_only_looked() {
    let Some(rig) = rig(1) else { return };
    let cut_short = "& await $id.visited; kill -HUP $!; wait";
    for (work, ending, state) in [
        ("cat own", cut_short, "COMPLETED"),
        ("echo half > table", cut_short, "FAILED"),
        ("echo half | pactfs put - /ada/table", cut_short, "FAILED"),
        ("exec > table 2>&1; (sleep 1; echo whole) & exit 0", "", "COMPLETED"),
        ("rm own; exit 1", "", "FAILED"),
        ("echo whole > table; exit 0", "", "COMPLETED"),
    ] {
        let script = "date > own; touch $LOCAL/$SLURM_JOB_ID.runs
            until [ -e $LOCAL/$SLURM_JOB_ID.end ]; do date >> own; sleep 0.05; done";
        let id = submit(&rig, "--atomic -o /dev/null", script);
        let visit = format!("$SRUN --jobid $id bash -c '{work}; touch $LOCAL/$id.visited; sleep 1000' {ending}");
        as_ada(&rig, &format!("export id={id}; await $id.runs; {visit}\ntouch $LOCAL/$id.end"));
        check_ends(&rig, &id, &[&format!("JobState={state}"), "Restarts=0 "]);
    }
    eventually("the last one's file was there", || read(&rig, "table") == "whole\n");
}

#[test]
fn the_results_of_a_step_that_works_in_tmp_are_not_taken_for_leftovers() {
    let Some(rig) = rig(1) else { return };
    let name = format!("pactfs-test-{}", rand::random::<u64>());
    as_ada(&rig, &format!("salloc -Q -D / srun -D /tmp touch {name} /dev/shm/{name}"));
    eventually("its leftovers were removed", || !std::path::Path::new("/dev/shm").join(&name).exists());
    std::fs::remove_file(format!("/tmp/{name}")).expect("its result is still there");
}

#[test]
fn the_flag_for_cores_beats_the_variable_which_sizes_a_job_without_it() {
    let Some(rig) = rig(2) else { return };
    let lines = r#"SHOW='echo $SLURM_CPUS_PER_TASK $SLURM_CPUS_ON_NODE'
        for cores in 1 4; do SRUN_CPUS_PER_TASK=$cores $SRUN -c 2 sh -c "$SHOW"; done
        SRUN_CPUS_PER_TASK=2 $SRUN sh -c "$SHOW"; true"#;
    assert_eq!(as_ada(&rig, lines), "2 2\n2 2\n2 2\n");
}

#[test]
fn an_allocation_that_its_command_has_cancelled_ends_with_that_commands_code() {
    let Some(rig) = rig(1) else { return };
    let lines = r#"export SLOW='trap "sleep 2" TERM; touch $LOCAL/ready; sleep 1000'
        salloc -Q bash -c '$SRUN sh -c "$SLOW" > /dev/null & await ready; scancel $SLURM_JOB_ID'; echo $?"#;
    assert_eq!(as_ada(&rig, lines), "0\n");
}

#[test]
fn a_step_starts_in_a_namespace_that_lacks_its_sessions_leader() {
    let Some(rig) = rig(1) else { return };
    let step = "SLURM_JOB_ID=1 unshare --pid --fork --mount-proc bash -mc 'srun echo ran; true'";
    assert_eq!(as_ada(&rig, step), "ran\n");
}

#[test]
fn a_directive_in_another_scripts_text_is_taken_and_one_behind_a_shift_is_refused() {
    let Some(rig) = rig(1) else { return };
    let lines = r##"try() { printf "#!/bin/bash\n$1\n" | sbatch -Q --hold -D / 2> /dev/null; echo $?; }
        try 'echo "#!/bin/sh\n\n#SBATCH -c 1\n#PACTFS --atomic\ntrue" | sbatch'
        try 'sbatch <<!\n#!/bin/sh\n#PACTFS --atomic\n!'
        try 'echo "#!/bin/sh\ntrue" > inner\n#PACTFS --atomic'
        try 'echo "#!/bin/sh" > inner; true\ntrue\n#PACTFS --atomic'
        try 'echo $((1<<n))\n#PACTFS --atomic'
        try 'cat <<END-OF-TEXT\nEND-OF-TEXT\n#PACTFS --atomic'"##;
    assert_eq!(as_ada(&rig, lines), "0\n0\n1\n1\n1\n1\n");
}
