//! How a worker runs a batch script.

use std::fs;
use std::path::Path;

use super::rig::{FAILPOINT, Rig, check_says, wait_for};
use super::site_path::can_mount_as_root;
use crate::support::eventually;

pub const AS_ADA: &str = "export PATH=$PWD/bin:$PATH PACTFS_CLUSTER=$PWD/ada.toml";

pub fn rig(slots: u32) -> Option<Rig> {
    can_mount_as_root().then(|| with_ada(Rig::new(1, slots)))
}

pub fn with_ada(rig: Rig) -> Rig {
    rig.add_user("ada", "lab");
    rig.sh("pactfs mkdir /ada; pactfs chown ada /ada; pactfs slurm-commands bin");
    rig
}

/// It runs in ada's folder. Returns its id.
pub fn submit(rig: &Rig, flags: &str, commands: &str) -> String {
    let script = format!("#!/bin/bash\nLOCAL={}; {FAILPOINT}\n{commands}\n", rig.local.display());
    fs::write(rig.scratch().join("script"), script).unwrap();
    rig.sh(&format!("{AS_ADA}; sbatch --parsable -D /pactfs/ada {flags} script")).trim().to_owned()
}

fn record(rig: &Rig, id: &str) -> String {
    rig.sh(&format!("{AS_ADA}; scontrol show job {id}"))
}

#[track_caller]
pub fn check_ends(rig: &Rig, id: &str, phrases: &[&str]) {
    let has_ended = |record: &String| !["PENDING", "RUNNING", "COMPLETING"].iter().any(|it| record.contains(it));
    check_says(&wait_for("script's end", || Some(record(rig, id)).filter(has_ended)), phrases);
}

pub fn read(rig: &Rig, name: &str) -> String {
    String::from_utf8(rig.try_sh(&format!("pactfs cat /ada/{name}")).stdout).unwrap()
}

#[test]
fn logs_show_while_a_script_runs_and_all_it_wrote_is_there_when_it_has_failed() {
    let Some(rig) = rig(1) else { return };
    rig.arm("begun");
    let commands = "exec 3> held; echo first; failpoint begun; seq 100000 >&2; echo open >&3; sleep 1000 & exit 3";
    let id = submit(&rig, "-o out -e err", commands);
    eventually("its log showed", || read(&rig, "out") == "first\n");
    rig.reach("begun");
    rig.release("begun");
    check_ends(&rig, &id, &["JobState=FAILED", "ExitCode=3:0"]);
    assert_eq!((read(&rig, "err").lines().count(), &*read(&rig, "held")), (100_000, "open\n"));
}

#[test]
fn removing_or_moving_a_running_scripts_log_costs_at_most_that_log() {
    let Some(rig) = rig(1) else { return };
    // The first call to meet the removal is a commit in one, and an open in the other.
    let endings = ["head -c 200M /dev/zero >&2; echo last >> /dev/stderr", "echo first > /dev/stderr; seq 9 >&2"];
    for (n, (flags, ending)) in ["", "--atomic"].iter().flat_map(|it| endings.map(|ending| (it, ending))).enumerate() {
        let begun = format!("begun{n}");
        rig.arm(&begun);
        let commands = format!("set -e; echo one; failpoint {begun}; {ending}; echo two; echo whole > result{n}");
        let id = submit(&rig, &format!("{flags} -o out -e err"), &commands);
        rig.reach(&begun);
        rig.sh(&format!("pactfs rm /ada/err; pactfs mv /ada/out /ada/moved{n}"));
        rig.release(&begun);
        check_ends(&rig, &id, &["JobState=COMPLETED", "Restarts=0 "]);
        assert_eq!(["result", "moved"].map(|name| read(&rig, &format!("{name}{n}"))), ["whole\n", "one\ntwo\n"]);
        assert!(!rig.exists("/ada/err"));
    }
}

