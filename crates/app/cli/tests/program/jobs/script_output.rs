//! A script that is `COMPLETED` has all of its output, and a run that was given up writes nothing.

use std::fs;

use super::rig::{Killed, Rig, check_says};
use super::script_runs::{AS_ADA, check_ends, read, rig, submit, with_ada};
use super::site_path::can_mount_as_root;
use crate::limits::shrink_two_datanodes;
use crate::support::{eventually, random_bytes};

fn rig_without_accounts() -> Option<Rig> {
    can_mount_as_root().then(|| with_ada(Rig::without_accounts(1, 1)))
}

#[test]
fn an_atomic_script_reads_what_it_has_printed() {
    let Some(rig) = rig(1) else { return };
    let id = submit(&rig, "--atomic -o counts -e err", "set -e; seq 1000; wc -l < counts > total; gzip counts");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!([read(&rig, "total"), rig.sh("pactfs cat /ada/counts.gz | zcat | wc -l")], ["1000\n"; 2]);
}

#[test]
fn an_atomic_script_that_exports_the_folder_with_its_log_is_run_again_once() {
    let Some(rig) = rig(1) else { return };
    let commands = "set -e; seq 3; pactfs export /ada $TMPDIR/copy; test 0$SLURM_RESTART_COUNT -le 1; touch result";
    check_ends(&rig, &submit(&rig, "--atomic -o log", commands), &["JobState=COMPLETED"]);
}

/// The first run of this conflicts with its log, and only the second goes on.
const AFTER_A_LOOK: &str = "echo first; ls -l > /dev/null; test \"$SLURM_RESTART_COUNT\" || exit 0; touch result";

#[test]
fn an_atomic_script_that_fails_after_looking_at_its_log_keeps_only_that() {
    let Some(rig) = rig(1) else { return };
    let id = submit(&rig, "--atomic -o out -e err", &format!("{AFTER_A_LOOK}; echo why >&2; rm out; exit 3"));
    check_ends(&rig, &id, &["ExitCode=3:0"]);
    assert_eq!([read(&rig, "out"), read(&rig, "err"), rig.sh("pactfs ls /ada")], ["first\n", "why\n", "err\nout\n"]);
}

#[test]
fn an_atomic_script_whose_log_does_not_fit_commits_nothing() {
    let Some(rig) = rig(1) else { return };
    rig.sh("pactfs quota set --user ada --bytes 1MiB");
    let id = submit(&rig, "--atomic -o out", &format!("{AFTER_A_LOOK}; seq 500000; true"));
    check_ends(&rig, &id, &["JobState=FAILED", "quota"]);
    assert!(!rig.exists("/ada/result"));
}

#[test]
fn so_does_what_an_atomic_one_does() {
    let Some(rig) = rig_without_accounts() else { return };
    let id = submit(&rig, "--atomic", "echo $PACTFS_RUN > $LOCAL/run");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    let late = format!("{AS_ADA}; PACTFS_RUN=$(cat local/run) pactfs mkdir /ada/late");
    rig.try_sh(&late).failed(1, "has ended or was given up");
}

#[test]
fn so_does_a_submission_that_is_on_its_way() {
    let Some(rig) = rig_without_accounts() else { return };
    rig.put("/in", "x\n");
    rig.sh("pactfs chmod 777 /");
    ["begun", "submitting"].into_iter().for_each(|failpoint| rig.arm(failpoint));
    let id = submit(&rig, "", "echo $PACTFS_RUN > $LOCAL/run; failpoint begun");
    rig.reach("begun");
    let spec = rig.spec("late", "/in", "map.command = 'cat'");
    rig.sh(&format!(
        "{AS_ADA}; (PACTFS_RUN=$(cat local/run) pactfs job submit {spec} || :; touch ended) > said 2>&1 &"
    ));
    rig.reach("submitting");
    rig.release("begun");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    rig.release("submitting");
    eventually("it was answered", || rig.scratch().join("ended").exists());
    check_says(&rig.sh("cat said"), &["has ended or was given up"]);
}

