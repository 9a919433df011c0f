//! Files that a transaction reaches whatever becomes of their names, as a program does those that it has open.
//!
//! The way to such a file was read when it was first held, and so is validated at commit like any other.

use std::collections::BTreeMap;

use pactfs_types::op::{Kind, held_path};
use pactfs_types::{Error, FsPath, InodeId, Result};
use smallvec::smallvec;

use super::Transaction;
use super::resolve::{Place, Walk};
use crate::rows::Entry;

/// About what one takes, besides its path.
const HOLD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct Held {
    /// By held path. Each has the path by which it was found, for the messages of conflicts.
    files: BTreeMap<FsPath, (InodeId, FsPath)>,
    /// Those of the running step, which may have made them and may yet be undone.
    asked: Vec<(InodeId, FsPath)>,
    pub bytes: usize,
}

impl Held {
    pub fn has(&self, file: InodeId) -> bool {
        !self.files.is_empty() && self.files.contains_key(&held_path(file))
    }

    pub fn keep_step(&mut self) {
        for (file, path) in self.asked.drain(..) {
            self.files.entry(held_path(file)).or_insert_with(|| {
                self.bytes += HOLD_BYTES + path.as_str().len();
                (file, path)
            });
        }
    }

    pub fn undo_step(&mut self) {
        self.asked.clear();
    }
}

impl Transaction {
    pub(super) fn hold(&mut self, path: &FsPath) -> Result<()> {
        // There the rights on the way are judged anew at each walk.
        if self.hindsight {
            return Err(Error::invalid(format!("{path} cannot be held at a named snapshot")));
        }
        let entry = self.reach(path, Walk::ToName)?.found()?;
        self.held.asked.extend((entry.kind == Kind::File).then(|| (entry.inode, path.clone())));
        Ok(())
    }

    /// As `resolve`, but also for a held path. Its place says nothing of any name, so none may be made or taken there.
    pub(super) fn reach<'p>(&mut self, path: &'p FsPath, walk: Walk) -> Result<Place<'p>> {
        let Some((file, found_at)) = self.held.files.get(path) else { return self.resolve(path, walk) };
        let entry = Some(Entry { inode: *file, kind: Kind::File });
        self.reads.about(found_at.as_str());
        let folder = self.read_folder(InodeId::ROOT)?;
        Ok(Place {
            path,
            ancestors: smallvec![InodeId::ROOT],
            folder,
            name: None,
            entry,
            is_first_look: false,
            link_owners: Vec::new(),
        })
    }
}