#[test]
fn removing_another_file_that_a_script_appends_to_fails_it() {
    let Some(rig) = rig(1) else { return };
    rig.arm("begun");
    let id = submit(&rig, "", "exec 3>> result; failpoint begun; echo lost >&3; exit 0");
    rig.reach("begun");
    rig.sh("pactfs rm /ada/result");
    rig.release("begun");
    check_ends(&rig, &id, &["JobState=FAILED", "Stale file handle"]);
}

#[test]
fn a_script_that_is_wider_than_its_queues_cap_says_so_and_holds_up_no_other() {
    let Some(rig) = rig(2) else { return };
    rig.sh("pactfs queue set small --cores-max 0");
    let wide = submit(&rig, "-p small -c 2", "true");
    rig.sh("pactfs queue set small --cores-max 1");
    check_ends(&rig, &submit(&rig, "-p small", "true"), &["JobState=COMPLETED"]);
    assert_eq!(rig.sh(&format!("{AS_ADA}; squeue -h -o '%T %R'")), "PENDING (QOSGrpCpuLimit)\n");
    rig.sh("pactfs queue set small --cores-max 2");
    check_ends(&rig, &wide, &["JobState=COMPLETED"]);
}

#[test]
fn a_script_and_its_commands_have_its_submitters_rights_and_no_credentials() {
    let Some(rig) = rig(2) else { return };
    rig.sh("echo x | pactfs put - /secret; pactfs chmod 600 /secret");
    let commands = "set -e; id -un; test -O .; test ! -r $PACTFS_CLUSTER
        cat ../secret || echo denied; pactfs cat /secret || echo denied
        for n in $(seq 8); do echo $n | pactfs put - /ada/new/$n & done; wait; cat new/* | wc -l
        head -c 3000000 /dev/zero | pactfs put - /ada/long; wc -c < long
        pactfs run -- sh -c 'pactfs mkdir /ada/undone; exit 1' || test ! -e undone
        pactfs run -- pactfs mv /ada/new /ada/moved; pactfs cat /ada/moved/1
        sbatch --parsable -o inner --wrap 'id -un' > id";
    let id = submit(&rig, "-o out -e err", commands);
    check_ends(&rig, &id, &[]);
    assert_eq!(read(&rig, "out"), "ada\ndenied\ndenied\n8\n3000000\n1\n", "{}", read(&rig, "err"));
    check_ends(&rig, read(&rig, "id").trim(), &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "inner"), "ada\n");
}

#[test]
fn the_results_of_a_script_that_works_in_tmp_are_not_taken_for_leftovers() {
    let Some(rig) = rig(1) else { return };
    let name = format!("pactfs-test-{}", rand::random::<u64>());
    let id = submit(&rig, "-D /tmp -o /dev/null", &format!("touch {name} /dev/shm/{name}"));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    eventually("its leftovers were removed", || !Path::new("/dev/shm").join(&name).exists());
    fs::remove_file(Path::new("/tmp").join(&name)).expect("its result is still there");
}

#[test]
fn a_script_inherits_no_folder_that_it_could_not_use() {
    let Some(rig) = rig(1) else { return };
    let check = "test -w $HOME -a -w $TMPDIR && echo $HOME $TMPDIR $PATH";
    let commands = format!("{check}; sbatch --export=ALL --parsable -o inner --wrap '{check}' > id");
    for given in ["HOME=/missing,TMPDIR=/missing", "HOME=/var/lib/pactfs-accounts,TMPDIR=/usr"] {
        check_ends(&rig, &submit(&rig, &format!("-o outer --export={given}"), &commands), &["JobState=COMPLETED"]);
        check_ends(&rig, read(&rig, "id").trim(), &["JobState=COMPLETED"]);
        let (outer, inner) = (read(&rig, "outer"), read(&rig, "inner"));
        let [outer, inner] = [&outer, &inner].map(|seen| Vec::from_iter(seen.split(' ')));
        let tmp = |seen: &[&str]| format!("{}/.tmp", seen[0]);
        assert_eq!([outer[1], inner[1], inner[2]], [&tmp(&outer), &tmp(&inner), outer[2]]);
        assert_ne!(outer[0], inner[0]);
    }
}

#[test]
fn a_script_that_cannot_start_fails_and_opens_nothing_with_its_workers_rights() {
    let Some(rig) = rig(1) else { return };
    let roots = rig.scratch().join("roots");
    fs::write(&roots, "kept").unwrap();
    let id = submit(&rig, &format!("-o {}", roots.display()), "touch ran");
    check_ends(&rig, &id, &["JobState=FAILED", "cannot open", "Permission denied"]);
    check_ends(&rig, &submit(&rig, "-D /pactfs/none", "true"), &["JobState=FAILED", "cannot enter /pactfs/none"]);
    assert_eq!((&*fs::read_to_string(roots).unwrap(), rig.exists("/ada/ran")), ("kept", false));
}

#[test]
fn a_script_whose_write_is_lost_has_not_completed_though_it_exits_0() {
    let Some(rig) = rig(1) else { return };
    rig.sh("pactfs quota set --user ada --bytes 1000");
    let id = submit(&rig, "-o /dev/null", "printf %100000s > large; exit 0");
    check_ends(&rig, &id, &["JobState=FAILED", "could not write to /ada/large"]);
}

#[test]
fn scripts_on_one_worker_keep_each_other_out_by_locks() {
    let Some(rig) = rig(2) else { return };
    rig.arm("locked");
    let holder = submit(&rig, "", "exec 3>> lock; flock 3; failpoint locked");
    rig.reach("locked");
    check_ends(&rig, &submit(&rig, "", "flock -n -E 7 lock true"), &["ExitCode=7:0"]);
    let waiter = submit(&rig, "", "flock lock true");
    rig.release("locked");
    [holder, waiter].iter().for_each(|id| check_ends(&rig, id, &["JobState=COMPLETED"]));
}

#[test]
fn the_trap_of_a_cancelled_scripts_child_runs_to_its_end() {
    let Some(rig) = rig(1) else { return };
    let child = "trap 'sleep 2; echo tidied > tidy; exit' TERM; touch ready; while :; do sleep 0.1; done";
    let id = submit(&rig, "", &format!("({child}); touch wrong"));
    eventually("it was ready", || rig.exists("/ada/ready"));
    rig.sh(&format!("{AS_ADA}; scancel {id}"));
    check_ends(&rig, &id, &["JobState=CANCELLED", "ExitCode=0:15"]);
    assert_eq!((&*read(&rig, "tidy"), rig.exists("/ada/wrong")), ("tidied\n", false));
}

#[test]
fn a_script_is_warned_then_terminated_then_killed_and_memory_is_limited() {
    let Some(rig) = rig(2) else { return };
    let commands = "trap 'kill -0 $child && echo warned' USR2; trap 'echo termed' TERM
        sleep 1000 & child=$!; while :; do sleep 1 & wait $!; done";
    let stubborn = submit(&rig, "-o out -e /dev/null -t 1 --signal B:USR2@30", commands);
    let greedy = submit(&rig, "--mem 20M", "x=$(head -c 100000000 /dev/zero | tr '\\0' x); sleep 1000; true");
    check_ends(&rig, &greedy, &["JobState=OUT_OF_MEMORY"]);
    eventually("it had both signals", || read(&rig, "out") == "warned\ntermed\n");
    check_ends(&rig, &stubborn, &["JobState=TIMEOUT", "ExitCode=0:9"]);
}

#[test]
fn scripts_keep_their_mounts_and_obey_orders_through_restarts_of_their_worker() {
    let Some(rig) = rig(2) else { return };
    let [finished, cancelled] = ["finished", "cancelled"].map(|name| {
        rig.arm(name);
        let commands = format!("echo before; failpoint {name}; squeue -h -o %T -j $SLURM_JOB_ID");
        let id = submit(&rig, &format!("--no-requeue -o {name} -e /dev/null"), &commands);
        rig.reach(name);
        id
    });
    ["KILL", "TERM"].iter().for_each(|signal| super::restarts::restart(&rig, signal));
    rig.sh(&format!("{AS_ADA}; scancel {cancelled}"));
    check_ends(&rig, &cancelled, &["JobState=CANCELLED"]);
    rig.release("finished");
    check_ends(&rig, &finished, &["JobState=COMPLETED"]);
    assert_eq!([read(&rig, "finished"), read(&rig, "cancelled")], ["before\nRUNNING\n", "before\n"]);
    super::restarts::await_executors(&rig, 1);
}

#[test]
fn a_run_that_was_given_up_commits_nothing_when_its_worker_wakes() {
    let Some(rig) = rig(1) else { return };
    let commands = "echo $$ > $LOCAL/pid; exec 3> d/held
        for ((n = 0; ; n++)); do echo $n >&3; touch d/mounted.$n; pactfs mkdir /ada/d/command.$n; sleep 0.1; done";
    rig.sh("pactfs --cluster ada.toml mkdir /ada/d");
    let id = submit(&rig, "--no-requeue -o d/log", commands);
    eventually("it had begun", || rig.exists("/ada/d/command.2"));
    rig.pause("worker1").unwrap();
    check_ends(&rig, &id, &["JobState=NODE_FAIL"]);
    let committed = || rig.sh("pactfs ls /ada/d; pactfs cat /ada/d/held; pactfs cat /ada/d/log");
    let before = committed();
    rig.resume("worker1").unwrap();
    let process = format!("/proc/{}", fs::read_to_string(rig.local.join("pid")).unwrap().trim());
    eventually("it was killed", || !Path::new(&process).exists());
    check_ends(&rig, &submit(&rig, "", "true"), &["JobState=COMPLETED"]);
    assert_eq!(committed(), before);
}

#[test]
fn an_atomic_script_leaves_only_its_logs_unless_it_exits_0() {
    let Some(rig) = rig(4) else { return };
    let work = "ls > /dev/null; echo 0 > count; pactfs cp /ada/count /ada/copy; cat copy; echo why >&2
        PACTFS_TXN= pactfs mkdir /ada/escaped";
    check_ends(&rig, &submit(&rig, "--atomic -o out -e err", &format!("{work}; exit 3")), &["ExitCode=3:0"]);
    assert_eq!((&*rig.sh("pactfs ls /ada"), &*read(&rig, "out")), ("err\nout\n", "0\n"));
    check_says(&read(&rig, "err"), &["why\n", "only in its own transaction"]);
    check_ends(&rig, &submit(&rig, "--atomic", &format!("{work}; true")), &["JobState=COMPLETED", "Restarts=0"]);
    assert_eq!(read(&rig, "copy"), "0\n");

    rig.arm("read");
    let adding = "n=$(cat count); failpoint read; echo $((n + 1)) > count";
    let loser = submit(&rig, "--atomic", adding);
    rig.reach("read");
    check_ends(&rig, &submit(&rig, "--atomic", adding), &["JobState=COMPLETED"]);
    rig.release("read");
    check_ends(&rig, &loser, &["JobState=COMPLETED", "Restarts=1"]);
    assert_eq!(read(&rig, "count"), "2\n");
}

#[test]
fn an_atomic_script_commits_nothing_that_a_descendant_has_half_written() {
    let Some(rig) = rig(2) else { return };
    let slow = submit(&rig, "--atomic", "echo second | tee >(exec > whole; echo first; sleep 3; cat)");
    let daemon = "setsid sh -c 'echo half; exec sleep 1000' > half & until test -s half; do sleep 0.1; done";
    check_ends(&rig, &submit(&rig, "--atomic", daemon), &["JobState=FAILED", "still held /ada/half"]);
    check_ends(&rig, &slow, &["JobState=COMPLETED"]);
    rig.arm("left");
    let endless = submit(&rig, "--atomic", "(echo half > half; sleep 2; failpoint left) &");
    rig.reach("left");
    rig.sh(&format!("{AS_ADA}; scancel {endless}"));
    check_ends(&rig, &endless, &["JobState=CANCELLED"]);
    assert_eq!((&*read(&rig, "whole"), rig.exists("/ada/half")), ("first\nsecond\n", false));
}

#[test]
fn an_atomic_script_conflicts_with_its_own_log_only_once() {
    let Some(rig) = rig(1) else { return };
    let id = submit(&rig, "--atomic -o out -e err", "ls -l > /dev/null; echo said; echo why >&2; echo once >> result");
    check_ends(&rig, &id, &["JobState=COMPLETED", "Restarts=1 "]);
    assert_eq!(["out", "err", "result"].map(|name| read(&rig, name)), ["said\n", "why\n", "once\n"]);
}

#[test]
fn an_atomic_script_takes_effect_once_if_its_worker_dies_around_its_commit() {
    let Some(rig) = rig(1) else { return };
    for failpoint in ["script-committing", "script-committed"] {
        rig.arm(failpoint);
        let id = submit(&rig, "--atomic", &format!("echo once >> {failpoint}"));
        rig.reach(failpoint);
        rig.kill("worker1").unwrap();
        rig.restart("worker1");
        check_ends(&rig, &id, &["JobState=COMPLETED"]);
        assert_eq!(read(&rig, failpoint), "once\n");
    }
}

#[test]
fn a_process_that_has_kept_a_way_into_a_namespace_is_refused_by_the_next_users_mount() {
    let Some(rig) = rig(2) else { return };
    rig.add_user("bob", "other");
    rig.sh("echo x | pactfs put - /secret; pactfs chown bob /secret; pactfs chmod 600 /secret");
    ["first", "kept", "bobs"].iter().for_each(|name| rig.arm(name));
    let first = submit(&rig, "", "echo $$ > $LOCAL/pid; failpoint first");
    rig.reach("first");
    let keeper =
        submit(&rig, "-o out", "exec 3< /proc/$(cat $LOCAL/pid)/root; failpoint kept; cat /dev/fd/3/pactfs/secret");
    rig.reach("kept");
    rig.release("first");
    check_ends(&rig, &first, &["JobState=COMPLETED"]);
    let bobs = format!("LOCAL={}; {FAILPOINT}; cat secret && failpoint bobs", rig.local.display());
    rig.sh(&format!("PACTFS_CLUSTER=bob.toml bin/sbatch -D /pactfs -o /dev/null --wrap '{bobs}'"));
    rig.reach("bobs");
    rig.release("kept");
    check_ends(&rig, &keeper, &["JobState=FAILED"]);
    check_says(&read(&rig, "out"), &["secret: Permission denied"]);
}

#[test]
fn a_scripts_open_and_mapped_files_last_through_the_loss_of_every_namenode() {
    let Some(rig) = rig(1) else { return };
    let mapping = "import mmap, os, sys; f = open('mapped', 'r+b'); m = mmap.mmap(f.fileno(), 3); m[:1] = b'a'; \
                   sys.stdin.read(); m[1:] = b'bc'; os._exit(0)";
    rig.arm("begun");
    let commands = format!(
        "set -e; echo ... > mapped; echo before; failpoint begun | /usr/bin/python3 -c \"{mapping}\"; echo after"
    );
    let id = submit(&rig, "--no-requeue -o out", &commands);
    rig.reach("begun");
    let namenodes = rig.nodes(pactfs_types::Role::Namenode);
    namenodes.iter().for_each(|name| rig.kill(name).unwrap());
    rig.release("begun");
    namenodes.iter().for_each(|name| rig.restart(name));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!([read(&rig, "mapped"), read(&rig, "out")], ["abc\n", "before\nafter\n"]);
}

#[test]
fn a_worker_that_may_not_mount_runs_scripts_in_a_user_namespace() {
    let Some(rig) = can_mount_as_root().then(|| with_ada(Rig::without_accounts(1, 1))) else { return };
    rig.kill("worker1").unwrap();
    rig.sh("setpriv --bounding-set -sys_admin pactfs cluster start --dir cluster worker1");
    let commands = "set -e; grep -q ' 1$' /proc/self/uid_map; exec 3> f; echo open >&3; pactfs cat /ada/f";
    check_ends(&rig, &submit(&rig, "--atomic -o out", commands), &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "out"), "open\n");
}
