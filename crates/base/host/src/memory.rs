//! How much memory this machine has.

/// It only sizes defaults, so the simulator has no twin of it.
pub fn memory_bytes() -> u64 {
    // SAFETY: `sysconf` takes no pointers.
    let pages = unsafe { [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|name| libc::sysconf(name)) };
    pages.into_iter().map(|factor| factor.max(0) as u64).product()
}
