//! The operations that make, move and remove names. All but a clone change a few rows, whatever lies below the name.

use pactfs_types::op::{IfExists, Kind, Removal};
use pactfs_types::{Error, FsPath, InodeId, NAME_BYTES_MAX, PATH_BYTES_MAX, Result};

use super::attributes::check_mode;
use super::content::Edit;
use super::resolve::{Place, READ, SEARCH, STICKY, WRITE, Walk, is_a_folder, not_a_folder};
use super::{FIRST_INODE_INDEX, Transaction};
use crate::rows::{Entry, Inode, note_key};

const CLONE_PAGE_ENTRIES: usize = 1024;

impl Transaction {
    pub(super) fn mkdir(&mut self, path: &FsPath, parents: bool, mode: Option<u16>) -> Result<()> {
        let place = self.resolve(path, if parents { Walk::MakingFolders } else { Walk::ToName })?;
        match place.entry {
            Some(Entry { kind: Kind::Dir, .. }) if parents => Ok(()),
            _ if parents => self.make_parent(&place, mode).map(drop),
            _ => self.make_at(&place, Kind::Dir, mode, None).map(drop),
        }
    }

    /// Makes a folder for `mkdir -p`.
    pub(super) fn make_parent(&mut self, place: &Place<'_>, mode: Option<u16>) -> Result<InodeId> {
        let folder = self.make_at(place, Kind::Dir, mode, None)?;
        // One that keeps its own maker out gives answers that a rival's might not.
        let is_open = mode.is_none_or(|mode| mode & 0o700 == 0o700);
        if let Some(name) = place.name.as_deref().filter(|_| place.is_first_look && is_open) {
            self.parents.made(folder, Entry::key(place.folder_id(), name));
        }
        Ok(folder)
    }

    pub(super) fn create(&mut self, path: &FsPath, if_exists: IfExists, mode: Option<u16>) -> Result<()> {
        let place =
            self.resolve(path, if if_exists == IfExists::Refuse { Walk::ToName } else { Walk::ThroughLinks })?;
        match (place.entry, if_exists) {
            (None, _) | (_, IfExists::Refuse) => self.make_at(&place, Kind::File, mode, None).map(drop),
            (Some(Entry { kind: Kind::Dir, .. }), _) => Err(is_a_folder(path)),
            (Some(_), IfExists::Keep) => Ok(()),
            (Some(Entry { inode: file, .. }), IfExists::Truncate) => {
                let inode = self.read_inode(file)?;
                self.require(&inode, WRITE, path)?;
                self.edit(file, Edit::Truncate(0), path)
            }
        }
    }

    pub(super) fn symlink(&mut self, target: &str, path: &FsPath) -> Result<()> {
        let too_long = target.len() > PATH_BYTES_MAX || target.split('/').any(|name| name.len() > NAME_BYTES_MAX);
        if target.is_empty() || too_long || target.contains('\0') {
            return Err(Error::invalid(format!(
                "the target given for {path} is empty, too long, or holds a zero byte"
            )));
        }
        let place = self.resolve(path, Walk::ToName)?;
        self.make_at(&place, Kind::Symlink, None, Some(target.to_owned())).map(drop)
    }

    pub(super) fn link(&mut self, target: &FsPath, path: &FsPath) -> Result<()> {
        let (file, inode) = self.open(target, Walk::ThroughLinks)?;
        if inode.kind == Kind::Dir {
            return Err(is_a_folder(target));
        }
        // As Linux's protected hard links: otherwise anyone could keep another's file from ever being freed.
        if !self.owns(&inode) {
            self.require(&inode, READ | WRITE, target)?;
        }
        let place = self.resolve(path, Walk::ToName)?;
        place.check_vacant()?;
        let name = self.require_rename(&place)?;
        let entry = Entry { inode: file, kind: inode.kind };
        self.writes.touch(entry).links += 1;
        self.set_name(place.folder_id(), name, Some(entry));
        Ok(())
    }

    pub(super) fn rename(&mut self, from: &FsPath, to: &FsPath, replace: bool) -> Result<()> {
        let source = self.resolve(from, Walk::ToName)?;
        let moved = source.found()?;
        let old_name = self.require_rename(&source)?;
        let target = self.resolve(to, Walk::ToName)?;
        if !replace {
            target.check_vacant()?;
        }
        let new_name = self.require_rename(&target)?;
        if target.ancestors.contains(&moved.inode) {
            return Err(Error::invalid(format!("{from} cannot be moved into itself, as {to}")));
        }
        if let Some(replaced) = target.entry {
            match (moved.kind == Kind::Dir, replaced.kind == Kind::Dir) {
                _ if replaced == moved => return Ok(()),
                (true, true) => self.check_empty(replaced.inode, to)?,
                (true, false) => return Err(not_a_folder(to)),
                (false, true) => return Err(is_a_folder(to)),
                (false, false) => {}
            }
            self.release(replaced);
        }
        self.set_name(source.folder_id(), old_name, None);
        self.set_name(target.folder_id(), new_name, Some(moved));
        Ok(())
    }

    pub(super) fn remove(&mut self, path: &FsPath, what: Removal) -> Result<()> {
        let place = self.resolve(path, Walk::ToName)?;
        let entry = place.found()?;
        let name = self.require_rename(&place)?;
        match (entry.kind, what) {
            (Kind::Dir, Removal::File) => return Err(is_a_folder(path)),
            (Kind::Dir, Removal::Tree) => self.require_emptying(entry.inode, path)?,
            (Kind::Dir, _) => self.check_empty(entry.inode, path)?,
            (_, Removal::EmptyFolder) => return Err(not_a_folder(path)),
            _ => {}
        }
        self.release(entry);
        self.set_name(place.folder_id(), name, None);
        Ok(())
    }

