//! Resource accounting by sampling: a command's processes are measured through `/proc`, and compared with its limits.
//!
//! Sampling finds an excess only after the fact, and misses one that is brief. Where the command has a [`Cgroup`], the
//! kernel enforces the limits on memory and processes as well, and says exactly when it did.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::time::{ClockId, clock_gettime};

use super::cgroup::Cgroup;
use super::limits::{Excess, Limits};
use super::procfs;
use crate::trees;
use crate::units::mib;

/// After a measurement, the next of its kind waits this many times as long as it took. So watching a task of a thousand
/// processes or a million files costs a fiftieth of a core, like any other.
const REST_FACTOR: u32 = 50;
/// The kernel kills the largest process when it is out of memory, and never one as small as this.
const OOM_VICTIM_BYTES_MIN: u64 = 16 << 20;
/// The kernel counts a kill before its victim has died.
const OOM_DYING_TIME: Duration = Duration::from_secs(1);

pub(crate) struct UsageMeter<'a> {
    limits: Limits,
    folder: PathBuf,
    cgroup: Option<&'a Cgroup>,
    oom_kills: OomKills,
    peak_looks: Throttle,
    scratch_looks: Throttle,
    /// These two are of the living processes, and of those that they have waited for.
    pub cpu: Duration,
    pub moved_bytes: u64,
    pub is_runnable: bool,
    pub peak_memory_bytes: u64,
    /// The least time that should pass before the next look.
    pub rest: Duration,
}

impl<'a> UsageMeter<'a> {
    pub fn new(limits: Limits, folder: &Path, cgroup: Option<&'a Cgroup>) -> Self {
        Self {
            limits,
            folder: folder.to_owned(),
            cgroup,
            oom_kills: OomKills::default(),
            peak_looks: Throttle::default(),
            scratch_looks: Throttle::default(),
            cpu: Duration::ZERO,
            moved_bytes: 0,
            is_runnable: true,
            peak_memory_bytes: 0,
            rest: Duration::ZERO,
        }
    }

    /// Takes one sample. The memory of a `wrapper` is not the command's.
    pub fn look(&mut self, list: impl FnOnce() -> Vec<Pid>, wrapper: Option<Pid>) -> Result<(), Excess> {
        let (began, peak_cpu_before) = (own_cpu(), self.peak_looks.cpu);
        let mut processes = list();
        let stats: Vec<_> = processes.iter().copied().filter_map(procfs::stat).collect();
        self.cpu = stats.iter().map(|stat| stat.cpu).sum();
        self.moved_bytes = processes.iter().map(|pid| procfs::moved_bytes(pid.as_raw_pid())).sum();
        self.is_runnable = stats.iter().any(|stat| stat.is_runnable);
        self.check_processes(stats.iter().map(|stat| stat.threads).sum())?;
        processes.retain(|&pid| Some(pid) != wrapper);
        self.check_memory(&processes)?;
        self.rest = (own_cpu() - began).saturating_sub(self.peak_looks.cpu - peak_cpu_before) * REST_FACTOR;
        let (folder, limit) = (&self.folder, self.limits.scratch_bytes);
        self.scratch_looks.if_rested(|| check_scratch(folder, limit, &processes)).unwrap_or(Ok(()))
    }

    /// For when no process is left.
    pub fn last_look(&mut self) -> Result<(), Excess> {
        self.check_processes(0)?;
        self.check_memory(&[])?;
        check_scratch(&self.folder, self.limits.scratch_bytes, &[])
    }

    fn check_processes(&self, threads: u32) -> Result<(), Excess> {
        let limit = self.limits.processes;
        if threads > limit || self.cgroup.is_some_and(Cgroup::has_refused_a_process) {
            let why = format!("wanted more than {limit} processes and threads, which is its worker's --task-processes");
            return Err(Excess::Other(why));
        }
        Ok(())
    }

    fn check_memory(&mut self, processes: &[Pid]) -> Result<(), Excess> {
        let sizes: Vec<(Pid, u64)> = processes.iter().map(|&pid| (pid, procfs::memory_bytes(pid))).collect();
        let (limit, bound) = (self.limits.memory_bytes.unwrap_or(u64::MAX), sizes.iter().map(|it| it.1).sum::<u64>());
        // A forked child shares its parent's pages, so the cheap sum is only a bound. Mostly that is enough.
        let mut bytes = sizes.iter().map(|it| it.1).max().unwrap_or(0);
        if bound > limit {
            bytes = proportional_sum(processes);
            if bytes > limit {
                // Processes that fork or exit between our reads can have a page counted twice.
                std::thread::sleep(Duration::from_millis(20));
                bytes = bytes.min(proportional_sum(processes));
            }
        } else if bound - bound / 16 > bytes.max(self.peak_memory_bytes) {
            bytes = self.peak_looks.if_rested(|| proportional_sum(processes)).unwrap_or(bytes);
        }
        self.peak_memory_bytes = self.peak_memory_bytes.max(bytes);
        if bytes > limit {
            return Err(Excess::Memory(format!("used {} of memory, and was allowed {}", mib(bytes), mib(limit))));
        }
        let large = sizes.into_iter().filter(|it| it.1 >= OOM_VICTIM_BYTES_MIN).map(|it| it.0).collect();
        let was_hit = match self.cgroup {
            Some(cgroup) => cgroup.has_had_oom_kill(),
            None => self.oom_kills.may_have_hit(large, Instant::now(), machine_oom_kills),
        };
        if was_hit {
            let allowed = self.limits.memory_bytes.map(|limit| format!("; it was allowed {}", mib(limit)));
            return Err(Excess::Memory(format!(
                "had a process killed for want of memory{}",
                allowed.unwrap_or_default()
            )));
        }
        Ok(())
    }
}

