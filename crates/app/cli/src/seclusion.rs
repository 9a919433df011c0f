//! Keeps a worker's tasks from seeing other accounts' processes, whose arguments name their users' samples.
//!
//! The worker takes a mount namespace of its own, with a `/proc` that hides them. Root still sees all.

use std::ffi::{CStr, CString};
use std::{fs, io, ptr};

/// Call this while the process has one thread.
pub fn hide_processes() -> io::Result<()> {
    // SAFETY: it changes only which mounts this thread, and what it starts, sees.
    check(unsafe { libc::unshare(libc::CLONE_NEWNS) })?;
    // The machine's later mounts still arrive, if it shares them, and ours stay here.
    mount(c"none", c"/", libc::MS_REC | libc::MS_SLAVE, c"")?;
    release_our_mounts()?;
    mount(c"proc", c"/proc", libc::MS_NOSUID | libc::MS_NODEV | libc::MS_NOEXEC, c"hidepid=2")
}

/// No task may enter these, and our copy of one could keep its `pactfs mount` from ending when it is unmounted.
fn release_our_mounts() -> io::Result<()> {
    for line in fs::read("/proc/self/mounts")?.split(|&byte| byte == b'\n') {
        let mut words = line.split(|&byte| byte == b' ');
        if let (Some(b"pactfs"), Some(Ok(path))) = (words.next(), words.next().map(CString::new)) {
            // SAFETY: the path outlives the call.
            unsafe { libc::umount2(path.as_ptr(), libc::MNT_DETACH | libc::UMOUNT_NOFOLLOW) };
        }
    }
    Ok(())
}

fn mount(kind: &CStr, at: &CStr, flags: libc::c_ulong, options: &CStr) -> io::Result<()> {
    let options = if options.is_empty() { ptr::null() } else { options.as_ptr().cast() };
    // SAFETY: the strings outlive the call.
    check(unsafe { libc::mount(kind.as_ptr(), at.as_ptr(), kind.as_ptr(), flags, options) })
}

fn check(returned: libc::c_int) -> io::Result<()> {
    if returned == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