#[test]
fn a_script_that_is_run_again_does_not_meet_the_lock_of_its_last_run() {
    let Some(rig) = rig(1) else { return };
    rig.arm("locked");
    let id = submit(&rig, "", "set -e; exec 9> lock; flock -n 9; test \"$SLURM_RESTART_COUNT\" || failpoint locked");
    rig.reach("locked");
    rig.kill("worker1").unwrap();
    rig.restart("worker1");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
}

#[test]
fn a_script_has_not_completed_if_a_command_with_its_key_found_nobody() {
    let Some(rig) = can_mount_as_root().then(|| with_ada(Rig::without_accounts(1, 4))) else { return };
    let dead_end = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (here, addr) = (rig.scratch().display().to_string(), dead_end.local_addr().unwrap());
    rig.sh(&format!(r"{AS_ADA}; mkdir tree; sed -E 's/127(\.[0-9]+){{3}}:[0-9]+/{addr}/g' $PACTFS_CLUSTER > cut.toml"));
    let submitting = format!("job submit {}", rig.spec("job", "/in", "map.command = 'cat'"));
    let asking = r#"batch <<< '{"op":"stat","path":"/"}'"#;
    let ids = ["import tree /ada/tree", "snapshot list", &submitting, asking].map(|command| {
        submit(&rig, "--no-requeue", &format!("cd {here}; pactfs --cluster cut.toml --timeout 1s {command}; true"))
    });
    ids.iter().for_each(|id| check_ends(&rig, id, &["JobState=NODE_FAIL", "cut short"]));
}

#[test]
fn a_script_that_ignores_a_refused_write_has_not_completed() {
    if !can_mount_as_root() {
        return;
    }
    let mut shape = Rig::settings(1, 1);
    (shape.datanodes, shape.layout.copies) = (2, 2);
    let rig = with_ada(Rig::with(shape));
    let _datanodes = shrink_two_datanodes(&rig);
    ["begun", "refused"].iter().for_each(|name| rig.arm(name));
    let commands = "failpoint begun; exec 3>> results
        while echo line >&3; do head -c 50K /dev/urandom >&3; done; failpoint refused
        until /bin/echo last >&3; do sleep 0.1; done";
    let id = submit(&rig, "-o /dev/null", commands);
    rig.reach("begun");
    rig.put("/filler", random_bytes(3 << 20));
    rig.release("begun");
    rig.reach("refused");
    rig.sh("pactfs rm /filler");
    rig.release("refused");
    check_ends(&rig, &id, &["JobState=FAILED", "room"]);
}

#[test]
fn all_that_a_script_leaves_in_a_temporary_home_is_kept() {
    let Some(rig) = rig(1) else { return };
    let harmless = "set -e; mkdir ~/empty; echo x > $TMPDIR/x";
    check_ends(&rig, &submit(&rig, "--export=HOME=/missing", harmless), &["JobState=COMPLETED"]);
    assert!(!rig.exists("/ada/slurm-1.0.home"));
    // The last two may not write in their folder.
    for (flags, name) in
        [("", ".local"), ("--atomic", "results"), ("-D /usr", "results"), ("--atomic -D /usr", ".local")]
    {
        let moving = format!(
            "set -e; cd /pactfs/ada; ls; echo work > calls; mkdir ~/{name}; mv calls ~/{name}; chmod 0 ~/{name}
            ln -s /etc/passwd ~/link; mkfifo ~/fifo; echo x > $TMPDIR/x"
        );
        let id = submit(&rig, &format!("--export=HOME=/missing -o /pactfs/ada/log {flags}"), &moving);
        let kept = format!("slurm-{id}.0.home");
        check_ends(&rig, &id, &["JobState=COMPLETED", &format!("now in /pactfs/ada/{kept}")]);
        assert_eq!(read(&rig, &format!("{kept}/{name}/calls")), "work\n");
        assert!(!rig.exists(&format!("/ada/{kept}/.tmp")));
        check_says(&rig.sh(&format!("pactfs ls -l /ada | grep -F {kept}")), &["rwx------"]);
    }
}

