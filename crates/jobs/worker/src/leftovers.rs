//! What tasks leave in the places that a machine's accounts share, where it would take up memory for good.
//!
//! Things are told apart by their owners alone, so an index that a site has put in `/dev/shm` stays.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io, ptr};

use rustix::fs::{AtFlags, CWD, StatxFlags};

use crate::trees;

/// Anyone may make a name in these, and only its owner may then move it.
const FOLDERS: [&str; 4] = ["/tmp", "/dev/shm", "/dev/mqueue", "/run/lock"];

enum Leftover {
    Name(PathBuf),
    /// These three are System V's.
    Segment(i32),
    Semaphores(i32),
    Queue(i32),
}

pub(super) fn owners() -> BTreeSet<u32> {
    all().map(|(owner, _)| owner).collect()
}

pub(super) fn remove(account: u32, spared: &[&str]) {
    let is_spared = |it: &Leftover| matches!(it, Leftover::Name(path) if spared.iter().any(|it| path.starts_with(it)));
    for (_, leftover) in all().filter(|(owner, it)| *owner == account && !is_spared(it)) {
        if let Err(error) = leftover.remove(account) {
            tracing::warn!(account, %error, "cannot remove something that a task has left");
        }
    }
}

fn all() -> impl Iterator<Item = (u32, Leftover)> {
    let objects =
        [system_v("shm", Leftover::Segment), system_v("sem", Leftover::Semaphores), system_v("msg", Leftover::Queue)];
    FOLDERS.into_iter().flat_map(names_in).chain(objects.into_iter().flatten())
}

fn names_in(folder: &str) -> impl Iterator<Item = (u32, Leftover)> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| {
        // A filesystem that is mounted there is not asked, since it may never answer.
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
        let owner = rustix::fs::statx(CWD, entry.path(), flags, StatxFlags::UID).ok()?.stx_uid;
        Some((owner, Leftover::Name(entry.path())))
    })
}

/// Each with its creator, since the owner of one can be set to anybody.
fn system_v(kind: &str, leftover: fn(i32) -> Leftover) -> Vec<(u32, Leftover)> {
    let table = fs::read_to_string(format!("/proc/sysvipc/{kind}")).unwrap_or_default();
    let mut rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let creator_at = rows.next().and_then(|heads| heads.iter().position(|&head| head == "cuid"));
    rows.filter_map(|row| Some((row.get(creator_at?)?.parse().ok()?, leftover(row.get(1)?.parse().ok()?)))).collect()
}

impl Leftover {
    fn remove(self, account: u32) -> io::Result<()> {
        let returned = match self {
            Self::Name(path) if path.symlink_metadata()?.is_dir() => return trees::remove_as(&path, Some(account)),
            Self::Name(path) => return fs::remove_file(path),
            // SAFETY: for this command, none of the three touches memory.
            Self::Segment(id) => unsafe { libc::shmctl(id, libc::IPC_RMID, ptr::null_mut()) },
            // SAFETY: as above.
            Self::Semaphores(id) => unsafe { libc::semctl(id, 0, libc::IPC_RMID) },
            // SAFETY: as above.
            Self::Queue(id) => unsafe { libc::msgctl(id, libc::IPC_RMID, ptr::null_mut()) },
        };
        if returned == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}
