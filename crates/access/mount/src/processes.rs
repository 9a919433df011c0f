//! What `/proc` says of the processes that use the mount.
//!
//! A request names only its thread. FUSE does not tell of `fork`, `dup` or `mmap`, nor of where a system call ends.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use nix::libc;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// Looking into a process can wait for a system call of its, and that for us.
const INSPECTION_TIME_MAX: Duration = Duration::from_secs(2);
/// Parents that were read at different times could form a loop.
const LINEAGE_MAX: usize = 1024;
const VERSIONS_MAX: u64 = 1 << 20;

/// A file as the kernel shows it, by any of its nodes.
#[derive(Clone, Copy)]
pub struct KernelFile {
    /// The mount's minor number. Its major number is 0.
    pub device: u32,
    pub first_number: u64,
}

impl KernelFile {
    fn is(self, device: (u32, u32), number: u64) -> bool {
        device == (0, self.device) && number.wrapping_sub(self.first_number) < VERSIONS_MAX
    }

    /// The process's descriptors of it. It may block.
    pub fn descriptors_in(self, process: u32) -> Vec<Descriptor> {
        descriptors_of(process).filter(|&(_, device, number)| self.is(device, number)).map(|it| it.0).collect()
    }
}

/// The place of the first of these files of which the process has a descriptor. It may block.
pub fn first_open_in(process: u32, files: &[KernelFile]) -> Option<usize> {
    descriptors_of(process).filter_map(|(_, device, number)| files.iter().position(|it| it.is(device, number))).min()
}

/// With their files' devices and numbers.
fn descriptors_of(process: u32) -> impl Iterator<Item = (Descriptor, (u32, u32), u64)> {
    numbers_in(&format!("/proc/{process}/fd")).into_iter().filter_map(move |number| {
        let descriptor = Descriptor { process, number };
        descriptor.file().map(|(device, number)| (descriptor, device, number))
    })
}

#[derive(Clone, Copy)]
pub struct Descriptor {
    process: u32,
    number: u32,
}

impl Descriptor {
    pub fn path(self) -> PathBuf {
        format!("/proc/{}/fd/{}", self.process, self.number).into()
    }

    /// Its file's device and number.
    fn file(self) -> Option<((u32, u32), u64)> {
        // With this flag the kernel asks no filesystem's server.
        let stat = statx(CWD, self.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        Some(((stat.stx_dev_major, stat.stx_dev_minor), stat.stx_ino))
    }

    /// Whether it reads, and whether it writes.
    pub fn access(self) -> (bool, bool) {
        let mode = rustix::fs::lstat(self.path()).map_or(0, |link| link.st_mode);
        (mode & 0o400 != 0, mode & 0o200 != 0)
    }

    /// False too if the kernel will not say.
    pub fn shares_open_file_with(self, other: Self) -> bool {
        const KCMP_FILE: libc::c_long = 0;
        let [a, b, c, d] = [self.process, other.process, self.number, other.number].map(libc::c_ulong::from);
        // SAFETY: it takes no pointer, and only compares.
        unsafe { libc::syscall(libc::SYS_kcmp, a, b, KCMP_FILE, c, d) == 0 }
    }
}

/// Runs what may block. `None` if it takes too long.
pub async fn inspect<T: Send + 'static>(look: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    tokio::time::timeout(INSPECTION_TIME_MAX, tokio::task::spawn_blocking(look)).await.ok()?.ok()
}

pub fn is_thread_of(process: u32, thread: u32) -> bool {
    // SAFETY: it takes no pointer, and with signal 0 it only checks that the process has such a thread.
    let found = unsafe { libc::syscall(libc::SYS_tgkill, process, thread, 0) };
    found == 0 || std::io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}

/// A zombie has.
pub fn has_exited(process: u32) -> bool {
    status(process, ["FDSize:", "Threads:"]).is_none_or(|found| found == [0, 1])
}

