//! What `srun` gives its steps.

use super::rig::Rig;
use super::script_runs::{AS_ADA, check_ends, read, rig, submit, with_ada};
use super::site_path::can_mount_as_root;
use crate::support::eventually;

/// Slurm 22.05.8 gives these names and contents.
#[test]
fn steps_have_their_own_numbers_and_files() {
    let Some(rig) = rig(1) else { return };
    let commands = "set -e; mkdir sub
        srun -o part-%J echo a; srun -o part-%j.%2s echo b; srun -D sub -o relative echo c
        for n in $(seq 6); do srun sh -c 'echo $SLURM_STEP_ID' & done | sort | xargs
        srun -o none echo dropped; srun -o all echo kept; srun -o none -e all sh -c 'echo why >&2'";
    check_ends(&rig, &submit(&rig, "-o log", commands), &["JobState=COMPLETED"]);
    assert_eq!(rig.sh("pactfs ls /ada | tr -d / | xargs"), "log part-1.0 part-1.01 relative sub\n");
    assert_eq!(read(&rig, "log"), "3 4 5 6 7 8\nkept\nwhy\n");
}

#[test]
fn a_step_that_opens_its_streams_by_name_empties_no_log() {
    let Some(rig) = rig(1) else { return };
    let commands = "set -e; echo 1; srun sh -c 'echo 2 > /dev/stdout; echo 3 > /dev/stderr; seq 4 100000'
        srun -o /dev/stdout echo 100001; echo 100002 >&2
        srun sh -c '(until test -e go; do sleep 0.1; done; echo 100003) &'; touch go
        until grep -q 100003 log; do sleep 0.1; done";
    check_ends(&rig, &submit(&rig, "-o log -e /dev/stdout", commands), &["JobState=COMPLETED"]);
    assert!(read(&rig, "log") == rig.sh("seq 100003"));
}

#[test]
fn steps_inherit_the_open_mode() {
    let Some(rig) = rig(1) else { return };
    let commands =
        "srun -o kept echo a; srun -o kept echo b; srun -o cut echo a; srun --open-mode=truncate -o cut echo b";
    check_ends(&rig, &submit(&rig, "--open-mode=append", commands), &[]);
    assert_eq!([read(&rig, "kept"), read(&rig, "cut")], ["a\nb\n", "b\n"]);
}

#[test]
fn a_step_gets_each_signal_once_and_what_its_trap_prints_is_kept() {
    let Some(rig) = rig(1) else { return };
    let step = r#"trap "echo usr1; touch heard" USR1; trap "sleep 1; echo term; exit" TERM; touch ready
        while :; do sleep 0.1; done"#;
    let commands = format!("srun bash -c '{step}' & until test -e ready; do sleep 0.1; done; kill -USR1 $!; wait");
    let id = submit(&rig, "-o log -e /dev/null", &commands);
    eventually("the step had its signal", || rig.exists("/ada/heard"));
    rig.sh(&format!("{AS_ADA}; scancel {id}"));
    check_ends(&rig, &id, &["JobState=CANCELLED"]);
    assert_eq!(read(&rig, "log"), "usr1\nterm\n");
}

#[test]
fn a_signal_for_a_script_that_has_become_srun_reaches_its_step() {
    let Some(rig) = rig(1) else { return };
    let step = r#"trap "exit 7" USR1; touch ready; while :; do sleep 0.1; done"#;
    let id = submit(&rig, "", &format!("exec srun bash -c '{step}'"));
    eventually("the step was ready", || rig.exists("/ada/ready"));
    rig.sh(&format!("{AS_ADA}; scancel --batch --signal=USR1 {id}"));
    check_ends(&rig, &id, &["ExitCode=7:0"]);
}

#[test]
fn a_signal_to_the_group_of_srun_reaches_its_step_once() {
    let Some(rig) = rig(1) else { return };
    let commands = r#"set -m; await() { until test -e $1; do sleep 0.1; done; }
        srun bash -c 'trap "echo once >> heard" USR1
            trap "touch last" USR2; touch armed; until test -e enough; do sleep 0.1; done' &
        set +m; await armed; kill -STOP $!; kill -USR1 -- -$!; await heard
        kill -CONT $!; kill -USR2 $!; await last; touch enough"#;
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "heard"), "once\n");
}

#[test]
fn an_atomic_script_does_not_wait_for_a_steps_daemon() {
    let Some(rig) = rig(1) else { return };
    let id = submit(&rig, "--atomic", "srun sh -c 'setsid sleep 1000 &' &> $TMPDIR/log");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
}

