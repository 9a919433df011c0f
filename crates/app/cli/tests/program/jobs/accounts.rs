//! No two submitters' tasks get one user id on a machine.

use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use pactfs_cluster::ClusterShape;
use pactfs_types::Role;

use super::rig::{FAILPOINT, Rig};
use crate::support::{Cluster, eventually, fresh_accounts, small};

/// Workers that are started by hand, as their unit starts them: all with the same accounts.
struct Machine {
    rig: Rig,
    accounts: Range<u32>,
    workers: Vec<Child>,
}

impl Machine {
    fn new(accounts: Range<u32>) -> Self {
        let rig = Rig::without_accounts(2, 1);
        rig.nodes(Role::Worker).iter().for_each(|worker| rig.kill(worker).unwrap());
        rig.put("/in", "x\n");
        rig.sh("pactfs mkdir /out; pactfs chmod 777 /out; pactfs user add ann --out ann.toml; pactfs user add bob --out bob.toml");
        Self { rig, accounts, workers: Vec::new() }
    }

    fn start(&mut self, worker: &str, data: &str) {
        self.start_under("", worker, data);
    }

    fn start_under(&mut self, wrapper: &str, worker: &str, data: &str) {
        let (addr, Range { start, end }) = (self.rig.node(worker).unwrap().addr, &self.accounts);
        self.workers.push(self.rig.spawn(&format!(
            "exec {wrapper} pactfs worker --config cluster/nodes/{worker}.toml --listen {addr} --data {data} \
             --task-accounts {start}-{} --slots 2 >> {worker}.log 2>&1",
            end - 1
        )));
    }

    fn stop(&mut self) {
        for mut worker in self.workers.drain(..) {
            // The worker then ends by itself.
            match crate::support::executor_of(&worker).and_then(rustix::process::Pid::from_raw) {
                Some(executor) => _ = rustix::process::kill_process(executor, rustix::process::Signal::KILL),
                None => _ = worker.kill(),
            }
            _ = worker.wait();
        }
    }

    fn account_of(&self, user: &str, job: &str) -> u32 {
        let spec = self.rig.spec(job, "/in", "map.command = 'id -u'");
        self.rig.sh(&format!("pactfs --cluster {user}.toml job run {spec}"));
        self.rig.output(job).trim().parse().unwrap()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.stop();
    }
}

fn unused_accounts() -> Option<Range<u32>> {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        crate::support::skip("only root can run tasks under other accounts");
    }
    is_root.then(fresh_accounts)
}

#[test]
fn another_worker_or_a_new_scratch_disk_hands_on_no_account() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    machine.start("worker1", "first");
    let anns = machine.account_of("ann", "a");
    machine.stop();
    machine.start("worker2", "second");
    let bobs = machine.account_of("bob", "b");
    assert_ne!(bobs, anns);
    machine.stop();
    machine.start("worker1", "new-disk");
    assert_eq!([machine.account_of("bob", "c"), machine.account_of("ann", "d")], [bobs, anns]);
}

#[test]
fn namesakes_in_two_running_clusters_get_different_accounts() {
    let Some(accounts) = unused_accounts() else { return };
    let mut clusters = [Machine::new(accounts.clone()), Machine::new(accounts)];
    clusters.iter_mut().for_each(|cluster| cluster.start("worker1", "data"));
    let anns = clusters.each_ref().map(|cluster| cluster.account_of("ann", "a"));
    assert_ne!(anns[0], anns[1]);
    clusters.iter_mut().for_each(Machine::stop);
    clusters[1].start("worker1", "data");
    assert_eq!(clusters[1].account_of("ann", "b"), anns[1], "she has been handed her namesake's");
}

#[test]
fn a_namesake_gets_no_account_of_a_cluster_that_is_stopped() {
    let Some(accounts) = unused_accounts() else { return };
    let anns = [(); 2].map(|()| {
        let mut cluster = Machine::new(accounts.clone());
        cluster.start("worker1", "data");
        cluster.account_of("ann", "a")
    });
    assert_ne!(anns[0], anns[1]);
}