pub fn has_one_thread(process: u32) -> bool {
    status(process, ["Threads:"]) == Some([1])
}

/// If one of our own threads is asleep on a lock of the kernel's: how often it has slept, which tells this sleep from the next.
pub fn uninterruptible_sleep_of(thread: u32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/self/task/{thread}/status")).ok()?;
    let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    field("State:")?.starts_with('D').then(|| field("voluntary_ctxt_switches:")?.parse().ok())?
}

/// For a thread that waits for a size. It is true too if we may not trace that thread.
pub fn may_be_seeking(thread: u32) -> bool {
    let Ok(call) = fs::read_to_string(format!("/proc/{thread}/syscall")) else { return true };
    let reads = [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];
    // One that is running gives no number, and one that has returned gives -1.
    call.split(' ').next().and_then(|it| it.parse().ok()).is_some_and(|number| number >= 0 && !reads.contains(&number))
}

/// `None` for a thread outside our namespace.
pub fn process_of(thread: u32) -> Option<u32> {
    if is_thread_of(thread, thread) {
        return Some(thread);
    }
    status(thread, ["Tgid:"]).map(|[process]| process).filter(|&process| is_thread_of(process, thread))
}

/// The thread's process, that one's parent, and so on.
pub fn lineage(thread: u32) -> Vec<u32> {
    let read = |thread| status(thread, ["Tgid:", "PPid:"]);
    let all = std::iter::successors(read(thread), |&[_, parent]| read(parent));
    all.take(LINEAGE_MAX).map(|[process, _]| process).collect()
}

/// The processes that may have inherited from this one, which comes first. Once it has exited, that is any.
pub fn with_heirs(process: u32) -> impl Iterator<Item = u32> {
    let heirs = std::iter::once_with(move || {
        let mut all = numbers_in("/proc");
        if !has_exited(process) {
            let parents = FxHashMap::from_iter(all.iter().filter_map(|&it| Some((it, status(it, ["PPid:"])?[0]))));
            let ancestors = |heir: &u32| std::iter::successors(parents.get(heir), |it| parents.get(it));
            let descends = |heir: &u32, from: &u32| ancestors(heir).take(LINEAGE_MAX).any(|it| it == from);
            let name = |process: u32| fs::read(format!("/proc/{process}/comm")).ok();
            // An orphan has passed to one of its ancestors. If it has kept a mapping it still runs the same program.
            let may_be_orphan = |it: &u32| {
                parents.get(it).is_some_and(|parent| descends(&process, parent)) && name(*it) == name(process)
            };
            all.retain(|it| descends(it, &process) || may_be_orphan(it));
        }
        all
    });
    std::iter::once(process).chain(heirs.flatten())
}

/// How many of the thread's calls that write have returned.
pub fn writes_made_by(thread: u32) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/{thread}/task/{thread}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("syscw:")?.trim().parse().ok())
}

/// Where the top folder of the mount with this minor number is now, in our namespace.
pub fn mount_point(device: u32) -> Option<PathBuf> {
    let (table, device) = (fs::read("/proc/self/mountinfo").ok()?, format!("0:{device}"));
    String::from_utf8_lossy(&table).lines().find_map(|line| {
        let mut fields = line.split(' ').skip(2);
        let path = (fields.next()? == device && fields.next()? == "/").then(|| fields.next())??;
        Some(path.replace(r"\040", " ").replace(r"\011", "\t").replace(r"\012", "\n").replace(r"\134", r"\").into())
    })
}

fn status<const N: usize>(thread: u32, names: [&str; N]) -> Option<[u32; N]> {
    let status = fs::read(format!("/proc/{thread}/status")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let field = |name: &str| status.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    names.into_iter().map(field).collect::<Option<Vec<u32>>>()?.try_into().ok()
}

fn numbers_in(folder: &str) -> Vec<u32> {
    fs::read_dir(folder).into_iter().flatten().filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok()).collect()
}
