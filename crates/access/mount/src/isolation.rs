//! Mounts that only this process and its descendants can see.
//!
//! The kernel removes those when the last such process has gone, however it went. No helper can promise that under a
//! worker, whose wardens kill helpers too.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{fs, io};

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{Gid, Uid};

/// Makes this process's later mounts its own, if the system allows that; otherwise they are like any other.
/// Returns whether it does.
///
/// # Safety
///
/// The process must have no other thread.
pub unsafe fn isolate_mounts() -> bool {
    if own_mounts().is_ok() {
        return true;
    }
    // Some systems let anyone make a user namespace but do nothing in it, and there is no way back. So a child goes first.
    let mut scout = Command::new("sh");
    // SAFETY: with no other thread, no lock can be held at the fork, and the child may do anything.
    unsafe { scout.args(["-c", ":"]).pre_exec(own_users_and_mounts) };
    scout.status().is_ok() && own_users_and_mounts().is_ok()
}

/// Shows a mount at a second place. That takes mounts of our own.
pub fn bind_mount(mounted: &Path, folder: &Path) -> io::Result<()> {
    Ok(mount(Some(mounted), folder, None::<&str>, MsFlags::MS_BIND, None::<&str>)?)
}

fn own_mounts() -> io::Result<()> {
    unshare(CloneFlags::CLONE_NEWNS)?;
    // What the machine mounts later still reaches us, but not the other way round.
    Ok(mount(None::<&str>, "/", None::<&str>, MsFlags::MS_REC | MsFlags::MS_SLAVE, None::<&str>)?)
}

/// In a user namespace of its own an ordinary user may mount. A command that it starts has no more rights than before.
fn own_users_and_mounts() -> io::Result<()> {
    let (uid, gid) = (Uid::effective(), Gid::effective());
    unshare(CloneFlags::CLONE_NEWUSER)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{uid} {uid} 1"))?;
    fs::write("/proc/self/gid_map", format!("{gid} {gid} 1"))?;
    own_mounts()
}
