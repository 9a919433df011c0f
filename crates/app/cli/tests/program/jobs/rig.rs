//! A small cluster that runs jobs, and the means to hold its processes at chosen steps.

use std::fs;
use std::ops::Deref;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Output, Stdio};

use pactfs_cluster::ClusterShape;
use pactfs_job_api::{AttemptReport, JobStatus};
use pactfs_types::Role;

use crate::support::{Cluster, eventually, small};

/// Defines `failpoint NAME` for a task's command.
pub const FAILPOINT: &str = "failpoint() { if mv $LOCAL/$1 $LOCAL/$1.reached 2>/dev/null; \
                            then while [ -e $LOCAL/$1.reached ]; do sleep 0.02; done; fi; }";

pub struct Rig {
    cluster: Cluster,
    /// Holds specs and failpoints. Specs and scripts know it as `$LOCAL`.
    pub local: PathBuf,
}

pub struct Killed(pub Child);

impl Drop for Killed {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Rig {
    /// If the tests run as root, tasks run under accounts of their own, as they do on a deployed cluster.
    pub fn new(workers: u32, slots: u32) -> Self {
        Self::with(Self::with_accounts(workers, slots))
    }

    pub fn with_accounts(workers: u32, slots: u32) -> ClusterShape {
        // Tests that run side by side then hardly ever share an account.
        let first = 1_000_000 + 100 * rand::random_range(0..1_000_000);
        let task_accounts = rustix::process::geteuid().is_root().then_some(first..first + 100);
        ClusterShape { task_accounts, ..Self::settings(workers, slots) }
    }

    /// For tasks that must reach their worker's processes or files.
    pub fn without_accounts(workers: u32, slots: u32) -> Self {
        Self::with(Self::settings(workers, slots))
    }

    pub fn settings(workers: u32, slots: u32) -> ClusterShape {
        ClusterShape { datanodes: 3, schedulers: 2, workers, slots: Some(slots), ..small() }
    }

    pub fn with(settings: ClusterShape) -> Self {
        let cluster = Cluster::stopped(settings);
        let rig = Self { local: cluster.scratch().join("local"), cluster };
        fs::create_dir(&rig.local).unwrap();
        open_to_all_accounts(&rig.local);
        fs::set_permissions(rig.scratch(), PermissionsExt::from_mode(0o755)).unwrap();
        succeeded(rig.spawn("pactfs cluster up --dir cluster"));
        rig
    }

