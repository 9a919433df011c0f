//! A local cluster in a temporary folder, and ways to talk to it as a user would.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Write};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD, Engine};
use pactfs_cluster::{ClusterShape, LocalCluster};
use pactfs_types::config::Layout;
use serde_json::Value;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pactfs");
/// Only a hang should reach this, even on two busy cores.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// No jobs, and blocks so small that little data makes many.
pub fn small() -> ClusterShape {
    ClusterShape {
        schedulers: 0,
        workers: 0,
        layout: Layout { block_bytes: 64 << 10, copies: 3 },
        ..ClusterShape::default()
    }
}

/// Dereferences to [`LocalCluster`], which kills, pauses and starts nodes. Dropping it ends them all.
pub struct Cluster {
    local: LocalCluster,
    scratch: TempDir,
}

impl Cluster {
    pub fn new() -> Cluster {
        Cluster::with(small())
    }

    pub fn with(settings: ClusterShape) -> Cluster {
        let cluster = Cluster::stopped(settings);
        cluster.up().unwrap();
        cluster
    }

    pub fn stopped(settings: ClusterShape) -> Cluster {
        let scratch = tempfile::tempdir().unwrap();
        let local = LocalCluster::open_or_create(&scratch.path().join("cluster"), PROGRAM.as_ref(), &settings).unwrap();
        Cluster { local, scratch }
    }

    /// A folder for local files, in which commands run.
    pub fn scratch(&self) -> &Path {
        self.scratch.path()
    }

    /// `pactfs` with these arguments, as the administrator.
    pub fn command(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
        let mut command = self.prepare(PROGRAM);
        command.args(args);
        command
    }

    pub fn prepare(&self, program: &str) -> Command {
        let path = format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut command = Command::new(program);
        command.env("PACTFS_CLUSTER", self.client_file()).env("PATH", path).env_remove("PACTFS_TXN");
        command.current_dir(self.scratch());
        command
    }

    /// Runs a bash script that stops at its first failure, with `pactfs` on its path.
    pub fn try_sh(&self, script: &str) -> Done {
        finish(self.prepare("bash").args(["-eo", "pipefail", "-c", script]), b"")
    }

    /// What a script that must succeed printed.
    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        String::from_utf8(self.try_sh(script).succeeded()).unwrap()
    }

    /// What a script that walks a running node's folders printed, or `None` if a file went from under it.
    #[track_caller]
    pub fn walk(&self, script: &str) -> Option<String> {
        let done = self.try_sh(&format!("export LC_ALL=C; {script}"));
        let lost_a_file = done.code == Some(1) && done.stderr.ends_with(": No such file or directory\n");
        if lost_a_file { None } else { Some(String::from_utf8(done.succeeded()).unwrap()) }
    }

    /// The report of `pactfs ARGS --json`.
    #[track_caller]
    pub fn json(&self, args: &str) -> Value {
        serde_json::from_str(&self.sh(&format!("pactfs {args} --json"))).unwrap()
    }

    #[track_caller]
    pub fn put(&self, path: &str, data: &[u8]) {
        finish(&mut self.command(["put", "-", path]), data).succeeded();
    }

    #[track_caller]
    pub fn cat(&self, path: &str) -> Vec<u8> {
        finish(&mut self.command(["cat", path]), b"").succeeded()
    }

    /// Writes `NAME.toml` in the scratch folder, for `--cluster`.
    pub fn add_user(&self, name: &str, group: &str) -> PathBuf {
        self.sh(&format!("pactfs user add {name} --group {group} --out {name}.toml"));
        self.scratch().join(format!("{name}.toml"))
    }

    /// Returns only once the node can do no more. Until one of its threads has taken the signal, the others run on.
    pub fn pause(&self, name: &str) -> anyhow::Result<()> {
        self.local.pause(name)?;
        let node = self.node(name)?;
        for pid in node.executors.into_iter().chain(node.pid) {
            let began = Instant::now();
            while is_running(pid) {
                anyhow::ensure!(began.elapsed() < PATIENCE, "{name} does not stop");
                std::thread::sleep(Duration::from_micros(200));
            }
        }
        Ok(())
    }

    /// The most memory that a running node has held.
    pub fn peak_memory_mib(&self, node: &str) -> u64 {
        let node = self.node(node).unwrap();
        peak_memory_mib(node.executors.first().copied().or(node.pid).expect("it is running")).unwrap()
    }

    pub fn batch(&self) -> Batch {
        self.batch_with(&[])
    }

    pub fn batch_with(&self, flags: &[&str]) -> Batch {
        let mut process =
            self.command(["batch"]).args(flags).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Batch { requests: process.stdin.take(), replies: BufReader::new(process.stdout.take().unwrap()), process }
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.local
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Opened afresh, since the test may have added nodes.
        let cluster = LocalCluster::open(self.dir(), PROGRAM.as_ref()).unwrap_or_else(|_| self.local.clone());
        _ = cluster.down();
        for node in cluster.ps().iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(&node.log).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            eprintln!("--- the end of {}'s log\n{}", node.name, lines[lines.len().saturating_sub(15)..].join("\n"));
        }
    }
}

