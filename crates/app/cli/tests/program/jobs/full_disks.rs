//! An attempt that met a full or failing disk on its worker does not commit, whatever its command made of that.

use pactfs_job_api::{AttemptOutcome, Interruption};

use super::rig::{Killed, Rig, check_says, wait_for};
use super::script_runs::{check_ends, submit, with_ada};
use super::site_path::can_mount_as_root;

/// Replaces the worker by one whose folder is on what `mounting` puts at `disk`, unless this machine forbids that.
pub fn worker_on(rig: &Rig, mounting: &str) -> Option<Killed> {
    let wrapper = format!(r#"unshare --mount sh -ec 'mkdir -p disk; {mounting}; exec "$@"' sh"#);
    if rig.try_sh(&format!("{wrapper} true")).code != Some(0) {
        crate::support::skip("it takes the right to mount, and loop devices");
        return None;
    }
    Some(rig.replace_worker(&wrapper, "--data disk/worker --slots 1 --task-scratch 2GiB --restart-grace 1s"))
}

/// Its one worker has an empty disk for runs. A worker keeps none on a disk that is nearly full, as the machine's may be.
pub struct RigWithRoom(pub Rig);

impl RigWithRoom {
    pub fn new(slots: u32, memory_bytes: u64) -> Option<Self> {
        // SAFETY: it changes only which mounts this thread sees.
        if unsafe { libc::unshare(libc::CLONE_NEWNS) } != 0 {
            crate::support::skip("mounting a disk for runs needs root");
            return None;
        }
        let rig =
            Rig::with(pactfs_cluster::ClusterShape { memory_bytes: Some(memory_bytes), ..Rig::settings(1, slots) });
        rig.sh("mount --make-rprivate /");
        crate::support::eventually("the worker had started", || {
            rig.try_sh("ls cluster/worker1/tasks/runs").code == Some(0)
        });
        rig.sh("mount -t tmpfs -o size=2g,mode=700 runs cluster/worker1/tasks/runs");
        Some(Self(rig))
    }
}

impl Drop for RigWithRoom {
    fn drop(&mut self) {
        self.0.try_sh("umount --lazy cluster/worker1/tasks/runs");
    }
}

#[test]
fn a_task_is_run_again_if_its_disk_was_full_even_for_a_time() {
    let rig = Rig::without_accounts(1, 1);
    let Some(_worker) = worker_on(&rig, "mount -t tmpfs -o size=1g scratch disk") else { return };
    rig.sh("seq 300000 | pactfs put - /in");
    let fill = "fallocate -l $(($(df -B1 --output=avail . | tail -1) - 500000))";
    for (name, command) in [
        ("lasting", "tee >(sort > sorted) | wc -l"),
        ("passing", "cat > sorted || sleep 30; rm -f ballast"),
        ("failing", "sort > sorted"),
    ] {
        let command = format!("[ $PACTFS_ATTEMPT -gt 0 ] || {fill} ballast; {command}");
        let stages = format!(
            "format = 'bytes'\nmax_attempts = 1\nduplicates = false\nmap.outputs = ['sorted']\nmap.command = '{command}'"
        );
        rig.sh(&format!("pactfs job run {}", rig.spec(name, "/in", &stages)));
        assert_eq!(rig.sh(&format!("pactfs cat /out/{name}/sorted | wc -l")), "300000\n", "{name}");
        let first = &rig.attempts(name)[0];
        assert_eq!((first.outcome, first.cause), (AttemptOutcome::Interrupted, Some(Interruption::Worker)));
        check_says(&first.reason, &["full disk"]);
    }
    assert_eq!(
        rig.run("piped", "/in", &format!("format = 'bytes'\nmap.command = '{fill} ../ballast; wc -l'")),
        "300000\n"
    );
    // No time of a folder tells of a write to an older file.
    let stages = format!(
        "format = 'bytes'\nenv.TMPDIR = '$LOCAL/../disk'\nmap.command = '{fill} ../../../bin/ballast; sleep 30'"
    );
    rig.sh(&format!("pactfs job submit {}", rig.spec("temporary", "/in", &stages)));
    let ended = || rig.attempts("temporary").into_iter().find(|it| it.outcome != AttemptOutcome::Running);
    check_says(&wait_for("first attempt", ended).reason, &["full disk"]);
}

#[test]
fn an_attempt_does_not_commit_if_its_disk_has_lost_a_write() {
    check_lost_write_is_noticed("disk", "head -c 32M /dev/urandom > step; sync step; rm step");
}

#[test]
fn an_attempt_does_not_commit_if_its_disk_has_lost_a_write_to_a_file_with_no_name() {
    check_lost_write_is_noticed("disk", "python3 $LOCAL/nameless.py");
}

#[test]
fn an_attempt_does_not_commit_if_the_disk_of_its_tmpdir_has_lost_a_write() {
    check_lost_write_is_noticed("temporary", &format!("mkdir $TMPDIR; {LOSING_A_WRITE}"));
}

#[test]
fn a_task_that_fails_after_its_disk_has_lost_a_write_is_not_blamed() {
    check_lost_write_is_noticed("disk", "head -c 32M /dev/urandom > step; sync step; exit 1");
}

/// The first attempt plays the disk, which has lost the worker's own copy.
#[test]
fn no_attempt_gets_a_shipped_file_that_the_disk_has_damaged() {
    let rig = Rig::without_accounts(1, 1);
    let reference = rig.local.join("reference");
    std::fs::write(&reference, "true bytes\n").unwrap();
    rig.put("/in", "x\n");
    let damage =
        "chmod u+w ../files/reference && head -c 11 /dev/zero > ../files/reference && touch $LOCAL/damaged; exit 1";
    let map = format!(
        "duplicates = false\nmap.files = [{reference:?}]\n\
         map.command = 'if [ $PACTFS_ATTEMPT = 0 ]; then {damage}; fi; cat reference'"
    );
    assert_eq!(rig.run("job", "/in", &map), "true bytes\n");
    assert!(rig.local.join("damaged").exists());
}

const LOSING_A_WRITE: &str = "head -c 32M /dev/urandom > $TMPDIR/step; sync $TMPDIR/step; rm $TMPDIR/step";

/// The disk has less room than it claims, so its writes fail only when the kernel writes them back.
fn thin_disk(folder: &str) -> String {
    format!(
        "mkdir -p thin {folder}; mount -t tmpfs -o size=16m thin thin; truncate -s 1g thin/image
        mkfs.ext4 -q -O ^has_journal -N 4096 thin/image; mount -o loop thin/image {folder}"
    )
}

fn worker_with_thin_disk(rig: &Rig, folder: &str) -> Option<Killed> {
    worker_on(rig, &thin_disk(folder))
}

fn check_lost_write_is_noticed(thin_folder: &str, command: &str) {
    let rig = Rig::without_accounts(1, 1);
    let nameless = "import os\nfile = os.open('.', os.O_TMPFILE | os.O_WRONLY)\nos.write(file, os.urandom(32 << 20))\nos.fsync(file)";
    std::fs::write(rig.local.join("nameless.py"), nameless).unwrap();
    let Some(_worker) = worker_with_thin_disk(&rig, thin_folder) else { return };
    rig.put("/in", "x\n");
    let temporary = format!("env.TMPDIR = '{}/temporary/own'", rig.scratch().display());
    let map = format!("duplicates = false\n{temporary}\nmap.command = '{command}; cat'");
    rig.sh(&format!("pactfs job submit {}", rig.spec("job", "/in", &map)));
    let ended = || rig.attempts("job").into_iter().find(|it| it.outcome != AttemptOutcome::Running);
    let first = wait_for("first attempt", ended);
    check_says(&first.reason, &["has lost a write"]);
    assert_eq!(first.outcome, AttemptOutcome::Interrupted);
}

#[test]
fn a_script_fails_if_its_disk_has_lost_a_write() {
    check_script_that_loses_a_write("disk", "", "true", "JobState=FAILED");
}

#[test]
fn a_script_fails_if_the_disk_of_its_tmpdir_has_lost_a_write() {
    check_script_that_loses_a_write("temporary", "", "true", "JobState=FAILED");
}

#[test]
fn an_atomic_script_does_not_commit_if_its_disk_has_lost_a_write() {
    check_script_that_loses_a_write("disk", "--atomic --no-requeue", "true", "JobState=NODE_FAIL");
}

#[test]
fn an_atomic_script_that_fails_after_a_lost_write_is_not_blamed() {
    check_script_that_loses_a_write("temporary", "--atomic --no-requeue", "false", "JobState=NODE_FAIL");
}

#[test]
fn a_script_whose_disk_has_lost_a_write_is_not_run_again_though_it_was_requeued() {
    let last_command = "[ $SLURM_RESTART_COUNT ] || { scontrol requeue $SLURM_JOB_ID; sleep 1000; }";
    check_script_that_loses_a_write("disk", "--requeue", last_command, "JobState=CANCELLED");
}

fn check_script_that_loses_a_write(thin_folder: &str, flags: &str, last_command: &str, state: &str) {
    if !can_mount_as_root() {
        return;
    }
    let rig = with_ada(Rig::without_accounts(1, 1));
    let Some(_worker) = worker_with_thin_disk(&rig, thin_folder) else { return };
    // A script has a `TMPDIR` in its home unless the one that it is given exists.
    let flags = format!("{flags} --export=ALL,TMPDIR={}/temporary", rig.scratch().display());
    let id = submit(&rig, &flags, &format!("echo made > result; ({LOSING_A_WRITE}) 2> /dev/null; {last_command}"));
    check_ends(&rig, &id, &[state, "has lost a write"]);
    assert_eq!(rig.exists("/ada/result"), !flags.contains("--atomic"));
    assert!(!rig.exists("/ada/checkpoint"));
}

/// Its worker may die before the script ends, and the next run would take the checkpoint for finished work.
#[test]
fn a_script_commits_nothing_after_its_disk_has_lost_a_write() {
    for (disk, saving) in
        [("disk", "echo zeros > checkpoint"), ("temporary", "echo zeros | pactfs put - /ada/checkpoint")]
    {
        check_script_that_loses_a_write(disk, "--requeue", &format!("{saving}; sleep 1000"), "JobState=FAILED");
    }
}

#[test]
fn work_does_not_fail_for_a_write_that_was_lost_before_it_began() {
    if !can_mount_as_root() {
        return;
    }
    let rig = with_ada(Rig::without_accounts(1, 1));
    let losing = "head -c 32M /dev/urandom > disk/other; sync disk/other 2> /dev/null || :; rm disk/other";
    let mounting = format!("{}; {losing}; mount -o remount,size=2g thin", thin_disk("disk"));
    let Some(_worker) = worker_on(&rig, &mounting) else { return };
    check_ends(&rig, &submit(&rig, "", "echo made > $TMPDIR/step; cp $TMPDIR/step result"), &["JobState=COMPLETED"]);
}

/// A flush writes the temporary files of every task on the machine, most of which would have been removed unwritten.
#[test]
fn no_disk_is_flushed_to_look_for_lost_writes() {
    if !can_mount_as_root() {
        return;
    }
    let rig = with_ada(Rig::without_accounts(1, 1));
    let mounting = "mkdir -p temporary; mount -t tmpfs own disk; mount -t tmpfs temporary temporary";
    let wrapper = format!(r#"unshare --mount sh -ec 'mkdir -p disk; {mounting}; exec "$@"' sh"#);
    let _worker =
        rig.replace_worker(&wrapper, "--data disk/worker --log pactfs_worker::writeback=debug --restart-grace 1s");
    let temporary = format!("{}/temporary", rig.scratch().display());
    rig.put("/in", "x\n");
    let command = "cat > step; cp step $TMPDIR; ls -A $TMPDIR";
    assert_eq!(rig.run("job", "/in", &format!("env.TMPDIR = '{temporary}'\nmap.command = '{command}'")), "step\n");
    let id =
        submit(&rig, &format!("--export=ALL,TMPDIR={temporary}"), "echo made > $TMPDIR/step; cp $TMPDIR/step result");
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    let flushes = || rig.sh("cat log").matches("flushing a scratch disk").count();
    assert_eq!(flushes(), 0);
    // This filesystem can hold no probe.
    rig.run("other", "/in", "env.TMPDIR = '/proc'\nmap.command = 'cat > step'");
    assert!(flushes() > 0);
}

#[test]
fn an_attempt_that_met_a_full_disk_does_not_commit_though_its_folder_is_empty() {
    let rig = Rig::without_accounts(1, 1);
    let Some(_worker) = worker_on(&rig, "mount -t tmpfs -o size=256m,nr_inodes=2000 scratch disk") else { return };
    rig.put("/in", "x\n");
    // It overruns the disk slowly, and gives the room back as soon as a write fails.
    let nameless = "import os, time\nfile = os.open('.', os.O_TMPFILE | os.O_WRONLY)\ntry:
    while True: os.write(file, bytes(1 << 20)); time.sleep(0.002)\nexcept OSError: os.close(file)";
    std::fs::write(rig.local.join("nameless.py"), nameless).unwrap();
    for (name, command) in [
        ("nameless", "python3 $LOCAL/nameless.py"),
        (
            "refused",
            "mkdir ../ballast; touch $(seq -f ../ballast/%g 2000); echo kept > result; sleep 1; rm -r ../ballast",
        ),
    ] {
        let stages = format!("duplicates = false\nmap.command = '{command}; cat'");
        rig.sh(&format!("pactfs job submit {}", rig.spec(name, "/in", &stages)));
        let ended = || rig.attempts(name).into_iter().find(|it| it.outcome != AttemptOutcome::Running);
        check_says(&wait_for("first attempt", ended).reason, &["full disk"]);
        rig.sh(&format!("pactfs job cancel {name}"));
    }
}