/// Nothing can tell that an id owns nothing, since a task may write wherever a site lets anybody write.
#[test]
fn an_account_passes_on_only_when_the_operator_frees_it() {
    let Some(id) = unused_accounts().map(|accounts| accounts.start) else { return };
    let mut old = Machine::new(id..id + 1);
    old.start("worker1", "data");
    old.rig.sh("mkdir -m 1777 local/site");
    let secret = old.rig.local.join("site/secret").display().to_string();
    let leave = old.rig.spec("leave", "/in", &format!("map.command = 'umask 77; echo secret > {secret}'"));
    old.rig.sh(&format!("pactfs --cluster ann.toml job run {leave}"));
    old.stop();

    let mut new = Machine::new(id..id + 1);
    for user in ["ann", "bob"] {
        new.start("worker1", "data");
        let pry = new.rig.spec(user, "/in", &format!("map.command = 'id -u; cat {secret} || true'"));
        new.rig.sh(&format!("pactfs --cluster {user}.toml job submit {pry}"));
        let why = || new.rig.json(&format!("--cluster {user}.toml job logs {user}")).to_string();
        let has_run = || new.rig.exists(&format!("/out/{user}"));
        eventually("it runs or not", || has_run() || why().contains("out of task accounts"));
        assert!(!has_run(), "{user} has read {}", new.rig.output(user));
        if user == "ann" {
            // An attempt that is still on its worker could take the id, though its job has been cancelled.
            new.rig.sh("pactfs --cluster ann.toml job cancel ann");
            new.stop();
        }
    }

    // As the runbook says.
    old.rig.sh(&format!("find local -user {id} -delete; rm /var/lib/pactfs-accounts/{id}"));
    new.rig.sh("pactfs --cluster bob.toml job wait bob");
    assert_eq!(new.rig.output("bob"), format!("{id}\n"));
}

/// It owns no file here, so a search for those would find nothing.
#[test]
fn no_account_passes_on_for_having_no_worker_process_or_key_nor_while_it_has_one() {
    let Some(id) = unused_accounts().map(|accounts| accounts.start) else { return };
    let [mut old, mut new] = [(); 2].map(|()| Machine::new(id..id + 1));
    old.start("worker1", "data");
    assert_eq!(old.account_of("ann", "a"), id);
    let mut assert_refused = |job: &str| {
        new.start("worker1", "data");
        new.rig.sh(&format!("pactfs --cluster ann.toml job submit {}", new.rig.spec(job, "/in", "map.command = 'id'")));
        let has_run = |new: &Machine| new.rig.exists(&format!("/out/{job}"));
        let why = |new: &Machine| new.rig.json(&format!("--cluster ann.toml job logs {job}")).to_string();
        eventually("it runs or not", || has_run(&new) || why(&new).contains("out of task accounts"));
        new.stop();
        assert!(!has_run(&new), "{job}");
        new.rig.sh(&format!("pactfs --cluster ann.toml job cancel {job}"));
    };
    assert_refused("worker");
    old.stop();
    let mut stray = Command::new("cat").stdin(Stdio::piped()).uid(id).spawn().unwrap();
    assert_refused("process");
    stray.kill().and_then(|()| stray.wait()).unwrap();
    assert_refused("nothing");
    let add_key = format!(
        "import ctypes, os; os.setuid({id}); call = {{'x86_64': 248, 'aarch64': 217}}[os.uname().machine]; \
         exit(ctypes.CDLL(None).syscall(call, b'user', b'ticket', b'secret', 6, -4) < 0)"
    );
    if Command::new("python3").args(["-c", &add_key]).status().is_ok_and(|it| it.success()) {
        assert_refused("key");
    }
}

/// The worker that is out of accounts is running already, so it has not tidied after the one that is killed.
#[test]
fn a_freed_account_brings_nothing_that_a_killed_worker_would_have_removed() {
    check_brings_nothing("rm $entry");
}

