//! The number of copies and the coding that something from a snapshot gets.
//!
//! It keeps its own, raised to a *floor*. Under a new name it is made in its folder as any copy is, so the floor is all
//! that the folder asks for. Under its old name it had that folder already, and whatever it asked for less was chosen,
//! so the floor is only what the folder has been given since.

use pactfs_client::Files;
use pactfs_types::coding::Coding;
use pactfs_types::op::Stat;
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

/// Whether `original` had the name `path` in the snapshot `past`, however that is spelt.
pub async fn is_old_name(past: &Files, path: &FsPath, original: &Stat) -> Result<bool> {
    Ok(if_seen(past.lstat(path).await)?.is_some_and(|it| it.inode == original.inode))
}

/// `None` if there is no such name, or none that the user may see.
pub fn if_seen<T>(answer: Result<T>) -> Result<Option<T>> {
    use ErrorKind::{Denied, Invalid, NotADirectory, NotFound};
    match answer {
        Err(error) if matches!(error.kind, NotFound | NotADirectory | Denied | Invalid) => Ok(None),
        answer => answer.map(Some),
    }
}
