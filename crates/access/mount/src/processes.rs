//! A request names its thread, but an `fcntl` lock belongs to a process.

use nix::libc;

pub fn is_thread_of(process: u32, thread: u32) -> bool {
    // SAFETY: it takes no pointer, and with signal 0 it only checks that the process has such a thread.
    let found = unsafe { libc::syscall(libc::SYS_tgkill, process, thread, 0) };
    found == 0 || std::io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}

/// `None` for a thread outside our namespace.
pub fn process_of(thread: u32) -> Option<u32> {
    if is_thread_of(thread, thread) {
        return Some(thread);
    }
    let status = std::fs::read(format!("/proc/{thread}/status")).ok()?;
    let process = String::from_utf8_lossy(&status).lines().find_map(|it| it.strip_prefix("Tgid:")?.trim().parse().ok());
    process.filter(|&process| is_thread_of(process, thread))
}