#[test]
fn a_freed_account_brings_nothing_that_was_spared_in_tmp() {
    check_brings_nothing("chmod +t $entry; rm $entry");
    check_brings_nothing("chmod +t $entry; : > $entry");
}

fn check_brings_nothing(freeing: &str) {
    let Some(id) = unused_accounts().map(|accounts| accounts.start) else { return };
    let [mut old, mut new] = [(); 2].map(|()| Machine::new(id..id + 1));
    new.start("worker1", "data");
    old.start("worker1", "data");
    let count_left = leave_things(&old);
    let look = format!("ls -d /tmp/pactfs-test-{id} /dev/shm/pactfs-test-{id}; cat /proc/sysvipc/* | grep -w {id}");
    let pry = new.rig.spec("pry", "/in", &format!("map.command = 'id -u; {{ {look}; }} || true'"));
    new.rig.sh(&format!("pactfs --cluster bob.toml job submit {pry}"));
    eventually("it is refused", || new.rig.sh("pactfs --cluster bob.toml job logs pry").contains("out of task"));
    assert_eq!(count_left(), 5);
    old.stop();
    eventually("its task has gone", || rustix::process::getpriority_user(rustix::process::Uid::from_raw(id)).is_err());
    new.rig.sh(&format!("entry=/var/lib/pactfs-accounts/{id}; {freeing}; pactfs --cluster bob.toml job wait pry"));
    assert_eq!(new.rig.output("pry"), format!("{id}\n"));
}

/// The table shows clusters only by their ids, so an operator may take a running one for an old one.
#[test]
fn a_worker_does_not_go_on_using_an_account_that_has_been_freed() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    machine.start("worker1", "data");
    let freed = machine.account_of("ann", "a");
    machine.rig.sh(&format!("rm /var/lib/pactfs-accounts/{freed}"));
    assert_eq!(machine.account_of("bob", "b"), freed);
    assert_ne!(machine.account_of("ann", "c"), freed);
}

/// Programs keep caches under fixed names in `/tmp`, in a folder that the first to come opens to all.
#[test]
fn anothers_folder_within_an_accounts_is_left_alone() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    machine.start("worker1", "data");
    let count_left = leave_things(&machine);
    let shared = format!("/tmp/pactfs-test-{}", machine.accounts.start);
    machine.rig.sh(&format!("mkdir -m 700 {shared}/others; echo x > {shared}/others/result"));
    let others = Path::new(&shared).join("others/result");
    machine.rig.release("held");
    // System V's objects go last.
    eventually("the rest has gone", || count_left() <= 1);
    assert!(others.exists());
    assert_eq!(machine.rig.sh(&format!("ls {shared}; rm -r {shared}")), "others\n");
}

#[test]
fn a_mount_that_never_answers_does_not_keep_leftovers_from_going() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    let wrapper = "unshare --mount sh -ec 'mount -n -t tmpfs none /run; mkdir -p /run/lock/hung; exec 9<> /dev/fuse
        mount -nic -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 none /run/lock/hung; exec \"$@\"' -";
    if machine.rig.try_sh(&format!("{wrapper} true")).code != Some(0) {
        return crate::support::skip("it takes /dev/fuse, and the right to mount");
    }
    machine.start_under(wrapper, "worker1", "data");
    let count_left = leave_things(&machine);
    machine.rig.release("held");
    eventually("nothing is left", || count_left() == 0);
}

#[test]
fn nor_does_one_within_an_accounts_folder_keep_its_tasks_from_running() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    let id = machine.accounts.start;
    // Only the worker's tidying removes `later`, and only once it has passed the mount.
    let wrapper = format!(
        "unshare --mount sh -ec 'mount -n -t tmpfs none /run; mkdir -p /run/lock/own/hung /run/lock/own/later
        chown {id} /run/lock/own; exec 9<> /dev/fuse
        mount -nic -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 none /run/lock/own/hung; exec \"$@\"' -"
    );
    if machine.rig.try_sh(&format!("{wrapper} true")).code != Some(0) {
        return crate::support::skip("it takes /dev/fuse, and the right to mount");
    }
    machine.start_under(&wrapper, "worker1", "data");
    assert_eq!(machine.account_of("ann", "a"), id);
    let later = format!("/proc/{}/root/run/lock/own/later", machine.workers[0].id());
    eventually("the rest has gone", || !Path::new(&later).exists());
    assert_eq!(machine.account_of("ann", "b"), id);
}

