//! Files and folders that a transaction reaches whatever becomes of their names, as a program does those that it has open.
//!
//! The way to one was read when it was first held, and so is validated at commit like any other.

use pactfs_types::op::{Fields, Kind, Stat};
use pactfs_types::open_files::is_handle;
use pactfs_types::{Error, FsPath, InodeId, Result};
use smallvec::smallvec;

use crate::rows::{DirEntry, Inode};
use crate::transaction::Transaction;
use crate::transaction::census::Census;
use crate::transaction::holds::{HeldFile, HeldFolder};
use crate::transaction::resolve::{Resolution, Resolved, SEARCH, not_a_folder};

impl Transaction {
    pub(super) fn hold(&mut self, path: &FsPath) -> Result<()> {
        // There the rights on the way are judged anew at each walk.
        if self.rechecks_rights {
            return Err(Error::invalid(format!("{path} cannot be held at a named snapshot")));
        }
        let entry = self.reach(path, Resolution::ToName)?.found()?;
        if entry.kind == Kind::File {
            let detour = self.trace.detour(path).map(str::to_owned);
            self.held.asked.push(HeldFile { id: entry.inode, found_at: path.clone(), detour, guard: None });
        }
        Ok(())
    }

    pub(super) fn hold_folder(&mut self, path: &FsPath) -> Result<Stat> {
        let place = self.reach_to_read(path)?;
        let DirEntry { inode: id, kind: Kind::Dir } = place.found()? else { return Err(not_a_folder(path)) };
        self.check_not_misled(&place, id, Some(SEARCH))?;
        self.held.folders_asked.push(HeldFolder {
            id,
            path: self.trace.resolved(path).to_owned(),
            link_owners: place.link_owners,
        });
        self.read_inode(id).and_then(|inode| self.describe(id, inode, Fields::All, &mut Census::default()))
    }

    /// As `reach`, but also at and below a held folder. There the place lacks the ancestors of that folder, which a
    /// change would need, and so would a link to `..`.
    pub(super) fn reach_to_read<'p>(&mut self, path: &'p FsPath) -> Result<Resolved<'p>> {
        let Some((HeldFolder { id, path: top, link_owners }, way)) = self.held.folder_above(path) else {
            return self.reach(path, Resolution::ThroughLinks);
        };
        self.reads.about(path.as_str());
        self.trace.note_detour(path, names_of(&top).chain(names_of(way)));
        let entry = DirEntry { inode: id, kind: Kind::Dir };
        self.require_reachable_now(entry, path)?;
        let mut place = Resolved { link_owners, ..self.nameless(path, entry)? };
        for name in way.split_terminator('/') {
            self.spend(1)?;
            let DirEntry { inode: folder, kind: Kind::Dir } = place.found()? else { return Err(not_a_folder(path)) };
            place.folder = self.read_folder(folder)?;
            place.ancestors.push(folder);
            self.require(&place.folder, SEARCH, path)?;
            self.require_still(folder, SEARCH, path)?;
            self.parents.searched(folder);
            let key = DirEntry::key(folder, name);
            place.entry = self.read(key.clone());
            let entry = place.found()?;
            self.parents.observed(entry.inode);
            self.require_still_in_reach(&key, entry, path)?;
            if entry.kind == Kind::Symlink {
                return Err(Error::invalid(format!("{path} leads through a link, which is not followed there")));
            }
        }
        Ok(place)
    }

    /// As `resolve`, but also for a held path or a handle. Its place says nothing of any name, so none may be made or taken there.
    pub(super) fn reach<'p>(&mut self, path: &'p FsPath, walk: Resolution) -> Result<Resolved<'p>> {
        if is_handle(path) {
            let entry = self.follow_handle(path)?;
            return self.nameless(path, entry);
        }
        let Some((HeldFile { id, found_at, detour, .. }, _)) = self.held.file_at(path) else {
            return self.resolve(path, walk);
        };
        let entry = DirEntry { inode: *id, kind: Kind::File };
        self.reads.about(found_at.as_str());
        self.trace.note_detour(path, names_of(detour.as_deref().unwrap_or(found_at.as_str())));
        if self.is_snapshot_isolated && !self.reads.overflowed() {
            // The way to it was not recorded when it was held. It may lead elsewhere by now, through our own renames.
            let found_at = found_at.clone();
            _ = self.resolve(&found_at, Resolution::ToName);
        }
        self.nameless(path, entry)
    }

    fn nameless<'p>(&mut self, path: &'p FsPath, entry: DirEntry) -> Result<Resolved<'p>> {
        // The top folder only stands in for the folder that such a place lacks, and a file pin does not keep its row.
        let folder = match self.snapshot.is_of_one_file() {
            true => self.snapshot.newest().get(&Inode::key(InodeId::ROOT)).ok_or_else(|| self.snapshot_lost())?,
            false => self.read_folder(InodeId::ROOT)?,
        };
        Ok(Resolved {
            ways_to_links: Vec::new(),
            path,
            ancestors: smallvec![InodeId::ROOT],
            folder,
            name: None,
            entry: Some(entry),
            must_be_folder: false,
            is_first_look: false,
            link_owners: Vec::new(),
            chosen: Vec::new(),
            detour: None,
        })
    }
}

fn names_of(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').filter(|name| !name.is_empty())
}
