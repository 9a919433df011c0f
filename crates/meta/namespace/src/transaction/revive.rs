//! Cloning across snapshots: bringing a file back from a named snapshot, by sharing its blocks.
//!
//! The snapshot's pin keeps the file's extents, and they keep their blocks. The transaction reads the row of that pin,
//! so it commits only if the snapshot has existed until then. From that moment the new extents keep the blocks.

use std::ops::Range;

use pactfs_types::op::Kind;
use pactfs_types::open_files::FileVersion;
use pactfs_types::{Error, FsPath, InodeId, Result};

use super::Transaction;
use super::files::ExtentPage;
use super::names::Original;
use super::resolve::{READ, Resolution, is_a_folder};

impl Transaction {
    pub(super) fn clone_at(&mut self, snapshot: &str, from: &FsPath, to: &FsPath, recursive: bool) -> Result<()> {
        let original = self.read_original_at(snapshot, from, recursive)?;
        let target = self.resolve(to, Resolution::ToName)?;
        if target.entry.is_some_and(|entry| entry.kind == Kind::Dir) {
            return Err(is_a_folder(to));
        }
        // What it led to then may have been replaced or moved since, and be just the file that it would take the name of.
        if original.inode.kind == Kind::Symlink && target.entry.is_some() {
            return Err(Error::exists(format!("{to} exists, and a link from a snapshot replaces nothing")));
        }
        target.check_suits(Kind::File)?;
        let name = self.require_rename(&target)?;
        let (copy, _) = self.make_copy(&original, (target.folder_id(), &target.folder), &target.folder, from)?;
        self.writes.touch(copy).mtime_ns = Some(original.mtime_ns);
        if let Some(replaced) = target.entry {
            self.note_removed(replaced, &target);
            self.release(replaced, &target)?;
        }
        self.set_name(target.folder_id(), name, Some(copy));
        Ok(())
    }

    fn read_original_at(&mut self, snapshot: &str, from: &FsPath, recursive: bool) -> Result<Original> {
        // As with cp(1), only a recursive copy of a link is a link.
        let resolution = if recursive { Resolution::to_read(from) } else { Resolution::ThroughLinks };
        self.read_at(snapshot, from, |past| {
            past.resolve(from, resolution).and_then(|place| match place.found()? {
                entry if entry.kind == Kind::Dir => Err(is_a_folder(from)),
                entry => past
                    .check_not_misled(&place, entry.inode, Some(READ))
                    .and_then(|()| past.read_original(entry, from)),
            })
        })
    }

    pub(super) fn read_range_at(
        &mut self,
        snapshot: &str,
        from: &FsPath,
        (inode, version): (InodeId, FileVersion),
        range: Range<u64>,
    ) -> Result<ExtentPage> {
        self.read_at(snapshot, from, |past| match past.open_file(from, READ)? {
            (file, _) if file == inode => past.read_to_clone(from, file, Some(version), range),
            _ => Err(Error::exists(format!("{from} is another file in snapshot {snapshot}"))),
        })
    }

    /// With the same rights as any other reader of the snapshot.
    fn read_at<T>(&mut self, snapshot: &str, from: &FsPath, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let missing =
            || Error::not_found(format!("no snapshot is named {snapshot}; `pactfs snapshot list` shows them"));
        let pin = self.read_snapshot(snapshot)?.ok_or_else(missing)?;
        pin.check_open_to(&self.user)?;
        let kept_files = self.snapshot.newest().kept_files(snapshot);
        let mut past = Self {
            work_left: self.work_left,
            // A loan is of the newest rows, which may hold other bytes than the snapshot's.
            unborrowed_extents_max: usize::MAX,
            rechecks_rights: pin.only_for.is_none() && !self.user.superuser,
            present: Some(self.snapshot.clone()),
            ..Self::for_query(self.user.clone(), self.snapshot.at(pin.position, kept_files))
        };
        let original = read(&mut past);
        self.trace.note_past_detour(&past.trace, from);
        self.work_left = past.work_left;
        // Versions are forgotten only after their pin has gone, so if it is still there, none of them was missing.
        let is_as_wide = self.snapshot.newest().is_narrowed(snapshot) == past.snapshot.kept_files().is_some();
        match self.snapshot.newest().named_pin(snapshot) {
            Some(still) if still == pin && is_as_wide => original,
            _ => Err(missing()),
        }
    }
}
