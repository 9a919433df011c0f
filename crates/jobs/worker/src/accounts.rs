//! Which submitter has which user id on this machine, and which of them are in use.
//!
//! An id is the machine's, and so is what a task leaves behind. So all workers share one table, outside their scratch
//! folders. The table is a folder with a file for each id that is taken, which holds the id of the submitter's cluster
//! and then the name. A submitter keeps an id for good, since only the operator can know that it owns nothing anywhere.
//!
//! Each cluster has a file too, which says whether its running workers hide processes. Each keeps a shared lock on it.
//!
//! A worker keeps a shared lock on an account's file for as long as it has a job or a process of that account. Whoever
//! lets go last, or comes first, gets the lock alone, and removes the account's `leftovers`.

use std::collections::BTreeMap;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use pactfs_host::Host;
use parking_lot::Mutex;

use crate::config::WorkerConfig;
use crate::leftovers;

pub(super) const TABLE: &str = "/var/lib/pactfs-accounts";
/// The shared folders in which an account may have results. Each has a bit in the mode of the account's file, whose content
/// earlier releases compare.
const WORK_FOLDERS: [(&str, u32); 2] = [("/tmp", 0o1000), ("/dev/shm", 0o2000)];

pub(super) struct Accounts {
    host: Host,
    ids: Range<u32>,
    cluster: String,
    known: Mutex<BTreeMap<String, u32>>,
    _presence: File,
}

/// Shows all the machine's workers that an account is in use.
pub(super) struct Tenancy {
    host: Host,
    pub id: u32,
    entry: File,
}

impl Accounts {
    pub fn open(host: &Host, ids: Range<u32>, config: &WorkerConfig) -> io::Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(TABLE);
        made.and_then(|()| File::open(Path::new(TABLE).join(".."))?.sync_all())
            .map_err(|why| io::Error::other(format!("cannot keep the table of task accounts in {TABLE}: {why}")))?;
        let cluster = format!("{:16.16}", config.cluster);
        let _presence = with_table_locked(|| announce(&cluster, config.hides_processes))?;
        // A worker that is killed removes nothing.
        tidy_unused(host, ids.clone());
        Ok(Self { host: host.clone(), ids, cluster, known: Mutex::default(), _presence })
    }

    /// It blocks.
    pub fn enter(&self, user: &str) -> io::Result<Tenancy> {
        let id = self.id_of(user)?;
        let entry = File::open(entry_path(id))?;
        // The operator may have freed it, after a worker was killed that nobody has tidied after.
        if entry.try_lock().is_ok() {
            leftovers::remove(id, &spared_folders(&entry));
        }
        entry.lock_shared()?;
        Ok(Tenancy { host: self.host.clone(), id, entry })
    }

    fn id_of(&self, user: &str) -> io::Result<u32> {
        let mut known = self.known.lock();
        if !known.get(user).is_some_and(|&id| self.is_of(user, id)) {
            let id = with_table_locked(|| self.take(user))?;
            // Only now, since all the machine's workers wait for that lock. A crash before this loses an account that
            // nobody has used yet.
            File::open(entry_path(id))?.sync_all()?;
            File::open(TABLE)?.sync_all()?;
            known.insert(user.to_owned(), id);
        }
        Ok(known[user])
    }

    fn owner(&self, user: &str) -> String {
        format!("{} {user}\n", self.cluster)
    }

    fn is_of(&self, user: &str, id: u32) -> bool {
        self.ids.contains(&id) && fs::read(entry_path(id)).is_ok_and(|it| it == self.owner(user).as_bytes())
    }

    /// The user's own, or else a new one. A namesake in another cluster is somebody else.
    fn take(&self, user: &str) -> io::Result<u32> {
        let entries = fs::read_dir(TABLE)?.map(|entry| Ok(entry?.file_name().to_str().and_then(|it| it.parse().ok())));
        let taken: Vec<Option<u32>> = entries.collect::<io::Result<_>>()?;
        if let Some(id) = taken.into_iter().flatten().filter(|&id| self.is_of(user, id)).min() {
            return Ok(id);
        }
        for id in self.ids.clone() {
            let mut entry = File::options().append(true).create(true).open(entry_path(id))?;
            if entry.metadata()?.len() == 0 {
                // An operator may have emptied it. Its next user must not inherit what the last one has in `/tmp`.
                entry.set_permissions(fs::Permissions::from_mode(entry.metadata()?.permissions().mode() & 0o777))?;
                return entry.write_all(self.owner(user).as_bytes()).map(|()| id);
            }
        }
        let advice = "give this worker more, or free some as the runbooks say";
        Err(io::Error::other(format!(
            "out of task accounts, as {TABLE} shows, where this cluster is {}; {advice}",
            self.cluster
        )))
    }
}

/// Enters a worker in its cluster's file, and returns that with a shared lock. The table must be locked.
fn announce(cluster: &str, hides_processes: bool) -> io::Result<File> {
    let path = format!("{TABLE}/cluster-{cluster}");
    let file = File::options().write(true).create(true).truncate(false).open(&path)?;
    let kind = [u8::from(hides_processes)];
    let is_first = file.try_lock().is_ok();
    file.unlock()?;
    if !is_first && !fs::read(path)?.starts_with(&kind) {
        // One that hides them takes no turns, and the other's tasks would see its commands.
        return Err(io::Error::other(
            "of this worker and one that is running on this machine, only one may mount; give that right to both or neither",
        ));
    }
    file.write_all_at(&kind, 0)?;
    file.lock_shared().map(|()| file)
}

impl Tenancy {
    /// A script's folder and logs hold its results. If one lies in `/tmp` or `/dev/shm`, the account's files there are never again
    /// taken for leftovers.
    pub fn spare(&self, local: &Path) -> io::Result<()> {
        let Some((_, bit)) = WORK_FOLDERS.iter().find(|(folder, _)| local.starts_with(folder)) else { return Ok(()) };
        with_table_locked(|| {
            self.entry.set_permissions(fs::Permissions::from_mode(self.entry.metadata()?.permissions().mode() | bit))
        })
    }
}

fn spared_folders(entry: &File) -> Vec<&'static str> {
    let mode = entry.metadata().map_or(0, |it| it.permissions().mode());
    WORK_FOLDERS.iter().filter(|(_, bit)| mode & bit != 0).map(|&(folder, _)| folder).collect()
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        // Closing it would not do, since a supervisor that is just being started has it open too.
        _ = self.entry.unlock();
        tidy_unused(&self.host, self.id..self.id + 1);
    }
}

pub(super) fn with_table_locked<T>(work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let table = File::open(TABLE)?;
    table.lock()?;
    let done = work();
    table.unlock().and(done)
}

fn entry_path(id: u32) -> PathBuf {
    Path::new(TABLE).join(id.to_string())
}

/// Removes, in the background, the leftovers of those of these accounts that no worker is using.
fn tidy_unused(host: &Host, ids: Range<u32>) {
    drop(host.blocking(move || {
        for id in leftovers::owners().into_iter().filter(|id| ids.contains(id)) {
            if let Some(entry) = File::open(entry_path(id)).ok().filter(|entry| entry.try_lock().is_ok()) {
                leftovers::remove(id, &spared_folders(&entry));
                _ = entry.unlock();
            }
        }
    }));
}
