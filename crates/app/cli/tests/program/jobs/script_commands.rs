//! `pactfs` within a batch script does what it does outside one.

use super::script_runs::{check_ends, read, rig, submit};

#[test]
fn more_file_commands_than_a_worker_once_took_may_wait_for_each_other() {
    let Some(rig) = rig(1) else { return };
    rig.sh("seq 30000 | pactfs put - /ada/sample");
    let id = submit(&rig, "-o lines", &format!("paste {} | wc -l", "<(pactfs cat /ada/sample) ".repeat(135)));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "lines"), "30000\n");
}

#[test]
fn a_file_command_leaves_the_helpers_of_a_process_substitution_alone() {
    let Some(rig) = rig(1) else { return };
    let commands = r#"
        helper() { until [ -e $TMPDIR/put ]; do sleep 0.05; done; echo lived > $TMPDIR/helper; }; export -f helper
        pactfs put - /ada/in < <(seq 500000; setsid -f bash -c helper &> /dev/null); touch $TMPDIR/put
        pactfs cat /ada/in > >(head -c 1 > /dev/null; (wc -l <&0 > $TMPDIR/lines &))
        until [ -s $TMPDIR/lines ] && [ -s $TMPDIR/helper ]; do sleep 0.05; done; cat $TMPDIR/{lines,helper}"#;
    let id = submit(&rig, "-o out", commands);
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "out"), "500000\nlived\n");
}

#[test]
fn run_stops_a_command_that_can_no_longer_commit_and_tries_it_again() {
    let Some(rig) = rig(1) else { return };
    rig.put("/ada/in", "old\n");
    rig.arm("written");
    let work = "pactfs cat /ada/in | pactfs put - /ada/out; [ $(pactfs cat /ada/out) = new ] || failpoint written";
    let id =
        submit(&rig, "-o log", &format!("export LOCAL; export -f failpoint; pactfs run --retries 1 bash -c '{work}'"));
    rig.reach("written");
    rig.sh("echo new | pactfs put - /ada/in");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "out"), "new\n");
}

#[test]
fn the_cluster_flag_may_name_the_submitters_file_or_a_piped_key() {
    let Some(rig) = rig(1) else { return };
    let (own, key) = (rig.sh("realpath ada.toml"), rig.sh("cat ada.toml"));
    std::fs::write(rig.local.join("key"), key).unwrap();
    let commands = format!(
        "set -e; export PACTFS_CLUSTER={own}
        pactfs --cluster $PACTFS_CLUSTER mkdir /ada/own
        export PACTFS_CLUSTER=/dev/stdin
        cat $LOCAL/key | pactfs --cluster /dev/stdin snapshot list
        cat $LOCAL/key | PACTFS_SCRIPT= pactfs --cluster /dev/stdin mkdir /ada/piped"
    );
    let id = submit(&rig, "-o log --export=NONE", &commands);
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert!(rig.exists("/ada/own") && rig.exists("/ada/piped"));
}

#[test]
fn a_script_that_could_never_start_or_would_not_be_atomic_is_refused_and_a_minute_comes_off_a_limit() {
    let Some(rig) = rig(1) else { return };
    let sbatch = "export PATH=$PWD/bin:$PATH PACTFS_CLUSTER=$PWD/ada.toml; sbatch -H -D / -t 10";
    rig.try_sh(&format!("printf '#!/bin/sh\\nset -e\\n#PACTFS --atomic\\n' > late; {sbatch} late")).failed(1, "line 3");
    let id = rig.sh(&format!("{sbatch} --parsable --wrap true")).trim().to_owned();
    let update = format!("bin/scontrol update JobId={id} TimeLimit");
    assert_eq!(rig.sh(&format!("{update}-=1; {update}=-1; bin/squeue -h -j {id} -o %l")), "8:00\n");
    // A new scheduler takes any script, since more workers may enrol.
    crate::support::eventually("it knew its workers", || {
        rig.try_sh(&format!("{sbatch} -c 9 --wrap true")).code == Some(1)
    });
    let worker = &rig.nodes(pactfs_types::Role::Worker)[0];
    rig.try_sh(&format!("{sbatch} -x {worker} --wrap true")).failed(1, "no worker that it may use");
}

#[test]
fn a_wide_script_at_a_cap_does_not_keep_out_the_scripts_for_which_an_engine_waits() {
    let Some(rig) = rig(4) else { return };
    rig.sh("pactfs queue set default --cores-max 2");
    rig.arm("running");
    let engine = submit(&rig, "-o /dev/null", "failpoint running; sbatch -W -o /dev/null --wrap true");
    rig.reach("running");
    let wide = submit(&rig, "-c 2 -o /dev/null", "true");
    rig.release("running");
    [engine, wide].iter().for_each(|id| check_ends(&rig, id, &["JobState=COMPLETED"]));
}
