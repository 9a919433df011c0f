//! The permission check for removing a tree, which needs the right to remove each name in it.
//!
//! The check reads the [summaries](crate::sequencer::removers) and, where those do not settle it, listings and permissions. All of
//! that is validated at commit, so a folder that is closed or moved in meanwhile makes the removal conflict.

use pactfs_types::op::Kind;
use pactfs_types::{Error, FsPath, InodeId, Result};

use super::Transaction;
use super::resolve::{READ, SEARCH, STICKY, WRITE};
use crate::rows::Inode;
use crate::sequencer::removers::Removers;

const PAGE_ENTRIES: usize = 1024;

impl Transaction {
    pub(super) fn require_emptying(&mut self, top: InodeId, path: &FsPath) -> Result<()> {
        if self.user.superuser {
            return Ok(());
        }
        // Renames can nest folders without limit, so this must not recurse.
        let mut folders = vec![(top, path.clone())];
        while let Some((folder, path)) = folders.pop() {
            let inode = self.read_inode(folder)?;
            if !self.is_surely_removable(folder, &inode) {
                self.require_each_name(folder, &inode, &path, &mut folders)?;
            }
        }
        Ok(())
    }

    pub(super) fn is_surely_removable(&mut self, folder: InodeId, inode: &Inode) -> bool {
        // Summaries take in this transaction's own changes only at its commit.
        !self.writes.regraded.contains_key(&folder)
            && Removers::of_tree(inode, self.read(Removers::key(folder)).as_ref()).include(&self.user)
    }

    /// Checks that each name in one folder may be removed, and adds its subfolders to those still to be checked.
    fn require_each_name(
        &mut self,
        folder: InodeId,
        inode: &Inode,
        path: &FsPath,
        folders: &mut Vec<(InodeId, FsPath)>,
    ) -> Result<()> {
        let mut after = None;
        loop {
            let mut page = self.entries(folder, Option::as_deref(&after), PAGE_ENTRIES);
            if !page.is_empty() {
                self.require(inode, READ | WRITE | SEARCH, path)?;
            }
            self.spend(page.len() + 1)?;
            self.check_size()?;
            for (name, entry) in &page {
                // Only messages use it, and a path that is too long is told as far as it fits.
                let below = || path.join(name).unwrap_or_else(|_| path.clone());
                if inode.mode & STICKY != 0 && !self.owns(inode) {
                    self.require_owner_in_sticky(entry.inode, &below())?;
                }
                folders.extend((entry.kind == Kind::Dir).then(|| (entry.inode, below())));
            }
            if page.len() < PAGE_ENTRIES {
                return Ok(());
            }
            after = page.pop().map(|(last, _)| last);
        }
    }

    pub(super) fn require_owner_in_sticky(&mut self, id: InodeId, path: &FsPath) -> Result<()> {
        let inode = self.read_inode(id)?;
        if self.owns(&inode) {
            return Ok(());
        }
        Err(Error::denied(format!("{path} is in a sticky folder, so only {} may move or remove it", inode.owner)))
    }

    /// Notes that the summaries of `folder` and of those above it may have to narrow.
    pub(super) fn regrade(&mut self, folder: InodeId, before: Option<Removers>, ancestors: &[InodeId]) {
        self.writes.regrade(folder, before);
        ancestors.iter().for_each(|&ancestor| self.writes.regrade(ancestor, None));
    }
}
