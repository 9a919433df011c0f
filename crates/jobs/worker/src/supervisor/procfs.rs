//! Parsing `/proc`. A process may have ended by the time that it is read, and then these functions return nothing or
//! zero.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use rustix::process::Pid;

/// The unit of times in `/proc`, on every Linux.
const TICK_MS: u64 = 10;

/// See proc_pid_stat(5).
pub(crate) struct ProcessStat {
    pub name: String,
    /// Whether it waits for a core or a disk.
    pub is_runnable: bool,
    pub is_stopped: bool,
    pub parent: i32,
    pub group: i32,
    pub session: i32,
    /// Its own, and that of the children that it has waited for.
    pub cpu: Duration,
    pub threads: u32,
}

pub(crate) fn stat(pid: Pid) -> Option<ProcessStat> {
    let text = read(pid, "stat");
    let (name, fields) = text.split_once('(')?.1.rsplit_once(')')?;
    let fields: Vec<&str> = fields.split_whitespace().collect();
    // The manual numbers the fields from 1, and the third follows the name.
    let field = |number: usize| fields.get(number - 3)?.parse::<i64>().ok();
    let ticks: i64 = (14..=17).map(field).sum::<Option<_>>()?;
    Some(ProcessStat {
        name: name.escape_debug().collect(),
        is_runnable: matches!(*fields.first()?, "R" | "D"),
        is_stopped: *fields.first()? == "T",
        parent: field(4)? as i32,
        group: field(5)? as i32,
        session: field(6)? as i32,
        cpu: Duration::from_millis(ticks as u64 * TICK_MS),
        threads: field(20)? as u32,
    })
}

pub(crate) fn children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(path(parent, "task")).into_iter().flatten().flatten();
    let lists: Vec<String> = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}

/// Its anonymous and shared memory, swapped or not. This is cheap, but counts in full what it shares with others.
pub(crate) fn memory_bytes(pid: Pid) -> u64 {
    sum_of_sizes(&read(pid, "status"), ["RssAnon", "RssShmem", "VmSwap"]).unwrap_or(0)
}

/// The same, with each shared page divided among its sharers. The kernel walks all of its pages for this.
pub(crate) fn proportional_memory_bytes(pid: Pid) -> u64 {
    sum_of_sizes(&read(pid, "smaps_rollup"), ["Pss_Anon", "Pss_Shmem", "SwapPss"]).unwrap_or_else(|| memory_bytes(pid))
}

/// As between vfork and exec, when all that it seems to have is its parent's. Not every kernel can tell.
pub(crate) fn has_its_parents_memory(pid: Pid) -> bool {
    /// From `linux/kcmp.h`.
    const KCMP_VM: libc::c_int = 1;
    // SAFETY: this kind of comparison takes only integers.
    stat(pid)
        .is_some_and(|stat| unsafe { libc::syscall(libc::SYS_kcmp, pid.as_raw_pid(), stat.parent, KCMP_VM, 0, 0) } == 0)
}

fn sum_of_sizes(text: &str, names: [&str; 3]) -> Option<u64> {
    let kib = |name| {
        let size = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
        size.trim().strip_suffix(" kB")?.parse::<u64>().ok()
    };
    Some(names.into_iter().map(kib).sum::<Option<u64>>()? << 10)
}

pub(crate) struct OpenDescriptor {
    pub descriptor: i32,
    /// Its path, or a name such as `pipe:[4711]`.
    pub name: PathBuf,
    /// By which it can be reached even if it has been removed.
    pub link: PathBuf,
}

/// It reads only links, and so asks nothing of the files' filesystems, one of which this very process may serve.
pub(crate) fn files_open_for_writing(pid: Pid) -> impl Iterator<Item = OpenDescriptor> {
    fs::read_dir(path(pid, "fd")).into_iter().flatten().flatten().filter_map(|entry| {
        let (descriptor, link) = (entry.file_name().to_str()?.parse().ok()?, entry.path());
        let may_write = entry.metadata().ok()?.permissions().mode() & 0o200 != 0;
        may_write.then_some(OpenDescriptor { descriptor, name: fs::read_link(&link).ok()?, link })
    })
}

pub(crate) fn open_as(pid: Pid, descriptor: i32) -> Option<PathBuf> {
    fs::read_link(path(pid, &format!("fd/{descriptor}"))).ok()
}

pub(crate) fn files_mapped_for_writing(pid: Pid) -> Vec<PathBuf> {
    let maps = read(pid, "maps");
    let shared = maps.lines().filter(|line| matches!(line.split(' ').nth(1), Some("rw-s" | "-w-s" | "rwxs")));
    shared.filter_map(|line| Some(line[line.find('/')?..].into())).collect()
}

/// The value on the line `name VALUE`, as in `/proc/vmstat` and a cgroup's files.
pub(crate) fn counter(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

fn read(pid: Pid, file: &str) -> String {
    // A process can give itself any bytes for a name.
    String::from_utf8_lossy(&fs::read(path(pid, file)).unwrap_or_default()).into_owned()
}

fn path(pid: Pid, file: &str) -> PathBuf {
    format!("/proc/{}/{file}", pid.as_raw_pid()).into()
}

/// What a process has read and written, through pipes too. `process` is its folder's name in `/proc`.
pub(crate) fn moved_bytes(process: impl std::fmt::Display) -> u64 {
    let counters = fs::read_to_string(format!("/proc/{process}/io")).unwrap_or_default();
    ["rchar:", "wchar:"].into_iter().filter_map(|name| counter(&counters, name)).sum()
}

/// Whether an entry of the environment with which a process started begins with `start`.
pub(crate) fn has_variable(pid: Pid, start: &[u8]) -> bool {
    let environment = fs::read(format!("/proc/{}/environ", pid.as_raw_pid())).unwrap_or_default();
    environment.split(|&byte| byte == 0).any(|variable| variable.starts_with(start))
}