    /// Nodes that the script starts obey failpoints.
    pub fn spawn(&self, script: &str) -> Child {
        let mut command = self.prepare("bash");
        command.args(["-eo", "pipefail", "-c", script]).env("PACTFS_FAILPOINTS", &self.local).env("LOCAL", &self.local);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    pub fn restart(&self, node: &str) {
        succeeded(self.spawn(&format!("pactfs cluster start --dir cluster {node}")));
    }

    /// Replaces the first worker by one with this `--timeout`.
    pub fn impatient_worker(&self, timeout: &str) -> Killed {
        self.replace_worker("", &format!("--timeout {timeout} --data impatient"))
    }

    /// Replaces the first worker by one with these flags, which is started through `wrapper`.
    pub fn replace_worker(&self, wrapper: &str, own_flags: &str) -> Killed {
        let worker = &self.nodes(Role::Worker)[0];
        self.kill(worker).unwrap();
        let flags = format!("--config cluster/nodes/{worker}.toml --listen {}", self.node(worker).unwrap().addr);
        Killed(self.spawn(&format!("exec {wrapper} pactfs worker {own_flags} {flags} &> log")))
    }

    /// Runs a script that must exit with 1, and returns its stderr.
    #[track_caller]
    pub fn refused(&self, script: &str) -> String {
        let done = self.try_sh(script);
        assert_eq!(done.code, Some(1), "{script}: {}", done.stderr);
        done.stderr
    }

    pub fn put(&self, path: &str, content: impl AsRef<[u8]>) {
        self.cluster.put(path, content.as_ref());
    }

    /// Writes the spec of a job whose output is `/out/NAME`, and returns its path. `rest` starts at line 4.
    pub fn spec(&self, name: &str, input: &str, rest: &str) -> String {
        let path = self.local.join(format!("{name}.toml"));
        // A task under an account inherits none of its worker's variables.
        let rest = rest.replace("$LOCAL", self.local.to_str().unwrap());
        fs::write(&path, format!("name = '{name}'\ninput = ['{input}']\noutput = '/out/{name}'\n{rest}")).unwrap();
        path.display().to_string()
    }

    /// Runs a job to its publication, and returns its output.
    #[track_caller]
    pub fn run(&self, name: &str, input: &str, rest: &str) -> String {
        self.sh(&format!("pactfs job run {}", self.spec(name, input, rest)));
        self.output(name)
    }

    /// The parts, in name order.
    #[track_caller]
    pub fn output(&self, name: &str) -> String {
        self.sh(&format!("parts=$(pactfs ls /out/{name}); for part in $parts; do pactfs cat /out/{name}/$part; done"))
    }

    pub fn exists(&self, path: &str) -> bool {
        self.try_sh(&format!("pactfs stat {path}")).code == Some(0)
    }

    pub fn status(&self, name: &str) -> JobStatus {
        serde_json::from_value(self.json(&format!("job status {name}"))).unwrap()
    }

    pub fn attempts(&self, name: &str) -> Vec<AttemptReport> {
        serde_json::from_value(self.json(&format!("job logs {name}"))).unwrap()
    }

    /// The `"coordinator"` or the active `"scheduler"`.
    pub fn holder_of(&self, office: &str) -> String {
        wait_for(office, || self.json("status")[office].as_str().map(str::to_owned))
    }

    pub fn nodes(&self, role: Role) -> Vec<String> {
        self.ps().iter().filter(|node| node.role == role).map(|node| node.name.to_string()).collect()
    }

    /// Will hold the next process that passes this failpoint.
    pub fn arm(&self, failpoint: &str) {
        fs::write(self.local.join(failpoint), "").unwrap();
    }

    #[track_caller]
    pub fn reach(&self, failpoint: &str) {
        eventually(&format!("{failpoint} was reached"), || self.local.join(format!("{failpoint}.reached")).exists());
    }

    pub fn release(&self, failpoint: &str) {
        fs::remove_file(self.local.join(format!("{failpoint}.reached"))).unwrap();
    }

    /// Waits until no job has left a file, a pin or a folder on a worker.
    #[track_caller]
    pub fn await_tidiness(&self) {
        let left = "pactfs ls /.pactfs/jobs/active; pactfs snapshot list --json; find cluster/*/tasks/{jobs,runs} -mindepth 1 -prune";
        eventually("temporary data was gone", || self.walk(left).is_some_and(|left| left.trim() == "[]"));
    }
}

impl Deref for Rig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

/// Lets every account change the folder and all that is ever made in it, by a default ACL of `rwx` for all. See acl(5).
fn open_to_all_accounts(folder: &Path) {
    fs::set_permissions(folder, PermissionsExt::from_mode(0o777)).unwrap();
    let (version, [owner, group, others]) = ([2, 0, 0, 0], [1, 4, 32].map(|tag| [tag, 0, 7, 0, 255, 255, 255, 255]));
    let acl = [&version[..], &owner, &group, &others].concat();
    if let Err(error) = rustix::fs::setxattr(folder, "system.posix_acl_default", &acl, rustix::fs::XattrFlags::empty())
    {
        eprintln!("tasks on different workers may be unable to share files in {}: {error}", folder.display());
    }
}

#[track_caller]
pub fn succeeded(child: Child) {
    let Output { status, stderr, .. } = child.wait_with_output().unwrap();
    assert!(status.success(), "{status}: {}", String::from_utf8_lossy(&stderr));
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let mut found = None;
    eventually(&format!("there was a {what}"), || {
        found = look();
        found.is_some()
    });
    found.unwrap()
}

#[track_caller]
pub fn check_says(message: &str, phrases: &[&str]) {
    assert!(phrases.iter().all(|phrase| message.contains(phrase)), "{phrases:?} not all in: {message}");
}
