//! The system call that a thread is making while it waits for our answer. FUSE does not say, but `/proc` does, to those who
//! may trace the thread.

use std::fs;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use nix::libc::c_long;
use nix::unistd::Uid;

/// A thread sends its request before it goes to sleep, and its call shows only then.
const SLEEPING_TIME_MAX: Duration = Duration::from_secs(10);
const SLEEPING_POLL_TIME: Duration = Duration::from_micros(50);

/// The `/proc` of another namespace has other numbers. And Yama would log each look that it refuses.
static MAY_LOOK: LazyLock<bool> = LazyLock::new(|| {
    let is_ours = fs::read_link("/proc/self").is_ok_and(|us| us.as_os_str() == &*std::process::id().to_string());
    let scope = fs::read_to_string("/proc/sys/kernel/yama/ptrace_scope").map_or(0, |it| it.trim().parse().unwrap_or(0));
    is_ours && (scope == 0 || (scope < 3 && Uid::effective().is_root()))
});

#[derive(Clone, PartialEq, Eq)]
pub struct Call {
    thread: u32,
    pub number: c_long,
    pub arguments: [u64; 6],
    /// Its stack pointer and program counter.
    place: [u64; 2],
}

impl Call {
    /// It blocks. The thread's request must be unanswered, and one that it waits for.
    pub fn of(thread: u32) -> Option<Self> {
        if !*MAY_LOOK {
            return None;
        }
        let began = Instant::now();
        while began.elapsed() < SLEEPING_TIME_MAX {
            match fs::read_to_string(format!("/proc/{thread}/syscall")).ok()?.trim_end() {
                "running" => std::thread::sleep(SLEEPING_POLL_TIME),
                line => return Self::parse(thread, line),
            }
        }
        None
    }

    /// For a call that begins with a descriptor: where that stood when it began. Nothing unless it is one of `file`, as it is not
    /// if the thread is using a filesystem that is stacked on ours.
    pub fn position_in(&self, file: INodeNo) -> Option<u64> {
        let facts = fs::read_to_string(format!("/proc/{}/fdinfo/{}", self.thread, self.arguments[0] as u32)).ok()?;
        let fact = |name| facts.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
        fact("pos:").filter(|_| fact("ino:") == Some(file.0))
    }

    fn parse(thread: u32, line: &str) -> Option<Self> {
        let mut words = line.split(" 0x");
        let number = words.next()?.parse().ok()?;
        let words = words.map(|word| u64::from_str_radix(word, 16).ok()).collect::<Option<Vec<_>>>()?;
        let [arguments @ .., stack, counter] = <[u64; 8]>::try_from(words).ok()?;
        // The kernel's own threads have no counter. One of io_uring's shows the call that its maker was in.
        (counter != 0).then_some(Self { thread, number, arguments, place: [stack, counter] })
    }
}