#[test]
fn a_steps_daemon_may_hold_its_stderr_but_not_its_stdout_when_the_log_is_in_the_transaction() {
    let Some(rig) = rig(1) else { return };
    let rerun = "echo first; ls -l > /dev/null; test \"$SLURM_RESTART_COUNT\" || exit 0";
    let id = submit(&rig, "--atomic -o log", &format!("{rerun}; srun sh -c 'setsid sleep 1000 > /dev/null & seq 3 &'"));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "log"), "first\n1\n2\n3\n");
    let id = submit(&rig, "--atomic -o log", &format!("{rerun}; srun sh -c 'setsid sleep 1000 &'"));
    check_ends(&rig, &id, &["JobState=FAILED", "left a daemon, sleep"]);
}

#[test]
fn a_steps_children_get_the_signals_of_its_group_and_not_those_of_srun() {
    let Some(rig) = rig(1) else { return };
    let commands = r#"set -m; await() { until test -s $1; do sleep 0.1; done; }
        srun bash -c 'trap "echo > heard" USR1; sleep 1000 & echo $! > child; while :; do wait; sleep 0.1; done' &
        set +m; await child; kill -USR1 $!; await heard; grep -qa sleep /proc/$(< child)/cmdline || exit 1
        kill -KILL -- -$!; while kill -0 $(< child); do sleep 0.1; done"#;
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn a_killed_srun_takes_all_of_its_step_along_and_no_other() {
    let Some(rig) = rig(1) else { return };
    let commands = "await() { until test -s $1; do sleep 0.1; done; }
        srun sh -c 'sleep 1000 >/dev/null 2>&1 & echo $! > other'
        set -m; srun timeout 60 env -i sh -c 'echo $$ > late; sleep 20; echo > overwritten' &
        set +m; await late; kill -KILL -- -$!; while kill -0 $(< late); do sleep 0.1; done
        test ! -e overwritten && kill $(< other)";
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn a_step_that_has_left_the_group_of_srun_still_gets_its_signals() {
    let Some(rig) = rig(1) else { return };
    let commands = "set -m; srun timeout 60 sh -c 'echo > ready; sleep 1000' &
        set +m; until test -e ready; do sleep 0.1; done; kill -- -$!; wait $!";
    check_ends(&rig, &submit(&rig, "", commands), &["ExitCode=143:0"]);
}

/// Slurm 22.05.8 gives these steps the same variables.
#[test]
fn a_step_inherits_the_export_of_its_script() {
    let Some(rig) = rig(1) else { return };
    let commands = r#"printf '#!/bin/sh\necho $A/$B/$C/$USER' > $TMPDIR/show; chmod +x $TMPDIR/show
        export PATH=$TMPDIR:$PATH A=changed B=own USER=ada
        srun show; srun --export=NONE show; srun --export=B show; srun --export=ALL,B=given,C=new show"#;
    check_ends(&rig, &submit(&rig, "-o log --export=A=first", commands), &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "log"), "first///\n///\n/own//\nchanged/own/new/ada\n");
}

#[test]
fn a_steps_program_is_found_in_a_relative_folder_of_the_path() {
    let Some(rig) = rig(1) else { return };
    let commands = "mkdir own; ln -s /bin/true own/false; PATH=own:$PATH; srun false";
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn a_steps_program_is_looked_for_in_its_folder_last() {
    let Some(rig) = rig(1) else { return };
    let commands = "set -e; mkdir d; ln -s /bin/true a.out; ln -s /bin/false true; ln -s /bin/true d/b.out
        srun a.out; srun true; srun -D d b.out";
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn a_step_gets_no_value_from_the_export_of_an_outer_job() {
    let Some(rig) = rig(2) else { return };
    let commands = "sbatch --wait --export=N=2,PATH --wrap 'unset N; srun printenv N | grep -x 2'";
    check_ends(&rig, &submit(&rig, "--export=ALL,N=1", commands), &["JobState=COMPLETED"]);
}

#[test]
fn but_it_gets_the_list_that_its_user_has_set_within_that_job() {
    let Some(rig) = rig(2) else { return };
    let commands = "SLURM_EXPORT_ENV=ALL sbatch --wait --export=PATH --wrap 'export REF=hg38; srun printenv REF'";
    for outer in ["", "--export=ALL,N=1"] {
        check_ends(&rig, &submit(&rig, outer, commands), &["JobState=COMPLETED"]);
    }
}

#[test]
fn a_killed_srun_takes_along_a_process_with_no_environment_or_group_of_its_own() {
    let Some(rig) = rig(1) else { return };
    let commands = r#"srun sh -c 'env -i sh -c "echo \$\$ > late; sleep 20; echo > overwritten"; :' &
        until test -s late; do sleep 0.1; done; kill -KILL $!; while kill -0 $(< late); do sleep 0.1; done
        test ! -e overwritten"#;
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

/// So none can write over the result of a retry. Python's tools have none of the step's descriptors.
#[test]
fn no_process_of_a_step_that_failed_or_was_told_to_end_outlives_srun() {
    let Some(rig) = rig(1) else { return };
    let python = r#"import os, signal, subprocess, sys
signal.signal(signal.SIGHUP, lambda *_: os._exit(0)); signal.signal(signal.SIGUSR1, lambda *_: os._exit(1))
subprocess.run("../tool", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=len(sys.argv) > 1)"#;
    let commands = format!(
        r#"set -e; python='{python}'; printf '#!/bin/sh\necho $$ > pid; exec sleep 1000' > tool; chmod +x tool
        check() {{
            mkdir $((++case)); cd $case; srun "${{@:2}}" &
            until test -s pid; do sleep 0.1; done; kill -$1 $!; wait $! || true
            if kill -0 $(< pid); then echo "$case runs on" >> ../failed; kill $(< pid); fi
            srun --exclusive true; cd ..
        }}
        check TERM bash -c 'timeout 1000 ../tool; :'
        check TERM --exclusive bash -c 'trap "exit 0" TERM; timeout 1000 ../tool & wait'
        for signal in TERM HUP USR1; do check $signal --exclusive python3 -c "$python"; done
        check TERM --exclusive python3 -c "$python" in-its-own-session
        check TERM --exclusive srun python3 -c "$python""#
    );
    check_ends(&rig, &submit(&rig, "", &commands), &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "failed"), "");
}

#[test]
fn the_traps_of_a_steps_children_get_their_time_when_the_script_is_cancelled() {
    let Some(rig) = rig(1) else { return };
    let child = r#"trap \"sleep 3; echo > saved; exit\" TERM; touch ready; while :; do sleep 0.1; done"#;
    let id = submit(&rig, "", &format!(r#"srun sh -c 'bash -c "{child}"; :'"#));
    eventually("the step was ready", || rig.exists("/ada/ready"));
    rig.sh(&format!("{AS_ADA}; scancel {id}"));
    check_ends(&rig, &id, &["JobState=CANCELLED"]);
    assert!(rig.exists("/ada/saved"));
}

#[test]
fn a_failed_exclusive_step_that_leaves_a_daemon_does_not_keep_the_scripts_lock() {
    let Some(rig) = rig(1) else { return };
    let commands = r#"(flock 9; srun --exclusive sh -c 'sleep 1000 9>&- >/dev/null 2>&1 & exit 1') 9> "$TMPDIR/lock"
        flock -w 30 "$TMPDIR/lock" true"#;
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn a_killed_exclusive_step_keeps_its_cores_until_all_of_its_processes_are_gone() {
    let Some(rig) = rig(1) else { return };
    // While the step's reaper is stopped, its child lives on.
    let commands = r#"set -e; srun --exclusive bash -c 'sleep 1000 & echo $PPID $! > begun; wait' &
        until test -s begun; do sleep 0.1; done; read reaper child < begun
        kill -STOP $reaper; kill -KILL $!; wait $! || true
        timeout 2 srun --exclusive touch overlapped || true
        kill -CONT $reaper; srun --exclusive test ! -e overlapped -a ! -e /proc/$child"#;
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn a_step_gets_no_value_from_the_export_of_an_outer_job_of_an_earlier_release() {
    let Some(rig) = rig(2) else { return };
    let commands = "unset PACTFS_JOB_EXPORT
        SLURM_EXPORT_ENV=N=1 sbatch --wait --export=ALL,N=2 --wrap 'srun printenv N | grep -x 2'";
    check_ends(&rig, &submit(&rig, "", commands), &["JobState=COMPLETED"]);
}

#[test]
fn no_exclusive_step_waits_for_what_an_ended_one_has_left() {
    let Some(rig) = rig(1) else { return };
    let step = r#"import subprocess, sys
status, is_daemon, keeps_descriptors = map(int, sys.argv[1])
subprocess.Popen(["sleep", "1000"], start_new_session=is_daemon, close_fds=not keeps_descriptors)
sys.exit(status)"#;
    let commands = format!(
        "for how in {{0,1}}{{0,1}}{{0,1}}; do srun --exclusive python3 -c '{step}' $how; done; srun --exclusive true"
    );
    check_ends(&rig, &submit(&rig, "", &commands), &["JobState=COMPLETED"]);
}

#[test]
fn an_exclusive_step_does_not_wait_for_one_of_another_cluster() {
    if !can_mount_as_root() {
        return;
    }
    let [holder, other] = &[(); 2].map(|()| with_ada(Rig::without_accounts(1, 1)));
    holder.arm("holding");
    let id = submit(holder, "", "export -f failpoint; export LOCAL; srun --exclusive bash -c 'failpoint holding'");
    holder.reach("holding");
    assert_eq!(submit(other, "", "srun --exclusive true"), id);
    check_ends(other, &id, &["JobState=COMPLETED"]);
    holder.release("holding");
    check_ends(holder, &id, &["JobState=COMPLETED"]);
}
