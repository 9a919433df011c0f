//! Finding a folder or file by its number, for whoever uses one that has been moved.
//!
//! Numbers can be guessed, so having one gives no right. The user must be allowed to search every folder on the way, and to
//! list each in which the name is not known already. Every failure reads the same.

use pactfs_types::op::{Fields, PAGE_MAX};
use pactfs_types::{Error, FsPath, InodeId, Result};

use crate::rows::{DirEntry, Inode};
use crate::transaction::Transaction;
use crate::transaction::resolve::{NAMES_FOLLOWED_MAX, READ, SEARCH};

/// Each can take as long as listing every folder above it.
const HOMES_TRIED_MAX: usize = 16;

impl Transaction {
    pub(super) fn find(&mut self, id: InodeId, seen_at: &FsPath) -> Result<FsPath> {
        // At a named snapshot nothing moves, and more than its own rows say what may be seen.
        if self.rechecks_rights {
            return Err(lost(seen_at));
        }
        if id == InodeId::ROOT {
            return Ok(FsPath::root());
        }
        let parent = self.read::<Inode>(Inode::key(id)).and_then(|inode| inode.parent);
        if parent.is_none() {
            // A file that is not found would be, if it gained a name.
            self.read_activity(id, Fields::Posix);
        }
        let homes = Vec::from_iter(self.view().homes(id).map(|(folder, _)| folder).take(HOMES_TRIED_MAX).chain(parent));
        homes.into_iter().find_map(|home| self.find_in(home, id, seen_at).ok()).ok_or_else(|| lost(seen_at))
    }

    fn find_in(&mut self, home: InodeId, mut child: InodeId, seen_at: &FsPath) -> Result<FsPath> {
        let (lost, mut way, mut above) = (|| lost(seen_at), Vec::new(), Some(home));
        while let Some(parent) = above {
            self.spend(2)?;
            let folder = self.read::<Inode>(Inode::key(parent)).ok_or_else(lost)?;
            if !self.may(&folder, SEARCH) || way.len() >= NAMES_FOLLOWED_MAX {
                return Err(lost());
            }
            way.push((parent, self.may(&folder, READ), child));
            (child, above) = (parent, folder.parent);
        }
        let (old_names, mut path) = (Vec::from_iter(seen_at.names()), FsPath::root());
        for (depth, &(parent, may_list, child)) in way.iter().rev().enumerate() {
            // One move leaves the names above it as far from the root as they were, and those below as far from the end.
            let places = [Some(depth), (old_names.len() + depth).checked_sub(way.len())];
            let mut likely = places.into_iter().filter_map(|place| old_names.get(place?));
            let name = match likely.find(|name| self.leads_to(parent, name, child)) {
                Some(name) => name.to_string(),
                None if may_list => self.name_in(parent, child)?.ok_or_else(lost)?,
                None => return Err(lost()),
            };
            path = path.join(&name).map_err(|_| lost())?;
        }
        Ok(path)
    }

    fn leads_to(&mut self, folder: InodeId, name: &str, child: InodeId) -> bool {
        self.read::<DirEntry>(DirEntry::key(folder, name)).is_some_and(|entry| entry.inode == child)
    }

    /// It takes as long as a listing.
    fn name_in(&mut self, folder: InodeId, child: InodeId) -> Result<Option<String>> {
        let mut after = None;
        loop {
            let mut page = self.entries(folder, after.as_deref(), PAGE_MAX as usize);
            self.spend(page.len())?;
            if let Some((name, _)) = page.iter().find(|(_, entry)| entry.inode == child) {
                return Ok(Some(name.clone()));
            }
            let Some((last, _)) = page.pop() else { return Ok(None) };
            after = Some(last);
        }
    }
}

fn lost(seen_at: &FsPath) -> Error {
    Error::not_found(format!("what was at {seen_at} has gone, or is out of sight"))
}
