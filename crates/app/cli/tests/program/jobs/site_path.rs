//! What a task sees of its machine: the filesystem at the site path, and an entry for its account.

use std::path::{Path, PathBuf};

use pactfs_cluster::ClusterShape;
use tempfile::TempDir;

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use crate::support::{can_mount, eventually, fresh_accounts, skip};

pub fn can_mount_as_root() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        skip("only root can run tasks under other accounts");
    }
    is_root && can_mount()
}

fn stage(keys: &str, command: &str) -> String {
    format!("duplicates = false\nmax_attempts = 1\n[map]\n{keys}\ncommand = '''set -e; {FAILPOINT}\n{command}'''")
}

/// Its site path exists, and is not the default. Its tasks run as root, which may open `/dev/fuse` on any machine.
fn rig_with_site() -> (Rig, PathBuf, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let site = folder.path().join("site");
    std::fs::create_dir(&site).unwrap();
    let rig = Rig::with(ClusterShape { site: site.to_str().unwrap().parse().unwrap(), ..Rig::settings(1, 1) });
    rig.put("/in", "pinned\n");
    (rig, site, folder)
}

struct LoginMount(std::process::Child);

impl LoginMount {
    fn at(rig: &Rig, site: &Path) -> Self {
        let mount = Self(rig.spawn(&format!("exec pactfs mount {}", site.display())));
        eventually("it was mounted", || site.join("in").exists());
        mount
    }
}

impl Drop for LoginMount {
    fn drop(&mut self) {
        _ = rustix::process::kill_process(rustix::process::Pid::from_child(&self.0), rustix::process::Signal::TERM);
        _ = self.0.wait();
    }
}

#[test]
fn a_site_path_that_the_machine_lacks_is_shown_to_tasks_and_not_made() {
    if !can_mount() {
        return;
    }
    let site = format!("/pactfs-{}/fs", rand::random::<u64>());
    let task_accounts = rustix::process::geteuid().is_root().then(fresh_accounts);
    let rig = Rig::with(ClusterShape { site: site.parse().unwrap(), task_accounts, ..Rig::settings(1, 1) });
    rig.put("/ref/a", "bases\n");
    rig.sh(&format!("pactfs ln -s {site}/ref/a /link; pactfs ln -s {site}/../ref/a /climbing"));
    let command = format!(
        "cd {site}; cat link $PACTFS_DATA/link; cat climbing || echo nowhere; realpath link; unshare -Urm echo nested"
    );
    let seen = rig.run("with", "/ref/a", &stage("data = true", &command));
    assert_eq!(seen, format!("bases\nbases\nnowhere\n{site}/ref/a\nnested\n"));
    assert_eq!(rig.run("without", "/ref/a", &stage("", &format!("test -e {site} || echo none"))), "none\n");
    for (name, link) in [("relative", format!("-r {site}/ref/a")), ("unpublished", format!("{site}$PACTFS_OUT/a"))] {
        let spec =
            rig.spec(name, "/ref/a", &stage("data = true\noutputs = ['*']", &format!("touch a; ln -s {link} b")));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["lead nowhere"]);
    }
    assert!(!Path::new(&site).parent().unwrap().exists());
}

#[test]
fn tasks_find_their_snapshot_or_their_transaction_where_the_machine_has_a_login_mount() {
    if !can_mount_as_root() {
        return;
    }
    let (rig, site, _folder) = rig_with_site();
    let (_mount, site) = (LoginMount::at(&rig, &site), site.display());
    rig.sh(&format!("pactfs ln -s {site}/in /link"));
    rig.arm("begun");
    let spec = rig.spec("data", "/in", &stage("data = true", &format!("failpoint begun; cat {site}/link")));
    let job = rig.spawn(&format!("pactfs job run {spec}"));
    rig.reach("begun");
    rig.put("/in", "later\n");
    rig.release("begun");
    succeeded(job);
    assert_eq!(rig.output("data"), "pinned\n");

    let both = "data = true\nmount = true";
    let command = format!("echo own > {site}/link; cat $PACTFS_MOUNT/in $PACTFS_DATA/link; readlink {site}/link");
    let spec = rig.spec("failed", "/in", &stage(both, &format!("{command}; exit 3")));
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["exited with status 3"]);
    assert_eq!(rig.cat("/in"), b"later\n");
    let spec = rig.spec("daemon", "/in", &stage(both, &format!("setsid sleep 1000 > {site}/log &")));
    check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/log open for writing"]);
    assert_eq!(rig.run("both", "/in", &stage(both, &command)), format!("own\nlater\n{site}/in\n"));
    assert_eq!(rig.cat("/in"), b"own\n");
}

