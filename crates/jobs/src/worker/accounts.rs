//! Which submitter has which user id on this machine.
//!
//! An id is the machine's, and so is what a task leaves in `/tmp`. So all workers share one table, outside their scratch
//! folders, and a submitter's name keeps its id for good. The table is a folder with a file for each id that is taken,
//! which holds the id of the cluster that used it last and then the name.
//!
//! A worker keeps a shared lock on each file that it uses. That keeps a namesake in another cluster out of the account.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use parking_lot::Mutex;

const TABLE: &str = "/var/lib/pactfs-accounts";

pub(super) struct Accounts {
    ids: Range<u32>,
    cluster: String,
    held: Mutex<BTreeMap<String, (u32, File)>>,
}

impl Accounts {
    pub fn open(ids: Range<u32>, cluster: &str) -> io::Result<Self> {
        let made = DirBuilder::new().recursive(true).mode(0o700).create(TABLE);
        made.and_then(|()| File::open(Path::new(TABLE).join(".."))?.sync_all())
            .map_err(|why| io::Error::other(format!("cannot keep the table of task accounts in {TABLE}: {why}")))?;
        Ok(Self { ids, cluster: format!("{cluster:16.16}"), held: Mutex::default() })
    }

    /// It blocks.
    pub fn of(&self, user: &str) -> io::Result<u32> {
        let mut held = self.held.lock();
        if !held.contains_key(user) {
            let table = File::open(TABLE)?;
            table.lock()?;
            let taken = self.take(user);
            // Closing it would not do, since a warden that is just being started has it open too.
            table.unlock()?;
            // Only now, since all the machine's workers wait for that lock. A crash before this loses an account that
            // nobody has used yet.
            let (id, file) = taken?;
            file.sync_all()?;
            table.sync_all()?;
            held.insert(user.to_owned(), (id, file));
        }
        Ok(held[user].0)
    }

    /// The user's own, or else a namesake's that is not in use, or else a new one.
    fn take(&self, user: &str) -> io::Result<(u32, File)> {
        let ours = format!("{} {user}\n", self.cluster);
        let path = |id: u32| Path::new(TABLE).join(id.to_string());
        let mut entries = self.ids.clone().map_while(|id| Some((id, fs::read(path(id)).ok()?)));
        let own = entries.find(|(_, entry)| entry == ours.as_bytes()).map(|(id, _)| id);
        for id in own.into_iter().chain(self.ids.clone()) {
            let mut file = File::options().read(true).write(true).create(true).truncate(false).open(path(id))?;
            let mut entry = Vec::new();
            file.read_to_end(&mut entry)?;
            let is_namesakes = entry.get(self.cluster.len()..) == ours.as_bytes().get(self.cluster.len()..);
            if entry == ours.as_bytes() || entry.is_empty() || (is_namesakes && file.try_lock().is_ok()) {
                file.write_all_at(ours.as_bytes(), 0)?;
                file.lock_shared()?;
                return Ok((id, file));
            }
        }
        Err(io::Error::other(format!("out of task accounts, as {TABLE} shows; give this worker more")))
    }
}