/// A command that has ended.
#[derive(Debug)]
pub struct Done {
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl Done {
    #[track_caller]
    pub fn succeeded(self) -> Vec<u8> {
        assert_eq!(self.code, Some(0), "{}", self.stderr);
        self.stdout
    }

    /// It exited with `code`, and its message has `words` in it.
    #[track_caller]
    pub fn failed(self, code: i32, words: &str) {
        assert_eq!(self.code, Some(code), "{}", self.stderr);
        assert!(self.stderr.contains(words), "{words:?} is not in: {}", self.stderr);
    }
}

pub fn finish(command: &mut Command, stdin: &[u8]) -> Done {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut pipe = child.stdin.take().unwrap();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || pipe.write_all(stdin));
        child.wait_with_output().unwrap()
    });
    Done { code: output.status.code(), stdout: output.stdout, stderr: String::from_utf8_lossy(&output.stderr).into() }
}

/// One `pactfs batch`, killed when dropped.
pub struct Batch {
    process: Child,
    requests: Option<ChildStdin>,
    replies: BufReader<ChildStdout>,
}

impl Batch {
    pub fn send_line(&mut self, line: &[u8]) {
        self.requests.as_mut().unwrap().write_all(&[line, b"\n"].concat()).unwrap();
    }

    pub fn receive(&mut self) -> Value {
        let mut line = String::new();
        self.replies.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }

    pub fn call(&mut self, request: Value) -> Value {
        self.send_line(request.to_string().as_bytes());
        self.receive()
    }

    #[track_caller]
    pub fn ok(&mut self, request: Value) -> Value {
        let reply = self.call(request);
        assert_eq!(reply["ok"], true, "{reply}");
        reply
    }

    #[track_caller]
    pub fn refused(&mut self, error: &str, request: Value) {
        let reply = self.call(request);
        assert_eq!(reply["error"], error, "{reply}");
    }

    /// Ends the input, and waits for the process to exit 0.
    pub fn finish(self) {
        self.finish_with(0);
    }

    #[track_caller]
    pub fn finish_with(mut self, code: i32) {
        self.requests = None;
        assert_eq!(self.process.wait().unwrap().code(), Some(code));
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// The process that does the work of a worker which a test has started itself.
pub fn executor_of(worker: &Child) -> Option<i32> {
    std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", worker.id())).ok()?.trim().parse().ok()
}

/// Whether it has neither ended nor begun to stop. The first thread to stop makes all others leave their own code.
fn is_running(pid: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let state = |stat: String| stat.rsplit_once(") ")?.1.chars().next();
    let states =
        String::from_iter(threads.filter_map(|it| state(std::fs::read_to_string(it.path().join("stat")).ok()?)));
    !states.contains('T') && states.contains(|state| !"ZX".contains(state))
}

/// `None` once the process has ended.
pub fn peak_memory_mib(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse::<u64>().ok()? >> 10)
}

/// Says that a test, or a part of one, cannot run on this machine. In CI that fails it.
#[track_caller]
pub fn skip(why: &str) {
    assert!(std::env::var_os("CI").is_none_or(|it| it != "true"), "in CI every test must run, but {why}");
    // Not through `eprintln!`, which the harness would hide.
    _ = writeln!(std::io::stderr(), "SKIPPED {}: {why}", std::thread::current().name().unwrap_or("a test"));
}

/// If not, the test is [skipped](skip).
pub fn can_mount() -> bool {
    let device = std::fs::File::options().read(true).write(true).open("/dev/fuse");
    let device = device.and_then(|_| std::process::Command::new("fusermount3").arg("--version").output());
    device.inspect_err(|error| skip(&format!("it takes /dev/fuse and fusermount3: {error}"))).is_ok()
}

/// Ids that have never been used, so that tests can tell who gets which.
pub fn fresh_accounts() -> std::ops::Range<u32> {
    let first = 200_000_000 + 10 * rand::random_range(0..100_000_000);
    first..first + 10
}

pub fn base64(data: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(data)
}

pub fn random_bytes(count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    rand::fill(&mut bytes[..]);
    bytes
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < PATIENCE, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A process, told apart by when it began from a later one with its id. A busy machine uses an id again within seconds.
pub struct Process {
    pid: String,
    began: String,
}

impl Process {
    pub fn find(pid: &str) -> Self {
        Self { pid: pid.trim().to_owned(), began: Self::began(pid.trim()).expect("it is running") }
    }

    /// From a copy of its `/proc/PID/stat`, so it may have ended since.
    pub fn of_stat(stat: &str) -> Option<Self> {
        let began = stat.strip_suffix('\n')?.rsplit_once(") ")?.1.split(' ').nth(19)?.to_owned();
        Some(Self { pid: stat.split_once(' ')?.0.to_owned(), began })
    }

    pub fn exists(&self) -> bool {
        Self::began(&self.pid).as_ref() == Some(&self.began)
    }

    fn began(pid: &str) -> Option<String> {
        Some(Self::of_stat(&std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)?.began)
    }
}
