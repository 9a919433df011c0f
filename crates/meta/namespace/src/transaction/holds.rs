//! The table of the files and folders that a transaction [holds](super::held).

use std::collections::BTreeMap;

use pactfs_types::op::{held_path, is_held_path};
use pactfs_types::open_files::Guard;
use pactfs_types::ticket::Key;
use pactfs_types::{FsPath, InodeId};

/// About what one takes, besides its path.
const HOLD_BYTES: usize = 128;
const HELD_PATH_NAMES: usize = 3;

#[derive(Default)]
pub(super) struct Held {
    /// By held path.
    pub files: BTreeMap<FsPath, HeldFile>,
    /// Those of the running step, which may have made them and may yet be undone.
    pub asked: Vec<HeldFile>,
    folders: BTreeMap<FsPath, HeldFolder>,
    pub folders_asked: Vec<HeldFolder>,
    /// By held path.
    pub guards_asked: Vec<(FsPath, Option<Guard>)>,
    pub bytes: usize,
}

pub(super) struct HeldFile {
    pub id: InodeId,
    /// For the messages of conflicts.
    pub found_at: FsPath,
    /// Where that path led, if through a symbolic link.
    pub detour: Option<String>,
    pub guard: Option<Guard>,
}

#[derive(Clone)]
pub(super) struct HeldFolder {
    pub id: InodeId,
    /// Where it was, by no link, for the trace.
    pub path: String,
    /// The owners of the symbolic links by which the folder was found.
    pub link_owners: Vec<String>,
}

impl Held {
    pub fn has(&self, file: InodeId) -> bool {
        !self.files.is_empty() && self.files.contains_key(&held_path(file))
    }

    pub fn guard(&self, file: InodeId) -> Option<Guard> {
        if self.files.is_empty() { None } else { self.files.get(&held_path(file))?.guard }
    }

    /// The file that a held path leads to, and the count of edits if it names [a version](pactfs_types::op::held_version_path).
    pub fn file_at(&self, path: &FsPath) -> Option<(&HeldFile, Option<u32>)> {
        let version = || Some((self.files.get(&path.parent()?)?, Some(path.name()?.parse().ok()?)));
        is_held_path(path).then(|| self.files.get(path).map(|file| (file, None)).or_else(version))?
    }

    pub fn version_at(&self, path: &FsPath) -> Option<u32> {
        self.file_at(path)?.1
    }

    pub fn keep_step(&mut self) {
        for file in self.asked.drain(..) {
            self.files.entry(held_path(file.id)).or_insert_with(|| {
                self.bytes += HOLD_BYTES + file.found_at.as_str().len() + file.detour.as_ref().map_or(0, String::len);
                file
            });
        }
        for (path, guard) in self.guards_asked.drain(..) {
            self.files.entry(path).and_modify(|file| file.guard = guard);
        }
        for folder in self.folders_asked.drain(..) {
            self.folders.entry(held_path(folder.id)).or_insert_with(|| {
                self.bytes += HOLD_BYTES * (1 + folder.link_owners.len()) + folder.path.len();
                folder
            });
        }
    }

    pub fn undo_step(&mut self) {
        self.asked.clear();
        self.folders_asked.clear();
        self.guards_asked.clear();
    }

    /// The held folder at or below which `path` lies, and the way from there.
    pub fn folder_above<'p>(&self, path: &'p FsPath) -> Option<(HeldFolder, &'p str)> {
        let top = Vec::from_iter(is_held_path(path).then(|| path.names().take(HELD_PATH_NAMES))?).join("/");
        let (top, folder) = self.folders.get_key_value(&FsPath::root().join(&top).ok()?)?;
        Some((folder.clone(), path.below(top)?))
    }
}

/// What it knows of the files that a mount has open.
#[derive(Default)]
pub(super) struct OpenFiles {
    /// Signs handles.
    pub key: Option<Key>,
    /// The file that the running step edits for its mount.
    pub own: Option<InodeId>,
    pub is_a_mounts: bool,
    pub to_lease: Option<InodeId>,
}
