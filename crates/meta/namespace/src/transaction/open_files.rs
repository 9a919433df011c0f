//! Files that a mount has open: reaching them by [handle](pactfs_types::open_files), and keeping its writes off any
//! version but the one that it knows.
//!
//! An everyday mount commits by handle, and names the version that it replaces. The mount of a transaction shares that with
//! commands, which are to it what other clients are to an everyday mount: their edits make a new version, and it
//! [guards](Guard) its open files from them.
//!
//! [`Op::Guard`]: pactfs_types::op::Op::Guard

use pactfs_types::op::{Fields, Kind, held_path};
use pactfs_types::open_files::{FileVersion, Guard, Handle, OpenAccess};
use pactfs_types::ticket::Key;
use pactfs_types::{Error, FsPath, InodeId, Result};

use super::Transaction;
use super::content::FileEdit;
use super::resolve::{READ, Resolution, WRITE};
use crate::rows::{DirEntry, InodeActivity};

impl Transaction {
    /// Lets it sign and honour handles.
    pub fn with_handle_key(mut self, key: Key) -> Self {
        self.open_files.key = Some(key);
        self
    }

    /// A file that it makes, whose lease its client is to have from the commit on.
    pub fn file_to_lease(&self) -> Option<InodeId> {
        self.open_files.to_lease.filter(|&file| self.writes.touches.contains_key(&file) && !self.discarded(file))
    }

    /// Whether it commits what was written to a mount's open file. Only then do its client's leases let it pass.
    pub fn is_a_mounts(&self) -> bool {
        self.open_files.is_a_mounts
    }

    pub(super) fn open_handle(&mut self, path: &FsPath, access: OpenAccess, leases: bool) -> Result<FsPath> {
        let key = self.open_files.key.clone().filter(|_| !self.rechecks_rights);
        let key = key.ok_or_else(|| Error::invalid(format!("{path} cannot be opened here")))?;
        let place = self.reach(path, Resolution::ToName)?;
        let DirEntry { inode: file, kind } = place.found()?;
        let rights = (u16::from(access.read) * READ) | (u16::from(access.write) * WRITE);
        if kind != Kind::File || rights == 0 {
            return Err(Error::invalid(format!("{path} is no file, or is opened neither to read nor to write")));
        }
        self.check_not_misled(&place, file, Some(rights))?;
        let inode = self.read_inode(file)?;
        // Whoever has just made a file may use it, whatever its mode.
        if !(self.owns(&inode) && (self.expected == Some(file) || self.made(file))) {
            self.require(&inode, rights, path)?;
        }
        if leases && self.made(file) {
            self.open_files.to_lease = Some(file);
        }
        Ok(Handle { inode: file, access }.sign(&key, &self.user.name, self.trace.resolved(path)))
    }

    fn verify<'p>(&self, path: &'p FsPath) -> Option<(Handle, &'p str)> {
        let key = self.open_files.key.as_ref().filter(|_| !self.rechecks_rights)?;
        Handle::verify(path, key, &self.user.name)
    }

    /// No name vouches for the file. So its activity is read instead, which every edit and its removal change.
    pub(super) fn follow_handle(&mut self, path: &FsPath) -> Result<DirEntry> {
        let refusal = || Error::void_handle(format_args!("handle of {}'s", self.user.name));
        let (Handle { inode, .. }, opened_as) = self.verify(path).ok_or_else(refusal)?;
        self.reads.about(opened_as);
        self.trace.note_detour(path, opened_as.split('/').filter(|name| !name.is_empty()));
        let activity: InodeActivity = self.read(InodeActivity::key(inode)).unwrap_or_default();
        if activity.links == 0 || self.read_inode(inode).is_err() {
            return Err(Error::not_found(format!("the file that was opened as {opened_as} has been removed")));
        }
        Ok(DirEntry { inode, kind: Kind::File })
    }

    /// Whether `path` is a handle that was opened for `access`.
    pub(super) fn is_opened_for(&self, path: &FsPath, access: u16) -> bool {
        self.verify(path).is_some_and(|(it, _)| if access == WRITE { it.access.write } else { it.access.read })
    }

    pub(super) fn expect_open(&mut self, path: &FsPath, inode: InodeId, version: Option<FileVersion>) -> Result<()> {
        self.expect(path, inode)?;
        self.expect_version(path, inode, version)?;
        (self.open_files.own, self.open_files.is_a_mounts) = (Some(inode), true);
        Ok(())
    }

    pub(super) fn expect_file(&mut self, path: &FsPath, inode: InodeId, version: FileVersion) -> Result<()> {
        if self.resolve(path, Resolution::ThroughLinks)?.found()?.inode != inode {
            return Err(Error::exists(format!("{path} has been replaced")));
        }
        self.expect_version(path, inode, Some(version))
    }

    pub(super) fn expect_version(&mut self, path: &FsPath, file: InodeId, version: Option<FileVersion>) -> Result<()> {
        // A transaction's mount holds its files. It asks only whether commands have edited one, and tells no program a version.
        let fields = if version.is_none() || self.held.has(file) { Fields::Basic } else { Fields::All };
        let by = self.read_activity(file, fields).changed_by.unwrap_or(file.txn);
        if version.is_some_and(|version| version != FileVersion { by, edits: self.commands_edits(file) }) {
            return Err(Error::exists(format!("{} has a newer version", self.trace.resolved(path))));
        }
        Ok(())
    }

    pub(super) fn guard(&mut self, path: &FsPath, guard: Option<Guard>) -> Result<()> {
        let file = self.reach(path, Resolution::ToName)?.found()?.inode;
        self.held.guards_asked.push((held_path(file), guard));
        Ok(())
    }

    pub(super) fn check_unguarded(&self, file: InodeId, edit: FileEdit, path: &FsPath) -> Result<()> {
        match (self.held.guard(file), edit) {
            (None, _) | (Some(Guard::Appending), FileEdit::Append(_)) => Ok(()),
            _ if self.open_files.own == Some(file) => Ok(()),
            _ => Err(Error::denied(format!(
                "{path} is busy: a program has it open for writing in this transaction's mount; close it first, or \
                 write through the mount"
            ))),
        }
    }

    pub(super) fn all_edits(&self, file: InodeId) -> u32 {
        self.writes.contents.get(&file).map_or(0, |content| content.edit_count() as u32)
    }

    pub(super) fn commands_edits(&self, file: InodeId) -> u32 {
        self.writes.contents.get(&file).map_or(0, |content| content.by_commands.len() as u32)
    }

    /// Runs `read` on the file as it was before commands had made more than so many edits.
    pub(super) fn as_of<T>(&mut self, file: InodeId, edits: Option<u32>, read: impl FnOnce(&mut Self) -> T) -> T {
        let older = edits.and_then(|edits| self.writes.contents.get(&file)?.before_commands_edit(edits));
        let Some(older) = older else { return read(self) };
        self.owe(older.edit_count());
        let newest = self.writes.contents.insert(file, older);
        let result = read(self);
        self.writes.contents.extend(newest.map(|newest| (file, newest)));
        result
    }
}
