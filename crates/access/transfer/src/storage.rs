//! The number of copies and the coding that something from a snapshot gets.
//!
//! It keeps its own, raised to a *floor*: what its new folder asks for beyond what it had declined. By asking for less, it
//! declined what its own folder and the cluster asked for, but not what any other folder has been given.

use pactfs_client::{Client, Files};
use pactfs_types::coding::Coding;
use pactfs_types::op::{Kind, Stat};
use pactfs_types::{ErrorKind, FsPath, Result};

use crate::facts::Storage;

impl Storage {
    pub fn of(stat: &Stat) -> Self {
        Self { copies: stat.copies, coding: stat.coding }
    }

    pub fn raised_to(self, floor: Self) -> Self {
        Self { copies: self.copies.max(floor.copies), coding: self.coding.or(floor.coding) }
    }

    fn beyond(self, earlier: Self) -> Self {
        Self {
            copies: if self.copies > earlier.copies { self.copies } else { 0 },
            coding: if earlier.coding == Coding::None { self.coding } else { Coding::None },
        }
    }
}

/// What the nearest folder above `path` that exists has been given since the snapshot `past`.
pub async fn given_since(now: &Files, past: &Files, path: &FsPath) -> Result<Storage> {
    for folder in std::iter::successors(path.parent(), FsPath::parent) {
        if let Some(stat) = if_seen(now.stat(&folder).await)? {
            let earlier = if_seen(past.stat(&folder).await)?.as_ref().map(Storage::of);
            return Ok(Storage::of(&stat).beyond(earlier.unwrap_or_default()));
        }
    }
    Ok(Storage::default())
}

/// The floor for a copy of `from`, in the snapshot `past`, that is made in the folder `into`.
pub async fn floor_in(client: &Client, into: &FsPath, past: &Files, from: &FsPath) -> Result<Storage> {
    let folder = client.stat(into).await?;
    // If that is a link, the original's folder is another.
    let is_link = past.lstat(from).await?.kind == Kind::Symlink;
    let old_folder = match from.clone().without_final_slash().parent().filter(|_| !is_link) {
        Some(path) => if_seen(past.stat(&path).await)?,
        None => None,
    };
    let Some(old_folder) = old_folder else { return Ok(Storage::of(&folder)) };
    // The folder may have been renamed since, or made again.
    let is_same = folder.inode == old_folder.inode
        || if_seen(past.stat(into).await)?.is_some_and(|it| it.inode == old_folder.inode);
    let declined = match is_same {
        true => Storage::of(&old_folder),
        false => Storage { copies: old_folder.copies.min(client.layout().await?.copies), coding: Coding::None },
    };
    Ok(Storage::of(&folder).beyond(declined))
}

/// `None` if there is no such name, or none that the user may see.
pub fn if_seen<T>(answer: Result<T>) -> Result<Option<T>> {
    use ErrorKind::{Denied, Invalid, NotADirectory, NotFound};
    match answer {
        Err(error) if matches!(error.kind, NotFound | NotADirectory | Denied | Invalid) => Ok(None),
        answer => answer.map(Some),
    }
}