fn check_scratch(folder: &Path, limit: u64, processes: &[Pid]) -> Result<(), Excess> {
    let disk = rustix::fs::statvfs(folder);
    if disk.is_ok_and(|disk| disk.f_blocks.saturating_sub(disk.f_bfree) * disk.f_frsize <= limit) {
        return Ok(());
    }
    // Many programs remove a temporary file as soon as they have opened it.
    let open = processes.iter().flat_map(|&pid| procfs::files_open_for_writing(pid));
    let open = open.filter(|file| file.name.starts_with(folder)).flat_map(|file| fs::metadata(file.link));
    let removed = BTreeMap::from_iter(open.filter(|file| file.nlink() == 0).map(|file| (file.ino(), file.blocks())));
    match trees::disk_bytes(folder) + 512 * removed.values().sum::<u64>() {
        bytes if bytes > limit => Err(Excess::Other(format!(
            "kept {} in its working folder, and its worker's --task-scratch is {}",
            mib(bytes),
            mib(limit)
        ))),
        _ => Ok(()),
    }
}

/// For a costly kind of measurement, which must not delay the others.
#[derive(Default)]
struct Throttle {
    rests_until: Option<Instant>,
    /// Spent on them all.
    cpu: Duration,
}

impl Throttle {
    fn if_rested<T>(&mut self, measure: impl FnOnce() -> T) -> Option<T> {
        if self.rests_until.is_some_and(|until| Instant::now() < until) {
            return None;
        }
        let began = own_cpu();
        let (measured, took) = (measure(), own_cpu() - began);
        (self.rests_until, self.cpu) = (Some(Instant::now() + took * REST_FACTOR), self.cpu + took);
        Some(measured)
    }
}

/// Without a cgroup, the kernel says only how many processes it has killed for memory, and not which. A command is taken
/// to be hit if one of its large processes ended at about that time. A wrong guess costs an attempt, never an answer.
#[derive(Default)]
struct OomKills {
    large: Vec<Pid>,
    /// At the last look, if there were large processes then.
    count: Option<u64>,
    last_seen: Option<Instant>,
}

impl OomKills {
    fn may_have_hit(&mut self, large: Vec<Pid>, now: Instant, count_kills: impl FnOnce() -> Option<u64>) -> bool {
        let large_before = std::mem::replace(&mut self.large, large);
        let count = if large_before.is_empty() && self.large.is_empty() { None } else { count_kills() };
        if std::mem::replace(&mut self.count, count).zip(count).is_some_and(|(before, count)| count > before) {
            self.last_seen = Some(now);
        }
        self.last_seen.is_some_and(|seen| now - seen < OOM_DYING_TIME)
            && large_before.iter().any(|pid| !self.large.contains(pid))
    }
}

fn machine_oom_kills() -> Option<u64> {
    procfs::counter(&fs::read_to_string("/proc/vmstat").ok()?, "oom_kill")
}

fn proportional_sum(processes: &[Pid]) -> u64 {
    let owners = processes.iter().copied().filter(|&pid| !procfs::has_its_parents_memory(pid));
    owners.map(procfs::proportional_memory_bytes).sum()
}

fn own_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look is a time in milliseconds, the large processes, and the machine's count of kills.
    fn is_hit(looks: &[(u64, &[i32], u64)]) -> bool {
        let (mut kills, start) = (OomKills::default(), Instant::now());
        looks.iter().any(|&(ms, large, count)| {
            let large = large.iter().copied().flat_map(Pid::from_raw).collect();
            kills.may_have_hit(large, start + Duration::from_millis(ms), || Some(count))
        })
    }

    #[test]
    fn a_kill_for_memory_is_blamed_on_a_large_process_that_ended_with_it() {
        assert!(is_hit(&[(0, &[7, 8], 3), (5000, &[8], 4)]));
        assert!(is_hit(&[(0, &[7], 3), (250, &[7], 4), (500, &[], 4)]));
        assert!(!is_hit(&[(0, &[7], 3), (250, &[], 3)]));
        assert!(!is_hit(&[(0, &[7], 3), (250, &[7], 4), (5000, &[], 4)]));
        assert!(!is_hit(&[(0, &[], 3), (250, &[7], 4), (500, &[], 4)]));
    }
}
