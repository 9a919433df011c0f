//! How much memory this machine has, and how much of that this process may take.

use std::path::Path;
use std::sync::LazyLock;

use rustix::process::{Resource, getrlimit};

/// It only sizes defaults, so the simulator has no twin of it.
pub fn memory_bytes() -> u64 {
    // SAFETY: `sysconf` takes no pointers.
    let pages = unsafe { [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|name| libc::sysconf(name)) };
    pages.into_iter().map(|factor| factor.max(0) as u64).product()
}

/// The least of the machine's memory, the limits of this process's cgroups as it first asked, and what its resource limits leave now.
pub fn memory_limit_bytes() -> u64 {
    static FIXED: LazyLock<u64> = LazyLock::new(|| {
        let own = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        cgroup_limit_bytes(Path::new("/sys/fs/cgroup"), &own).unwrap_or(u64::MAX).min(memory_bytes())
    });
    // These count address space, of which allocators reserve gigabytes that they may never use.
    let left = |(resource, field)| Some(getrlimit(resource).current?.saturating_sub(mapped_bytes(field).unwrap_or(0)));
    [(Resource::Data, "VmData:"), (Resource::As, "VmSize:")].into_iter().filter_map(left).fold(*FIXED, u64::min)
}

fn mapped_bytes(field: &str) -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib: u64 = status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.parse().ok()?;
    Some(kib << 10)
}

/// `own` is the text of `/proc/self/cgroup`. A cgroup is bound by the limits of those above it too.
fn cgroup_limit_bytes(root: &Path, own: &str) -> Option<u64> {
    let path = Path::new(own.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let limit = |cgroup| std::fs::read_to_string(root.join(cgroup).join("memory.max")).ok()?.trim().parse().ok();
    path.ancestors().filter_map(limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cgroup_has_the_least_limit_of_those_above_it() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(root.path().join("a/b/c")).unwrap();
        for (cgroup, limit) in [("a", "1000\n"), ("a/b", "2000\n"), ("a/b/c", "max\n")] {
            std::fs::write(root.path().join(cgroup).join("memory.max"), limit).unwrap();
        }
        assert_eq!(cgroup_limit_bytes(root.path(), "1:name=x:/\n0::/a/b/c\n"), Some(1000));
        assert_eq!(cgroup_limit_bytes(root.path(), "0::/\n"), None);
    }
}