    pub(super) fn expect_last_link(&mut self, path: &FsPath) -> Result<()> {
        let entry = self.resolve(path, Walk::ToName)?.found()?;
        self.writes.touch(entry).expects_no_links = true;
        Ok(())
    }

    /// A tree is removed without being visited, so the permissions of its top folder stand for all of it.
    fn require_emptying(&mut self, folder: InodeId, path: &FsPath) -> Result<()> {
        let inode = self.read_inode(folder)?;
        if self.may(&inode, READ | WRITE | SEARCH) && (inode.mode & STICKY == 0 || self.owns(&inode)) {
            return Ok(());
        }
        self.check_empty(folder, path).map_err(|_| self.denied(&inode, path))
    }

    fn check_empty(&mut self, folder: InodeId, path: &FsPath) -> Result<()> {
        match self.entries(folder, None, 1).is_empty() {
            true => Ok(()),
            false => Err(Error::not_empty(format!("{path} is not empty"))),
        }
    }

    /// The copies belong to the user, keep the modes, notes and copies wanted of the originals, and share no inode.
    pub(super) fn clone_to(&mut self, from: &FsPath, to: &FsPath, recursive: bool) -> Result<()> {
        let original = self.resolve(from, Walk::ToName)?.found()?;
        if original.kind == Kind::Dir && !recursive {
            return Err(is_a_folder(from));
        }
        let target = self.resolve(to, Walk::ToName)?;
        match target.entry {
            Some(Entry { kind: Kind::Dir, .. }) if original.kind == Kind::Dir => target.check_vacant()?,
            Some(Entry { kind: Kind::Dir, .. }) => return Err(is_a_folder(to)),
            _ => {}
        }
        let name = self.require_rename(&target)?;
        if target.ancestors.contains(&original.inode) {
            return Err(Error::invalid(format!("{from} cannot be copied into itself, as {to}")));
        }
        self.reads.about(from.as_str());
        let top = self.clone_inode(original, from)?;
        // Renames can nest folders without limit, so this must not recurse.
        let mut folders = Vec::from_iter((original.kind == Kind::Dir).then_some((original.inode, top.inode, None)));
        while let Some((source, copy, after)) = folders.pop() {
            let page = self.entries(source, Option::as_deref(&after), CLONE_PAGE_ENTRIES);
            if let Some((last, _)) = page.get(CLONE_PAGE_ENTRIES - 1) {
                folders.push((source, copy, Some(last.clone())));
            }
            for (name, child) in page {
                let child_copy = self.clone_inode(child, from)?;
                self.set_name(copy, &name, Some(child_copy));
                if child.kind == Kind::Dir {
                    folders.push((child.inode, child_copy.inode, None));
                }
            }
        }
        // Last, since what is replaced may be among what was copied.
        target.entry.into_iter().for_each(|replaced| self.release(replaced));
        self.set_name(target.folder_id(), name, Some(top));
        Ok(())
    }

    /// Copies all of an inode but a folder's names.
    fn clone_inode(&mut self, original: Entry, from: &FsPath) -> Result<Entry> {
        let inode = self.read_inode(original.inode)?;
        self.require(&inode, if inode.kind == Kind::Dir { READ | SEARCH } else { READ }, from)?;
        let copy = self.make(inode.kind, inode.mode, inode.copies, inode.target)?;
        if let Some(note) = self.read_bytes(note_key(original.inode)) {
            self.writes.put(note_key(copy.inode), Some(note));
        }
        if inode.kind == Kind::File {
            self.clone_bytes(original.inode, copy.inode, from)?;
        }
        self.check_size().map(|()| copy)
    }

    /// Makes something under a name that must be free.
    pub(super) fn make_at(
        &mut self,
        place: &Place<'_>,
        kind: Kind,
        mode: Option<u16>,
        target: Option<String>,
    ) -> Result<InodeId> {
        place.check_vacant()?;
        let name = self.require_rename(place)?;
        let mode = check_mode(mode.unwrap_or(match kind {
            Kind::File => 0o644,
            Kind::Dir => 0o755,
            Kind::Symlink => 0o777,
        }))?;
        let entry = self.make(kind, mode, place.folder.copies, target)?;
        self.set_name(place.folder_id(), name, Some(entry));
        Ok(entry.inode)
    }

    /// A new inode starts with one link, which the caller must give it.
    fn make(&mut self, kind: Kind, mode: u16, copies: u8, target: Option<String>) -> Result<Entry> {
        let index = (self.inodes_made.checked_add(FIRST_INODE_INDEX))
            .ok_or_else(|| Error::invalid(format!("transaction {} has made too many files", self.id)))?;
        self.inodes_made += 1;
        let entry = Entry { inode: InodeId { txn: self.id, index }, kind };
        let (owner, group) = (self.user.name.clone(), self.user.primary_group().to_owned());
        self.put(Inode::key(entry.inode), &Inode { kind, mode, owner, group, copies, target, created_ns: self.now_ns });
        self.writes.touch(entry);
        Ok(entry)
    }

    fn set_name(&mut self, folder: InodeId, name: &str, entry: Option<Entry>) {
        match entry {
            Some(entry) => self.put(Entry::key(folder, name), &entry),
            None => self.delete(Entry::key(folder, name)),
        }
        self.writes.changed(folder, Kind::Dir);
    }

    /// Gives up one link. Only the commit can tell whether it was the last, unless this transaction made the inode.
    fn release(&mut self, entry: Entry) {
        self.writes.touch(entry).links -= 1;
        if self.discarded(entry.inode) {
            self.writes.withdraw(Inode::key(entry.inode));
            self.writes.withdraw(note_key(entry.inode));
        }
    }
}