#[test]
fn a_home_is_kept_though_the_script_has_closed_or_removed_its_folder() {
    let Some(rig) = rig(1) else { return };
    let cases = ["", "--atomic"].into_iter().flat_map(|flags| ["chmod a-w .", "rm -r $PWD"].map(|end| (flags, end)));
    for (n, (flags, end)) in cases.enumerate() {
        rig.sh(&format!("{AS_ADA}; pactfs mkdir /ada/run{n}"));
        let flags = format!("--export=HOME=/missing -D /pactfs/ada/run{n} {flags}");
        let id = submit(&rig, &flags, &format!("mkdir ~/.cache; echo x > ~/.cache/x; {end}"));
        check_ends(&rig, &id, &["JobState=COMPLETED"]);
        assert_eq!(read(&rig, &format!("slurm-{id}.0.home/.cache/x")), "x\n");
    }
}

#[test]
fn a_home_with_a_name_that_cannot_be_stored_is_kept_as_an_archive() {
    let Some(rig) = rig(1) else { return };
    for flags in ["", "--atomic"] {
        let id = submit(&rig, &format!("--export=HOME=/missing {flags}"), r"echo x > ~/$'\xff'; echo y > $TMPDIR/y");
        check_ends(&rig, &id, &["JobState=COMPLETED"]);
        let kept = format!("slurm-{id}.0.home");
        assert_eq!(rig.sh(&format!("pactfs cat /ada/{kept}/{kept}.tar | tar -xO")), "x\n");
    }
}

#[test]
fn a_script_fails_if_its_home_cannot_be_kept() {
    let Some(rig) = rig(1) else { return };
    rig.sh(&format!("pactfs chmod 755 /; {AS_ADA}; echo work | pactfs put - /ada/calls"));
    for (flags, command) in [("", "cp"), ("--atomic", "mv")] {
        let flags = format!("--export=HOME=/missing -D /usr -o /dev/null {flags}");
        let id = submit(&rig, &flags, &format!("{command} /pactfs/ada/calls ~/.calls"));
        check_ends(&rig, &id, &["JobState=FAILED", "not all could be kept"]);
        assert_eq!(read(&rig, "calls"), "work\n");
    }
}

#[test]
fn the_log_of_a_script_that_works_in_shared_memory_is_not_taken_for_a_leftover() {
    let Some(rig) = rig(1) else { return };
    let name = format!("pactfs-test-{}", rand::random::<u64>());
    let id = submit(&rig, &format!("-D /dev/shm -o {name}"), "ipcmk -Q | grep -o '[0-9]*$'");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    // Queues are removed last.
    let queue = format!("ipcs -q -i {}", fs::read_to_string(format!("/dev/shm/{name}")).unwrap());
    eventually("its leftovers were removed", || rig.try_sh(&queue).stdout.is_empty());
    fs::remove_file(format!("/dev/shm/{name}")).expect("its log is still there");
}

#[test]
fn a_script_writes_nothing_beneath_its_submitters_mount() {
    let Some(rig) = rig_without_accounts() else { return };
    let submitting = r#"touch "my files/old"; mount -t tmpfs login "my files"
        pactfs mount "my files" & until test -e "my files/ada"; do sleep 0.1; done
        (cd "my files"; sbatch -o /dev/null --wrap true); sbatch -o /dev/null --wrap "echo x > my\ files/result"
        umount "my files"; wait"#;
    rig.sh(&format!("{AS_ADA}; mkdir 'my files'; unshare --mount --propagation private sh -c '{submitting}'"));
    check_ends(&rig, "1", &["JobState=FAILED", "scripts find pactfs only at /pactfs"]);
    check_ends(&rig, "2", &["JobState=FAILED"]);
    assert_eq!(rig.sh("ls 'my files'"), "old\n");
    rig.sh(&format!("{AS_ADA}; cd 'my files'; sbatch --wait --wrap 'touch local'; test -e local"));
}

