//! Keeping what a task removes. Its only other copy may be in its job's output, which goes if the job fails.
//!
//! Nothing can tell a move from a removal, since programs move by copying and removing. So every file and tree that the task
//! has taken a name from gets another, below [`REMOVED_FOLDER`], in the same commit. Whether it had a further name does not
//! matter: that may be in the output, or be removed by another task at the same moment.
//!
//! To named snapshots, and to counts of links, it has been removed all the same. So a name that is taken there is no new
//! loss: what had it keeps its [tombstone](crate::rows::tombstones), or shares that of the tree which it was removed with.

use pactfs_types::op::{JOBS_FOLDER, Kind, REMOVED_FOLDER};
use pactfs_types::{Error, FsPath, InodeId, PATH_BYTES_MAX, Result};

use super::writes::Removed;
use super::{FIRST_INODE_INDEX, Transaction};
use crate::rows::tombstones::Turn;
use crate::rows::{DirEntry, Inode};
use crate::transaction::resolve::{Resolution, Resolved};

const CLOSED: Option<u16> = Some(0o700);

impl Transaction {
    /// Call this for a name that is removed or replaced, unless it is an empty folder's.
    pub(super) fn note_removed(&mut self, entry: DirEntry, place: &Resolved<'_>) {
        if entry.kind != Kind::Dir && self.made(entry.inode) {
            return;
        }
        if !self.is_in_system(JOBS_FOLDER, place) {
            let detour = self.trace.detour(place.path).map(str::to_owned);
            self.writes.note_removed(Removed { entry, path: place.path.clone(), detour });
        }
    }

    pub(super) fn keep_removed(&mut self, folder: &FsPath) -> Result<()> {
        for index in 0..self.writes.removed.len() {
            let Removed { entry, path, detour } = self.writes.removed[index].clone();
            self.spend(1)?;
            if !self.writes.touch(entry).is_kept && !self.is_all_new(entry)? {
                let made_before = self.inodes_made;
                let kept_as = self.make_room(folder, &path, index)?;
                for nth in made_before..self.inodes_made {
                    let inode = InodeId { txn: self.id, index: FIRST_INODE_INDEX + nth };
                    self.writes.touch(DirEntry { inode, kind: Kind::Dir }).only_keeps = true;
                }
                self.keep(entry, &kept_as)?;
                self.trace.note_kept(detour.as_deref().unwrap_or(path.as_str()), &kept_as);
            }
        }
        Ok(())
    }

    /// Whether this transaction made `top`, and all that it holds.
    pub(super) fn is_all_new(&mut self, top: DirEntry) -> Result<bool> {
        let mut unseen = vec![top];
        while let Some(entry) = unseen.pop() {
            self.spend(1)?;
            if !self.made(entry.inode) {
                return Ok(false);
            }
            if entry.kind == Kind::Dir {
                unseen.extend(self.children(entry.inode)?);
            }
        }
        Ok(true)
    }

    /// A free path below `folder` that is as like `path` as can be. It makes the folders on the way.
    fn make_room(&mut self, folder: &FsPath, path: &FsPath, number: usize) -> Result<FsPath> {
        self.mkdir(folder, true, CLOSED)?;
        let (mut at, mut names) = (folder.clone(), path.names());
        let last = names.next_back().unwrap_or_default();
        for name in names {
            if at.as_str().len() > PATH_BYTES_MAX / 2 {
                break;
            }
            at = self.free_path(&at, name, 1, |txn, entry| entry.kind == Kind::Dir && txn.made(entry.inode))?;
            self.mkdir(&at, true, CLOSED)?;
        }
        self.free_path(&at, last, number, |_, _| false)
    }

    /// `name` in `folder`, or if that is taken by what will not do, `name~N` for some N from `number` on.
    fn free_path(
        &mut self,
        folder: &FsPath,
        name: &str,
        mut number: usize,
        will_do: impl Fn(&Self, DirEntry) -> bool,
    ) -> Result<FsPath> {
        let mut path = folder.join(name)?;
        while self.resolve(&path, Resolution::ToName)?.entry.is_some_and(|entry| !will_do(self, entry)) {
            path = folder.join(&format!("{name:.50}~{number}"))?;
            number += 1;
        }
        Ok(path)
    }

    /// The user was allowed to remove it, and so could have moved it to any folder of their own.
    fn keep(&mut self, entry: DirEntry, path: &FsPath) -> Result<()> {
        let place = self.resolve(path, Resolution::ToName)?;
        if !self.is_in_system(REMOVED_FOLDER, &place) {
            return Err(Error::invalid(format!("{path} is no place for what a task has removed")));
        }
        let name = self.require_rename(&place)?;
        if entry.kind == Kind::Dir {
            let inode = self.read_inode(entry.inode)?;
            self.put_inode(entry.inode, &Inode { parent: Some(place.folder_id()), ..inode });
            self.regrade(entry.inode, None, &place.ancestors);
        }
        let touch = self.writes.touch(entry);
        (touch.links, touch.is_kept) = (touch.links + 1, true);
        self.writes.shift(entry, place.folder_id(), 1);
        self.writes.strands_names = true;
        self.set_name(place.folder_id(), name, Some(entry));
        self.check_size()
    }

    /// Tasks have their user's rights, and so could make neither [`REMOVED_FOLDER`] nor that user's folder in it again.
    pub(super) fn check_not_a_keep(&self, place: &Resolved<'_>) -> Result<()> {
        let is_keep = match (place.entry, place.ancestors.len()) {
            (Some(_), 2) => place.name.as_deref() == Some(REMOVED_FOLDER) && self.is_below_system_folder(place),
            (Some(entry), 3) => entry.kind == Kind::Dir && self.is_in_system(REMOVED_FOLDER, place),
            _ => false,
        };
        if is_keep {
            let path = place.path;
            return Err(Error::denied(format!("jobs need {path}; move or remove each job's folder below it instead")));
        }
        Ok(())
    }

    /// Whether a folder among what is kept has a fate of its own, or may get one at this commit.
    pub(super) fn is_kept_tree(&self, folder: InodeId) -> bool {
        self.view().tombstone(folder).is_some() || self.writes.touches.get(&folder).is_some_and(|touch| touch.is_kept)
    }

    /// For a folder that is moved out again. What is put in it from now on must not pass for having been removed with it.
    pub(super) fn revive(&mut self, top: InodeId) -> Result<()> {
        let mut folders = vec![top];
        while let Some(folder) = folders.pop() {
            if folder == top || self.is_kept_tree(folder) {
                self.writes.turn(DirEntry { inode: folder, kind: Kind::Dir }, Turn::Revived);
            }
            folders.extend(self.children(folder)?.into_iter().filter(|it| it.kind == Kind::Dir).map(|it| it.inode));
        }
        Ok(())
    }

    /// All that a folder holds, unless the step's budget ends first.
    fn children(&mut self, folder: InodeId) -> Result<Vec<DirEntry>> {
        let entries = self.entries(folder, None, self.work_left.unwrap_or(0).saturating_add(1));
        self.spend(entries.len() + 1)?;
        Ok(entries.into_iter().map(|(_, entry)| entry).collect())
    }
}