/// Its folder lists it as no folder, as it would any mount on a filesystem whose listings give no kinds.
#[test]
fn nor_does_one_that_is_not_listed_as_a_folder() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    let id = machine.accounts.start;
    let wrapper = format!(
        "unshare --mount sh -ec 'mount -n -t tmpfs none /run; mkdir -p /run/lock/own/later; touch /run/lock/own/hung
        chown {id} /run/lock/own; exec 9<> /dev/fuse
        mount -nic -t fuse -o fd=9,rootmode=100000,user_id=0,group_id=0 none /run/lock/own/hung; exec \"$@\"' -"
    );
    if machine.rig.try_sh(&format!("{wrapper} true")).code != Some(0) {
        return crate::support::skip("it takes /dev/fuse, and the right to mount");
    }
    machine.start_under(&wrapper, "worker1", "data");
    assert_eq!(machine.account_of("ann", "a"), id);
    let later = format!("/proc/{}/root/run/lock/own/later", machine.workers[0].id());
    eventually("the rest has gone", || !Path::new(&later).exists());
    assert_eq!(machine.account_of("ann", "b"), id);
}

/// Submits a job of ann's that leaves something of each kind, and returns once its task is held.
fn leave_things(machine: &Machine) -> impl Fn() -> usize + use<> {
    let (rig, account) = (&machine.rig, machine.accounts.start.to_string());
    let [file, folder] = ["/dev/shm", "/tmp"].map(|place| format!("{place}/pactfs-test-{account}"));
    let leave =
        format!("echo x > {file}; mkdir -p {folder}; ln -sf $LOCAL {folder}; ipcmk -M 4096; ipcmk -S 1; ipcmk -Q");
    let held = format!("duplicates = false\nmap.command = '''{leave}; {FAILPOINT}; failpoint held'''");
    rig.arm("held");
    rig.sh(&format!("pactfs --cluster ann.toml job submit {}", rig.spec("leaver", "/in", &held)));
    rig.reach("held");
    move || {
        let tables =
            ["shm", "sem", "msg"].map(|kind| std::fs::read_to_string(format!("/proc/sysvipc/{kind}")).unwrap());
        let objects = tables.iter().filter(|table| table.contains(&format!(" {account} {account} "))).count();
        objects + [&file, &folder].iter().filter(|path| Path::new(path).exists()).count()
    }
}

#[test]
fn what_an_account_leaves_goes_with_its_last_job_on_the_machine() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    let index = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
    machine.start("worker1", "first");
    let count_left = leave_things(&machine);
    machine.start("worker2", "second");
    eventually("both work", || machine.rig.json("status")["workers"]["live"] == 2);
    let looks = format!("map.command = 'ls {}'", index.path().display());
    machine.rig.sh(&format!("pactfs --cluster ann.toml job run {}", machine.rig.spec("other", "/in", &looks)));
    assert_eq!(count_left(), 5);
    machine.rig.release("held");
    eventually("nothing is left", || count_left() == 0);
    assert!(index.path().exists() && machine.rig.local.join("other.toml").exists());
}

#[test]
fn what_a_killed_worker_leaves_goes_when_it_starts_again() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    machine.start("worker1", "data");
    let count_left = leave_things(&machine);
    machine.stop();
    machine.rig.sh("pactfs --cluster ann.toml job cancel leaver");
    assert_eq!(count_left(), 5);
    machine.start("worker1", "data");
    eventually("nothing is left", || count_left() == 0);
}