#[test]
fn a_run_that_has_lost_its_lock_writes_no_more_and_runs_again() {
    let Some(rig) = rig(2) else { return };
    for (table, store) in [("mounted", "cat > mounted"), ("put", "pactfs put - /ada/put")] {
        rig.sh(&format!(
            "pactfs user set ada --group lab --group choir; {AS_ADA}; echo head | pactfs put - /ada/{table}"
        ));
        let adding = |name: &str, pause: &str| {
            format!(
                "export LOCAL; export -f failpoint; flock lock bash -c 'old=$(cat {table}); {pause}; echo $old {name} | {store}'"
            )
        };
        rig.arm(table);
        let first = submit(&rig, "", &adding("first", &format!("failpoint {table}")));
        rig.reach(table);
        rig.sh("pactfs user set ada --group lab");
        check_ends(&rig, &submit(&rig, "", &adding("second", "true")), &["JobState=COMPLETED"]);
        rig.release(table);
        check_ends(&rig, &first, &["JobState=COMPLETED", "Restarts=1 "]);
        check_says(&read(&rig, table), &["head", "first", "second"]);
    }
}

#[test]
fn leaving_a_group_costs_a_script_no_line() {
    let Some(rig) = rig(1) else { return };
    let commands = "set -e; n=0; until test -e $LOCAL/enough; do echo $((++n)); sleep 0.01; done; echo $n > count";
    let id = submit(&rig, "-o out -e /dev/null", commands);
    for _ in 0..4 {
        let before = read(&rig, "out");
        eventually("it went on", || read(&rig, "out") != before);
        rig.sh("pactfs user set ada --group lab --group choir; pactfs user set ada --group choir");
        rig.sh("pactfs user set ada --group lab");
    }
    fs::write(rig.local.join("enough"), "").unwrap();
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "out"), rig.sh(&format!("seq {}", read(&rig, "count"))));
}

#[test]
fn what_a_script_does_with_its_submitters_key_ends_with_its_run() {
    let Some(rig) = rig_without_accounts() else { return };
    rig.put("/in", "x\n");
    rig.sh("mkdir results; echo first > results/result; pactfs chmod 777 /");
    let (here, spec) = (rig.scratch().display().to_string(), rig.spec("late", "/in", "map.command = 'cat'"));
    let import = "pactfs import results /ada/results";
    let id = submit(&rig, "", &format!("cd {here}; export -p | grep PACTFS_ > variables; {import}"));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    rig.sh("echo too late > results/result");
    for late in [
        import,
        &format!("pactfs job submit {spec}"),
        "PACTFS_SCRIPT= pactfs rm /ada/results/result",
        "PACTFS_SCRIPT= bin/sbatch --wrap true",
    ] {
        rig.try_sh(&format!("bash -c '. ./variables; {late}'")).failed(1, "has ended or was given up");
    }
    assert_eq!(read(&rig, "results/result"), "first\n");
}

#[test]
fn a_script_that_ignores_a_refused_command_has_not_completed() {
    let Some(rig) = rig(1) else { return };
    rig.sh("pactfs quota set --user ada --bytes 1000");
    let id = submit(&rig, "-o /dev/null", "seq 10000 | pactfs put - /ada/large; true");
    check_ends(&rig, &id, &["JobState=FAILED", "quota"]);
}

#[test]
fn a_script_that_is_cut_off_from_the_datanodes_runs_again() {
    let Some(rig) = rig_without_accounts() else { return };
    let (_worker, datanodes) = (rig.impatient_worker("2s"), rig.nodes(pactfs_types::Role::Datanode));
    rig.arm("begun");
    let id = submit(&rig, "-o out", "failpoint begun; echo result");
    rig.reach("begun");
    // They go on reporting, so the worker does not wait as it would if they were down.
    let dead_end = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cut_off = Vec::from_iter(datanodes.iter().map(|name| {
        rig.kill(name).unwrap();
        let (addr, dead_end) = (rig.node(name).unwrap().addr, dead_end.local_addr().unwrap());
        let files = format!("--config cluster/nodes/{name}.toml --data cluster/{name}");
        Killed(
            rig.spawn(&format!("exec pactfs datanode {files} --listen {addr} --advertise {dead_end} &>> cut-off.log")),
        )
    }));
    rig.release("begun");
    let record = || rig.sh(&format!("{AS_ADA}; scontrol show job {id}"));
    eventually("its run has ended", || !["RUNNING", "Restarts=0"].iter().all(|it| record().contains(it)));
    drop(cut_off);
    datanodes.iter().for_each(|name| rig.restart(name));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "out"), "result\n");
}

