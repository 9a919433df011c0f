//! The operations that let a tree pass for S3's flat map of keys, in which no two keys share anything.
//!
//! A gateway could look first and then act, but the tree may change while a body is on its way. These decide at the commit.

use std::iter;

use bytes::Bytes;
use pactfs_types::acl::AclChange;
use pactfs_types::objects::{HEADERS_XATTR, IMPLIED_FOLDER};
use pactfs_types::op::{AttributeChange, Detachment, Fields, Kind, Xattrs};
use pactfs_types::{ErrorKind, Format, FsPath, InodeId, Result};

use super::Transaction;
use super::census::Census;
use super::resolve::{Resolution, Resolved, WRITE};
use crate::rows::{DirEntry, Inode, moved_key, note_key, xattrs_key};

const OF_ALL_BUT_THE_OWNER: u16 = 0o077;

impl Transaction {
    /// For [`Op::ImplyFolders`](pactfs_types::op::Op::ImplyFolders).
    pub(super) fn imply_folders(&mut self, path: &FsPath) -> Result<()> {
        let made_before = self.inodes_made;
        self.mkdir(path, true, None)?;
        let made = (self.inodes_made - made_before) as usize;
        let mut folders = iter::successors(Some(path.clone()), FsPath::parent).take(made);
        folders.try_for_each(|folder| self.write_note(&folder, &Bytes::from_static(IMPLIED_FOLDER)))
    }

    /// Call this for a folder that is given something which no stat shows, so that it outlasts its last key.
    pub(super) fn keep_if_implied(&mut self, folder: InodeId) {
        if self.read_bytes(note_key(folder)).is_some_and(|note| *note == *IMPLIED_FOLDER) {
            self.delete(note_key(folder));
        }
    }

    /// For [`Op::Detach`](pactfs_types::op::Op::Detach).
    pub(super) fn detach(&mut self, path: &FsPath, how: Detachment) -> Result<()> {
        let place = self.resolve(path, Resolution::ToName)?;
        let Some(entry) = place.entry.filter(|it| matches!(it.kind, Kind::File | Kind::Symlink)) else { return Ok(()) };
        // To renew a file that has only this name does no more than to truncate it, and takes no more right.
        let name = match place.name.as_deref() {
            _ if entry.kind == Kind::Symlink || self.has_other_names(entry.inode)? => self.require_rename(&place)?,
            Some(name) if how == Detachment::Anew => name,
            _ => return Ok(()),
        };
        let successor = match self.open_file(path, WRITE) {
            Ok((file, shared)) => {
                let into = (place.folder_id(), &place.folder);
                let (own, made) = if how == Detachment::WithBytes {
                    let original = self.read_original(DirEntry { inode: file, kind: Kind::File }, path)?;
                    self.make_copy(&original, into, &place.folder, path)?
                } else {
                    self.make(into, Kind::File, Default::default(), (shared.copies, shared.coding), None)?
                };
                let mut xattrs: Xattrs = self.read(xattrs_key(file)).unwrap_or_default();
                xattrs.remove(HEADERS_XATTR);
                if how != Detachment::WithBytes && !xattrs.is_empty() {
                    self.put(xattrs_key(own.inode), &xattrs);
                }
                let mode = shared.mode_without_set_id() & !self.barred_on_the_way(&place, &shared)?;
                self.put_inode(own.inode, &Inode { mode, created_ns: made.created_ns, born_in: None, ..shared });
                Some(own)
            }
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => None,
            Err(error) => return Err(error),
        };
        self.note_removed(entry, &place);
        self.release(entry, &place)?;
        self.set_name(place.folder_id(), name, successor);
        Ok(())
    }