#[test]
fn a_worker_that_cannot_show_the_site_path_says_so_and_runs_no_task_beside_a_login_mount() {
    if !can_mount_as_root() {
        return;
    }
    let (rig, site, _folder) = rig_with_site();
    // Without this folder no supervisor can furnish a namespace.
    rig.sh("rmdir cluster/worker1/tasks/private");
    assert_eq!(rig.run("old", "/in", &stage("data = true", "cat $PACTFS_DATA/in")), "pinned\n");
    let reading = stage("data = true", &format!("touch $LOCAL/$PACTFS_JOB; cat {}/in", site.display()));
    let refusal = rig.refused(&format!("pactfs job run {}", rig.spec("new", "/in", &reading)));
    check_says(&refusal, &["on a worker that cannot show the filesystem at"]);

    let _mount = LoginMount::at(&rig, &site);
    rig.sh(&format!("pactfs job submit {}", rig.spec("beside", "/in", &reading)));
    eventually("it said why", || rig.sh("pactfs job logs beside").contains("has a login mount at the site path"));
    assert!(!rig.local.join("beside").exists());
}

#[test]
fn each_submitters_account_has_their_name_and_a_home() {
    if !can_mount_as_root() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out");
    let command = r#"home=$(getent passwd $(id -u) | cut -d: -f6); touch $home/.mark; [ $home = $HOME ]
        [ $(id -u $USER) = $(id -u) ]; echo $(id -un) $(id -gn) $(id -un 0) $(getent passwd ann | wc -l)"#;
    // The machine has a `daemon` of its own.
    for (user, seen) in [("ann", "ann ann root 1\n"), ("daemon", "daemon daemon root 0\n")] {
        rig.add_user(user, "lab");
        rig.sh(&format!("pactfs --cluster {user}.toml job run {}", rig.spec(user, "/in", &stage("", command))));
        assert_eq!(rig.output(user), seen);
    }
    assert_eq!(rig.try_sh("getent passwd ann").code, Some(2));
}

#[test]
fn a_running_task_gets_its_name_back_when_the_machines_accounts_have_changed() {
    if !can_mount_as_root() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.kill("worker1").unwrap();
    rig.sh("mkdir etc; cp /etc/{passwd,group} etc
        unshare -m sh -ec 'mount --bind etc /etc; pactfs cluster start --dir cluster worker1'");
    rig.arm("begun");
    let command = "failpoint begun; until id -un > /dev/null; do sleep 0.1; done; id -u added";
    let job = rig.spawn(&format!("timeout 120 pactfs job run {}", rig.spec("job", "/in", &stage("", command))));
    rig.reach("begun");
    rig.sh("sed -i '$a added:x:4242:4242::/:/bin/sh' etc/passwd");
    rig.release("begun");
    succeeded(job);
    assert_eq!(rig.output("job"), "4242\n");
}

#[test]
fn mount_at_tells_nothing_of_a_folder_that_is_closed_to_the_task() {
    if !can_mount_as_root() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.put("/in", "pinned\n");
    rig.sh("mkdir -m 755 open; mkdir -m 700 closed; mkdir closed/there");
    let at = |folder| stage(&format!("mount_at = {:?}", rig.scratch().join(folder)), "cat $PACTFS_MOUNT/in");
    assert_eq!(rig.run("open", "/in", &at("open")), "pinned\n");
    for (name, folder) in [("there", "closed/there"), ("missing", "closed/missing")] {
        let said = rig.refused(&format!("pactfs job run {}", rig.spec(name, "/in", &at(folder))));
        check_says(&said, &["cannot mount on", "Permission denied"]);
    }
}
