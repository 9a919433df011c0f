//! Which submitter has which user id on this machine, and which of them are in use.
//!
//! An id is the machine's, and so is what a task leaves behind. So all workers share one table, outside their scratch
//! folders, and a submitter keeps an id for as long as any other is left. The table is a folder with a file for each id
//! that is taken, which holds the id of the submitter's cluster and then the name.
//!
//! Each cluster has a file too, which describes its workers, and on which each of them keeps a shared lock.
//! Once a range is used up, an id passes on from a cluster that has no worker, if nothing of its owner is left.
//!
//! A worker keeps a shared lock on an account's file for as long as it has a job or a process of that account. Whoever
//! lets go last gets the lock alone, and removes the account's `leftovers`.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use pactfs_host::Host;
use pactfs_types::wire;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{Uid, getpriority_user};
use serde::{Deserialize, Serialize};

use super::{WorkerConfig, leftovers};

pub(super) const TABLE: &str = "/var/lib/pactfs-accounts";

pub(super) struct Accounts {
    host: Host,
    ids: Range<u32>,
    cluster: String,
    known: Mutex<BTreeMap<String, u32>>,
    /// Its lock keeps the cluster's ids from passing on.
    _presence: File,
}

/// What a cluster's file holds.
#[derive(Default, Serialize, Deserialize)]
struct Workers {
    /// Of those that are running.
    hide_processes: bool,
    /// Of all that ever ran.
    folders_of_jobs: BTreeSet<OsString>,
}

/// Shows all the machine's workers that an account is in use.
pub(super) struct Tenancy {
    host: Host,
    pub id: u32,
    entry: File,
}

impl Accounts {
    pub fn open(host: &Host, ids: Range<u32>, config: &WorkerConfig, jobs: &Path) -> io::Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(TABLE);
        made.and_then(|()| File::open(Path::new(TABLE).join(".."))?.sync_all())
            .map_err(|why| io::Error::other(format!("cannot keep the table of task accounts in {TABLE}: {why}")))?;
        let cluster = format!("{:16.16}", config.cluster);
        let _presence = with_table_locked(|| announce(&cluster, jobs, config.hides_processes))?;
        _presence.sync_all()?;
        // A worker that is killed removes nothing.
        tidy_unused(host, ids.clone());
        Ok(Self { host: host.clone(), ids, cluster, known: Mutex::default(), _presence })
    }

    /// It blocks.
    pub fn enter(&self, user: &str) -> io::Result<Tenancy> {
        let id = self.id_of(user)?;
        let entry = File::open(entry_path(id))?;
        entry.lock_shared()?;
        Ok(Tenancy { host: self.host.clone(), id, entry })
    }

    fn id_of(&self, user: &str) -> io::Result<u32> {
        let mut known = self.known.lock();
        if !known.contains_key(user) {
            let id = with_table_locked(|| self.take(user))?;
            // Only now, since all the machine's workers wait for that lock. A crash before this loses an account that
            // nobody has used yet.
            File::open(entry_path(id))?.sync_all()?;
            File::open(TABLE)?.sync_all()?;
            known.insert(user.to_owned(), id);
        }
        Ok(known[user])
    }

    /// The user's own, or else a new one, or else the oldest that can pass on. A namesake in another cluster is somebody else.
    fn take(&self, user: &str) -> io::Result<u32> {
        let ours = format!("{} {user}\n", self.cluster);
        let entries = fs::read_dir(TABLE)?.map(|entry| Ok(entry?.file_name().to_str().and_then(|it| it.parse().ok())));
        let taken: Vec<Option<u32>> = entries.collect::<io::Result<_>>()?;
        let is_ours =
            |id: &u32| self.ids.contains(id) && fs::read(entry_path(*id)).is_ok_and(|it| it == ours.as_bytes());
        if let Some(id) = taken.into_iter().flatten().filter(is_ours).min() {
            return Ok(id);
        }
        for id in self.ids.clone() {
            let mut entry = File::options().append(true).create(true).open(entry_path(id))?;
            if entry.metadata()?.len() == 0 {
                return entry.write_all(ours.as_bytes()).map(|()| id);
            }
        }
        let mut oldest_first = Vec::from_iter(self.ids.clone());
        oldest_first.sort_by_cached_key(|&id| fs::metadata(entry_path(id)).and_then(|it| it.modified()).ok());
        for id in oldest_first {
            if take_over(id, &ours)? {
                return Ok(id);
            }
        }
        Err(io::Error::other(format!("out of task accounts, as {TABLE} shows; give this worker more")))
    }
}

/// Enters a worker in its cluster's file, and returns that with a shared lock. The table must be locked.
fn announce(cluster: &str, jobs: &Path, hides_processes: bool) -> io::Result<File> {
    let (file, mut workers) = open_cluster(cluster)?;
    let is_first = file.try_lock().is_ok();
    file.unlock()?;
    if !is_first && workers.hide_processes != hides_processes {
        // One that hides them takes no turns, and the other's tasks would see its commands.
        return Err(io::Error::other(
            "of this worker and one that is running on this machine, only one may mount; give that right to both or neither",
        ));
    }
    workers.hide_processes = hides_processes;
    workers.folders_of_jobs.insert(jobs.into());
    file.write_all_at(&wire::encode(&workers), 0)?;
    file.lock_shared().map(|()| file)
}

/// Rewrites an account's entry, unless its new owner could meet anything of the old one's. The table must be locked.
fn take_over(id: u32, ours: &str) -> io::Result<bool> {
    let entry = File::options().read(true).write(true).open(entry_path(id))?;
    let (cluster, workers) = open_cluster(&format!("{:16.16}", io::read_to_string(&entry)?))?;
    let has_no_worker = cluster.try_lock().is_ok();
    cluster.unlock()?;
    // The kernel looks at all processes at once, so that none escapes by forking.
    let has_no_process = || getpriority_user(Uid::from_raw(id)) == Err(Errno::SRCH);
    let is_free = has_no_worker && has_no_process() && leftovers::erase(id, &workers.folders_of_jobs);
    if is_free {
        entry.write_all_at(ours.as_bytes(), 0)?;
        entry.set_len(ours.len() as u64)?;
    }
    Ok(is_free)
}

fn open_cluster(cluster: &str) -> io::Result<(File, Workers)> {
    let path = format!("{TABLE}/cluster-{cluster}");
    let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
    Ok((file, wire::decode(&fs::read(path)?).unwrap_or_default()))
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        // Closing it would not do, since a warden that is just being started has it open too.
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
                leftovers::remove(id);
                _ = entry.unlock();
            }
        }
    }));
}
