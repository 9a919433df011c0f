//! The questions by which the record of an ended job says what its tasks have seen.

use pactfs_types::FsPath;
use serde::{Deserialize, Serialize};

/// A question that has been put to the filesystem, whatever the answer was.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Look {
    At(FsPath, Aspect),
    /// At the snapshot of this name, or at the list of all.
    Snapshot(Option<String>),
    /// At what today's permissions allow at a path in the snapshot of this name. Since format 7, and only its records have it.
    SnapshotRights(String, FsPath),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Aspect {
    /// What has the name, if anything: a folder, a link with its target, or a file with its bytes.
    Name,
    /// The same, through a link.
    Target,
    Note,
    /// The names in a folder, and their kinds.
    Names,
    /// What has each of those names.
    Entries,
    /// That, and their notes.
    Notes,
    /// The same of all that lies below.
    Tree,
}
