//! The translation between the kernel's names and inode numbers and the cluster's paths and inode ids.

use std::ffi::OsStr;

use fuser::{Errno, INodeNo};
use pactfs_types::{FsPath, InodeId, NAME_BYTES_MAX, wire};

use super::error::{FuseError, Result};

#[derive(Clone, PartialEq, Eq)]
pub struct EntryName {
    pub folder: INodeNo,
    pub name: String,
}

impl EntryName {
    pub fn new(folder: INodeNo, name: &OsStr) -> Result<Self> {
        if name.len() > NAME_BYTES_MAX {
            return Err(FuseError(Errno::ENAMETOOLONG));
        }
        Ok(Self { folder, name: name.to_str().ok_or(FuseError(Errno::EILSEQ))?.to_owned() })
    }
}

/// The same on every mount and at every time, as programs that remember inode numbers like it.
pub fn usual_number(inode: InodeId) -> INodeNo {
    match inode {
        InodeId::ROOT => INodeNo::ROOT,
        _ => INodeNo((xxhash_rust::xxh3::xxh3_64(&wire::encode(&inode)) >> 1).max(2)),
    }
}

pub fn join(folder: &FsPath, relative: &str) -> Result<FsPath> {
    folder.join(relative).map_err(|_| FuseError(Errno::ENAMETOOLONG))
}