#[test]
fn a_script_writes_nothing_through_its_submitters_mount() {
    let Some(rig) = rig_without_accounts() else { return };
    rig.kill("worker1").unwrap();
    let submitting = r#"mount --make-rshared /; pactfs cluster start --dir cluster worker1
        pactfs mount files & until mountpoint -q files; do sleep 0.1; done
        sbatch --wait -o /dev/null --wrap "touch files/ada/unfenced; touch /pactfs/ada/fenced"
        umount files; wait"#;
    rig.sh(&format!("{AS_ADA}; mkdir files; unshare --mount --propagation private sh -c '{submitting}'"));
    assert_eq!(rig.sh("pactfs ls /ada"), "fenced\n");
}

#[test]
fn an_atomic_script_that_looks_at_its_log_commits_nothing_that_a_spoilt_log_has_misled() {
    let Some(rig) = rig(3) else { return };
    let noting = "seq 3; ls -l > /dev/null; echo note > /dev/stderr; echo 4";
    check_ends(&rig, &submit(&rig, "--atomic -o kept", noting), &["JobState=COMPLETED"]);
    let id = submit(&rig, "--atomic -o read", &format!("{noting}; sort read > result"));
    check_ends(&rig, &id, &["JobState=FAILED", "overwrote its log"]);
    assert_eq!([read(&rig, "kept"), read(&rig, "read")], ["1\n2\n3\nnote\n4\n"; 2]);
    let id = submit(&rig, "--atomic --open-mode=append -o rows", "seq 3; sort rows > result");
    check_ends(&rig, &id, &["JobState=FAILED", "leave out --open-mode"]);
    for (log, reading) in [("copied", "pactfs cp /ada/copied /ada/result"), ("shown", "pactfs cat /ada/shown > result")]
    {
        let id = submit(&rig, &format!("--atomic --open-mode=append -o {log}"), &format!("seq 3; {reading}"));
        check_ends(&rig, &id, &["JobState=FAILED", "leave out --open-mode"]);
    }
    assert!(!rig.exists("/ada/result"));
}

#[test]
fn a_script_that_ignores_a_refused_import_has_not_completed() {
    let Some(rig) = rig_without_accounts() else { return };
    rig.sh("pactfs quota set --user ada --bytes 1000");
    let id = submit(
        &rig,
        "-o /dev/null --export=ALL,TMPDIR=",
        "seq 10000 > $TMPDIR/large; pactfs import $TMPDIR /ada/results; true",
    );
    check_ends(&rig, &id, &["JobState=FAILED", "quota"]);
}

#[test]
fn a_script_that_ignores_a_failed_read_has_not_completed() {
    let Some(rig) = rig(1) else { return };
    rig.put("/reference", random_bytes(3_000_000));
    let datanodes = rig.nodes(pactfs_types::Role::Datanode);
    datanodes.iter().for_each(|name| rig.kill(name).unwrap());
    datanodes.iter().for_each(|name| _ = rig.sh(&format!("rm -r cluster/{name}")));
    datanodes.iter().for_each(|name| rig.restart(name));
    for flags in ["", "--atomic"] {
        let id = submit(&rig, flags, "pactfs cat /reference | wc -c > count");
        check_ends(&rig, &id, &["JobState=FAILED", "corrupt or missing"]);
    }
    let id = submit(&rig, "", "pactfs run -- sh -c 'pactfs cat /reference | wc -c | pactfs put - /ada/part'");
    check_ends(&rig, &id, &["JobState=FAILED", "corrupt or missing"]);
    assert!(!rig.exists("/ada/part"));
}