#[test]
fn workers_that_cannot_hide_processes_run_one_users_tasks_at_a_time() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    for worker in ["worker1", "worker2"] {
        machine.start_under("env PACTFS_LOG=pactfs_worker=debug setpriv --bounding-set -sys_admin", worker, worker);
    }
    let (rig, bobs) = (&machine.rig, machine.accounts.start + 1);
    eventually("both work", || rig.json("status")["workers"]["live"] == 2);
    let held = format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint held; : anns-{bobs}'''");
    rig.arm("held");
    rig.sh(&format!("pactfs --cluster ann.toml job submit {}", rig.spec("anns", "/in", &held)));
    rig.reach("held");
    let pry = rig.spec("pry", "/in", "map.command = 'cat /proc/[0-9]*/cmdline | tr -cd [:print:]; : own-sample'");
    rig.sh(&format!("pactfs --cluster bob.toml job submit {pry}"));
    let waits =
        || rig.sh("cat worker?.log").lines().any(|it| it.contains("tasks wait") && it.contains(&bobs.to_string()));
    eventually("bob's task has run, or waits", || waits() || rig.exists("/out/pry"));
    rig.release("held");
    rig.sh("pactfs --cluster ann.toml job wait anns; pactfs --cluster bob.toml job wait pry");
    let seen = rig.output("pry");
    assert!(seen.contains("own-sample") && !seen.contains(&format!("anns-{bobs}")));
}

/// The first kind takes no turns, so the second kind's tasks would see its commands.
#[test]
fn a_worker_that_hides_processes_and_one_that_cannot_do_not_share_a_machine() {
    let Some(mut machine) = unused_accounts().map(Machine::new) else { return };
    if machine.rig.try_sh("unshare --mount --propagation slave mount -t proc proc /proc").code != Some(0) {
        return crate::support::skip("it takes the right to mount");
    }
    let confined = "setpriv --bounding-set -sys_admin";
    for [first, second] in [["", confined], [confined, ""]] {
        machine.rig.sh(": > worker1.log; : > worker2.log");
        machine.start_under(first, "worker1", "first");
        eventually("the first works", || machine.rig.sh("cat worker1.log").contains("enrolled"));
        machine.start_under(second, "worker2", "second");
        let log = || machine.rig.sh("cat worker2.log");
        eventually("the second works or not", || log().contains("enrolled") || log().contains("pactfs: "));
        assert!(log().contains("or neither"), "{}", log());
        machine.stop();
    }
}

#[test]
fn a_task_sees_only_its_own_accounts_processes() {
    let rig = Rig::new(1, 2);
    if rig.try_sh("unshare --mount --propagation slave mount -t proc proc /proc").code != Some(0) {
        return crate::support::skip("it takes root, with the right to mount");
    }
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out; pactfs user add ann --out ann.toml");
    let held = format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint held; : anns-sample'''");
    rig.arm("held");
    rig.sh(&format!("pactfs --cluster ann.toml job submit {}", rig.spec("anns", "/in", &held)));
    rig.reach("held");
    let seen = rig.run("pry", "/in", "map.command = 'cat /proc/[0-9]*/cmdline; : own-sample'");
    assert!(seen.contains("own-sample") && !seen.contains("anns-sample"));
}

#[test]
fn the_printed_command_of_a_worker_has_accounts() {
    let cluster = Cluster::stopped(small());
    let made = cluster.sh("pactfs init --dir keys --namenode a,b --workers 1");
    for printed in [made, cluster.sh("pactfs node add --dir keys worker")] {
        let command = printed.lines().find(|line| line.contains("pactfs worker")).unwrap();
        assert!(command.contains("--task-accounts 60000-60999"), "{command}");
    }
}

#[test]
fn a_worker_without_accounts_says_what_that_gives_away() {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, ..small() });
    let log = std::fs::read_to_string(cluster.node("worker1").unwrap().log).unwrap();
    assert!(log.lines().any(|line| line.contains("WARN") && line.contains("--task-accounts")), "{log}");
}
