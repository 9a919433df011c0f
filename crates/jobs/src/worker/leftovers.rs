//! What tasks leave in the places that a machine's accounts share, where it would take up memory for good.
//!
//! Things are told apart by their owners alone, so an index that a site has put in `/dev/shm` stays.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io, ptr};

use super::trees;

/// Anyone may make a name in these, and only its owner may then move it.
const FOLDERS: [&str; 4] = ["/dev/shm", "/dev/mqueue", "/run/lock", "/tmp"];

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

/// The account must have no process.
pub(super) fn remove(account: u32) {
    for (_, leftover) in all().filter(|(owner, _)| *owner == account) {
        if let Err(error) = leftover.remove() {
            tracing::warn!(account, %error, "cannot remove something that a task has left");
        }
    }
}

fn all() -> impl Iterator<Item = (u32, Leftover)> {
    let entries = FOLDERS.iter().flat_map(fs::read_dir).flatten().flatten();
    let names = entries.filter_map(|entry| Some((entry.metadata().ok()?.uid(), Leftover::Name(entry.path()))));
    let objects =
        [system_v("shm", Leftover::Segment), system_v("sem", Leftover::Semaphores), system_v("msg", Leftover::Queue)];
    names.chain(objects.into_iter().flatten())
}

/// Each with its creator, since the owner of one can be set to anybody.
fn system_v(kind: &str, leftover: fn(i32) -> Leftover) -> Vec<(u32, Leftover)> {
    let table = fs::read_to_string(format!("/proc/sysvipc/{kind}")).unwrap_or_default();
    let mut rows = table.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    let creator_at = rows.next().and_then(|heads| heads.iter().position(|&head| head == "cuid"));
    rows.filter_map(|row| Some((row.get(creator_at?)?.parse().ok()?, leftover(row.get(1)?.parse().ok()?)))).collect()
}

impl Leftover {
    fn remove(self) -> io::Result<()> {
        let returned = match self {
            Self::Name(path) if path.symlink_metadata()?.is_dir() => return trees::remove(&path),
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