#[test]
fn a_script_that_names_another_cluster_changes_nothing_in_its_own() {
    let Some(rig) = rig(1) else { return };
    let other = crate::support::Cluster::stopped(crate::support::small());
    let file = other.client_file();
    rig.sh(&format!(
        "install -m 644 {} local/other.toml; install -m 644 ada.toml local; echo only | pactfs --cluster ada.toml put - /ada/data",
        file.display()
    ));
    let commands = "pactfs run -- env PACTFS_CLUSTER=$LOCAL/other.toml pactfs rm /ada/data; echo $?
        export PACTFS_CLUSTER=$LOCAL/other.toml
        pactfs --cluster $PACTFS_CLUSTER rm /ada/data; echo $?
        pactfs run -- pactfs rm /ada/data; echo $?
        scancel $SLURM_JOB_ID; echo $?
        PACTFS_CLUSTER=$LOCAL/ada.toml pactfs run -- pactfs cat /ada/data
        PACTFS_CLUSTER=missing.toml pactfs --cluster missing.toml rm /ada/data; echo $?
        PACTFS_CLUSTER=$LOCAL pactfs --cluster $LOCAL rm /ada/data; echo $?
        PACTFS_CLUSTER=missing.toml pactfs cat /ada/data
        PACTFS_CLUSTER=$PACTFS_SCRIPT_CLUSTER pactfs --cluster $PACTFS_SCRIPT_CLUSTER cat /ada/data
        echo piped | PACTFS_CLUSTER=/dev/stdin pactfs put - /ada/piped; pactfs() { env -u PACTFS_CLUSTER pactfs $@; }
        pactfs cat /ada/piped; pactfs run -- env PACTFS_CLUSTER=$LOCAL/ada.toml pactfs cat /ada/data";
    check_ends(&rig, &submit(&rig, "-o out -e err", commands), &["JobState=COMPLETED"]);
    assert_eq!(read(&rig, "out"), "1\n1\n1\n1\nonly\n1\n1\nonly\nonly\npiped\nonly\n", "{}", read(&rig, "err"));
    assert_eq!(read(&rig, "err").matches("names another cluster").count(), 4);
}

#[test]
fn a_script_whose_scratch_disk_was_full_is_lost() {
    let Some(rig) = rig_without_accounts() else { return };
    let Some(_worker) = super::full_disks::worker_on(&rig, "mkdir -p tmp; mount -t tmpfs -o size=32m tmp tmp") else {
        return;
    };
    let commands = "cat /dev/zero > $TMPDIR/$SLURM_JOB_ID; true";
    for flags in ["", "--atomic"] {
        let flags = format!("{flags} --no-requeue --export=TMPDIR={}/tmp", rig.scratch().display());
        check_ends(&rig, &submit(&rig, &flags, commands), &["JobState=NODE_FAIL", "full disk"]);
    }
}

/// What copies its log works on that disk too, and is killed with it.
#[test]
fn an_atomic_script_is_lost_and_has_not_failed_if_its_workers_own_disk_is_full() {
    let Some(rig) = rig_without_accounts() else { return };
    let Some(_worker) = super::full_disks::worker_on(&rig, "mount -t tmpfs -o size=256m scratch disk") else { return };
    let commands = "fallocate -l $(df -B1 --output=avail $TMPDIR | tail -1) $TMPDIR/ballast; sleep 1000";
    check_ends(&rig, &submit(&rig, "--atomic --no-requeue", commands), &["JobState=NODE_FAIL", "full disk"]);
}

#[test]
fn a_daemon_may_hold_the_stderr_of_an_atomic_script_that_looks_at_its_log() {
    let Some(rig) = rig(1) else { return };
    let id = submit(&rig, "--atomic", "setsid sleep 1000 > /dev/null & ls -l; touch result");
    check_ends(&rig, &id, &["JobState=COMPLETED", "Restarts=1 "]);
}
