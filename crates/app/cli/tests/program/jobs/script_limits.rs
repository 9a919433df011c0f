//! Queues' limits on batch scripts, and changing a script's time limit.

use super::rig::{Rig, check_says};
use super::script_runs::{AS_ADA, check_ends, read, rig, submit, with_ada};
use super::site_path::can_mount_as_root;
use crate::support::{Done, eventually};

fn as_ada(rig: &Rig, line: &str) -> Done {
    rig.try_sh(&format!("{AS_ADA}; {line}"))
}

fn shown(rig: &Rig, line: &str) -> String {
    String::from_utf8(as_ada(rig, line).succeeded()).unwrap()
}

#[test]
fn a_queue_refuses_by_name_what_can_never_fit_and_its_limits_outlast_a_scheduler() {
    let Some(rig) = can_mount_as_root().then(|| with_ada(Rig::new(2, 4))) else { return };
    rig.sh("pactfs queue set lab --time-default 30m --time-max 1-00:00:00 --memory-max 1G --cores-each-user 3");
    rig.sh("pactfs queue set lab --hosts '*2'; pactfs queue set few --cores-max 2");
    rig.try_sh("pactfs queue set lab --time-default 2d").failed(1, "longer than its --time-max");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    eventually("the workers are back", || shown(&rig, "sinfo -h -p default -o %D") == "2\n");
    assert_eq!(shown(&rig, "sinfo -h -p lab -o '%l %L %N'"), "1-00:00:00 30:00 worker2\n");
    check_says(&rig.sh("pactfs queue list"), &["time-default=30m time-max=1day", "cores-each-user=3 hosts=*2"]);
    for (flags, limit) in [
        ("-t 1-0:1", "--time-max is 24:00:00"),
        ("-t UNLIMITED", "--time-max"),
        ("--mem 1025M", "--memory-max is 1024M"),
        ("-c 4", "--cores-each-user is 3"),
        ("--exclusive", "--cores-each-user"),
        ("-c 3 -p few", "--cores-max is 2"),
        ("-w worker1", "--hosts of the queue lab"),
    ] {
        as_ada(&rig, &format!("sbatch -p lab {flags} --wrap true")).failed(1, limit);
    }
    let id = submit(&rig, "-p lab --mem 1G", "true");
    check_ends(&rig, &id, &["JobState=COMPLETED", "TimeLimit=00:30:00", "NodeList=worker2"]);
}

#[test]
fn a_script_that_names_no_limits_is_held_to_its_queues() {
    let Some(rig) = rig(1) else { return };
    rig.sh("pactfs queue set brief --time-max 1s; pactfs queue set small --memory-max 100M");
    check_ends(&rig, &submit(&rig, "-p brief", "sleep 1000"), &["JobState=TIMEOUT"]);
    check_ends(&rig, &submit(&rig, "-p small", "{ head -c 300M /dev/zero; sleep 1000; } | tail"), &["OUT_OF_MEMORY"]);
}

#[test]
fn an_exclusive_script_has_the_memory_of_all_its_cores() {
    let Some(rig) = rig(4) else { return };
    check_ends(&rig, &submit(&rig, "--exclusive --mem-per-cpu=200M", "true"), &["TRES=cpu=4,mem=800M"]);
}

#[test]
fn a_time_limit_is_changed_within_the_rules_and_the_worker_keeps_the_new_one() {
    let Some(rig) = rig(1) else { return };
    rig.sh("pactfs queue set default --time-max 10h");
    let id = submit(&rig, "--hold -t 60 -o out", "echo begun; sleep 1000");
    let update = |limit: &str| format!("scontrol update JobId={id} TimeLimit={limit}");
    as_ada(&rig, &update("11:00:00")).failed(1, "--time-max");
    shown(&rig, &format!("{}; scontrol release {id}", update("+1:00:00")));
    eventually("it has begun", || read(&rig, "out") == "begun\n");
    as_ada(&rig, &update("+1")).failed(1, "only an administrator");
    rig.sh(&format!("bin/{}", update("2-0")));
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    assert_eq!(shown(&rig, "squeue -h -o %l"), "2-00:00:00\n");
    shown(&rig, &update("-2-0"));
    check_ends(&rig, &id, &["JobState=TIMEOUT"]);
}

#[test]
fn a_wide_script_at_a_cap_keeps_out_nothing_that_an_allocation_or_a_script_waits_for() {
    let Some(rig) = rig(4) else { return };
    rig.sh("pactfs queue set default --cores-max 2; echo line | pactfs put - /ada/in");
    let wide = "sbatch -Q -D / -o /dev/null -c 2 --wrap true";
    shown(&rig, &format!("timeout 100 salloc -Q sh -c '{wide}; sbatch -QW -D / -o /dev/null --wrap true'"));
    check_ends(&rig, "2", &["JobState=COMPLETED"]);

    let spec = "name = 'copy'\ninput = ['/ada/in']\noutput = '/ada/out'\nmap.command = 'cat'";
    std::fs::write(rig.local.join("job.toml"), spec).unwrap();
    let commands = "until [ -e $LOCAL/go ]; do sleep 0.05; done; pactfs job run $LOCAL/job.toml";
    std::fs::copy(rig.scratch().join("ada.toml"), rig.local.join("key.toml")).unwrap();
    rig.sh(&format!("chmod a+r {}/*.toml", rig.local.display()));
    let id = submit(&rig, "-o log", &format!("export PACTFS_CLUSTER=$LOCAL/key.toml; {commands}"));
    shown(&rig, &format!("{wide}; touch {}/go", rig.local.display()));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    check_ends(&rig, "5", &["JobState=COMPLETED"]);
}