    /// The digits of a file's mode that stand for somebody whom the folders between the link at `place` and that file may keep out.
    fn barred_on_the_way(&mut self, place: &Resolved<'_>, file: &Inode) -> Result<u16> {
        let end = self.resolve(place.path, Resolution::ThroughLinks)?;
        let passed = end.ways_to_links.iter().filter(|it| it.kind == Kind::Dir).map(|it| it.inode);
        let mut searchers = 0o011;
        for folder in passed.chain(end.ancestors.iter().copied()).filter(|it| !place.ancestors.contains(it)) {
            searchers &= self.read_folder(folder)?.permissions().mode_of_copy(Some(&file.group), &file.acls);
        }
        Ok(match searchers {
            0o011 => 0,
            0o010 => 0o007,
            _ => OF_ALL_BUT_THE_OWNER,
        })
    }

    fn has_other_names(&mut self, file: InodeId) -> Result<bool> {
        let gains_one = self.writes.touches.get(&file).is_some_and(|touch| touch.links > 0);
        let may_have = self.read_activity(file, Fields::Posix).links > 1 || gains_one;
        Ok(may_have && self.count_links(file, &mut Census::default())? > 1)
    }

    /// For [`Op::Imitate`](pactfs_types::op::Op::Imitate).
    pub(super) fn imitate(&mut self, from: &FsPath, to: &FsPath, with_bytes: bool) -> Result<()> {
        let original = self.resolve(from, Resolution::ThroughLinks)?.found()?.inode;
        let (original, place) = (self.read_inode(original)?, self.resolve(to, Resolution::ToName)?);
        let owners = match () {
            () if with_bytes => place.check_vacant().and_then(|()| self.clone_to(from, to, false)).map(|()| 0)?,
            () if place.entry.is_some() => return Ok(()),
            () if original.kind == Kind::Dir => self.make_at(&place, Kind::Dir, None, None).map(|_| 0o700)?,
            () => self.make_at(&place, Kind::File, None, None).map(|_| 0o600)?,
        };
        let copy = self.resolve(to, Resolution::ToName)?.found()?.inode;
        let made = self.read_inode(copy)?;
        let (mut mode, mut acls) = place.folder.acls.of_copy(original.kind, original.mode & 0o777, &original.acls);
        let mut group = made.group;
        let excess = mode & OF_ALL_BUT_THE_OWNER & !original.permissions().mode_of_copy(Some(&group), &acls);
        if excess != 0 && self.user.is_in(&original.group) {
            (mode, acls, group) = (original.mode & 0o777, original.acls, original.group);
        } else if excess != 0 {
            // Under an empty mask an ACL keeps nobody out, so everybody's digit must do that.
            mode &= !excess & (original.plain_mode() | !0o7);
        }
        let (mode, acl) = (Some(made.mode & !0o777 | mode | owners), Some(Box::new(AclChange::Both(acls))));
        self.set_attributes(to, &AttributeChange { mode, group: Some(group), acl, ..AttributeChange::default() })
    }

    /// Call this for a folder that is renamed. What is below it arrives at new paths, and its own times do not show that.
    pub(super) fn note_moved(&mut self, folder: InodeId) {
        if !self.made(folder) && self.view().had_format(Format(9), self.snapshot()) {
            self.put(moved_key(folder), &self.now_ns.clone());
        }
    }

    /// For [`Op::Arrival`](pactfs_types::op::Op::Arrival).
    pub(super) fn arrival_ns(&mut self, path: &FsPath) -> Result<i64> {
        let place = self.resolve(path, Resolution::ThroughLinks)?;
        let end = place.found()?;
        let others = place.ways_to_links.iter().copied().chain([end]);
        let (mut folders, mut latest_ns) = (place.ancestors.to_vec(), 0);
        for DirEntry { inode, kind } in others {
            if kind == Kind::Dir {
                folders.push(inode);
            } else {
                let created_ns = self.read_inode(inode)?.created_ns;
                latest_ns = latest_ns.max(self.ctime_ns(inode, created_ns, &self.activity(inode)));
            }
        }
        self.spend(folders.len())?;
        let moves = folders.into_iter().filter_map(|folder| self.view().get::<i64>(&moved_key(folder)));
        Ok(moves.fold(latest_ns, i64::max))
    }
}
