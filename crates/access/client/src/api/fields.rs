//! Asking for only some of a file's metadata, so that a change to the rest causes no conflict.

use pactfs_types::op::{Answer, Fields, Op, Stat};
use pactfs_types::{FsPath, Result};

use super::files::Files;
use crate::link::errors::unexpected;

impl Files {
    /// As [`stat`](Self::stat), or without `follow` as [`lstat`](Self::lstat). The commit validates only these `fields`, so
    /// the caller must not act on the others.
    pub async fn stat_fields(&self, path: &FsPath, follow: bool, fields: Fields) -> Result<Stat> {
        match self.run(vec![Op::StatFields { path: path.clone(), follow, fields }]).await?.pop() {
            Some(Answer::Stat(stat)) => Ok(stat),
            _ => Err(unexpected()),
        }
    }
}
