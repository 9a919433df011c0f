//! The rows of a point's two tables. `names` has each path, followed by its spans or by what is below it.
//! `pieces` says which ranges of the cluster's blocks those spans use, so that none is sent twice.

use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use pactfs_types::acl::Acls;
use pactfs_types::coding::Coding;
use pactfs_types::op::{Kind, Stat, Xattrs};
use pactfs_types::{BlockId, InodeId, Position, TxnId};
use serde::{Deserialize, Serialize};

use super::objects::{Blob, decode, encode};

/// A row has a name's ACLs among its extended attributes, under this name. So the target's format stays as it was, and a
/// release that knows no ACLs stops at such a row, where it would otherwise give the mask to the group.
const ACLS_XATTR: &str = "pactfs.acls";

/// What a listing says of a name. If none of it has changed, neither have its bytes or extended attributes. Since format 4.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SavedStat {
    pub inode: InodeId,
    pub kind: Kind,
    pub size: u64,
    pub mode: u16,
    pub owner: String,
    pub group: String,
    pub copies: u8,
    pub coding: Coding,
    pub target: Option<String>,
    pub mtime_ns: i64,
    pub ctime_ns: i64,
    pub atime_ns: i64,
    pub changed: Position,
    pub changed_by: TxnId,
    #[serde(skip)]
    pub acls: Acls,
}

impl From<Stat> for SavedStat {
    fn from(stat: Stat) -> Self {
        let Stat { inode, kind, size, mode, copies, coding, mtime_ns, ctime_ns, atime_ns, .. } = stat;
        let Stat { owner, group, target, changed, changed_by, acls, .. } = stat;
        Self {
            inode,
            kind,
            size,
            mode,
            owner,
            group,
            copies,
            coding,
            target,
            mtime_ns,
            ctime_ns,
            atime_ns,
            changed,
            changed_by,
            acls,
        }
    }
}

/// Since format 4.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedName {
    pub stat: SavedStat,
    pub xattrs: Xattrs,
}

impl SavedName {
    pub fn into_row(mut self) -> Bytes {
        self.xattrs.extend((!self.stat.acls.is_none()).then(|| (ACLS_XATTR.to_owned(), encode(&self.stat.acls))));
        encode(&self)
    }

    pub fn from_row(row: &[u8]) -> Result<Self> {
        let mut name: Self = decode(row)?;
        name.stat.acls = name.xattrs.remove(ACLS_XATTR).map_or(Ok(Acls::NONE), |acls| decode(&acls))?;
        Ok(name)
    }
}

/// A range of a block, stored as one blob. Since format 4.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SavedPiece {
    pub block: BlockId,
    pub start: u32,
    pub bytes: u32,
    pub blob: Blob,
}

/// A range of a file: `bytes` of a piece, after its first `skip`. Since format 4.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SavedSpan {
    pub piece: SavedPiece,
    pub skip: u32,
    pub bytes: u32,
}

/// Since format 4.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CountedPiece {
    pub piece: SavedPiece,
    pub spans: i64,
}

impl SavedPiece {
    pub fn key(&self) -> Bytes {
        [&block_key(self.block)[..], &[0], &encode(&(self.blob.pack, self.blob.offset))].concat().into()
    }
}

fn block_key(BlockId { txn, index }: BlockId) -> Vec<u8> {
    [&txn.session.0.to_be_bytes()[..], &txn.seq.to_be_bytes(), &index.to_be_bytes()].concat()
}

pub fn pieces_of(block: BlockId) -> Range<Bytes> {
    up_to(&block_key(block), &[1])
}

/// A zero byte stands for each slash, so that the order of keys is that of a depth-first walk.
pub fn name_key(path: &str) -> Bytes {
    path.trim_end_matches('/').replace('/', "\0").into()
}

pub fn span_key(name: &[u8], offset: u64) -> Bytes {
    [name, &[0, 0], &offset.to_be_bytes()].concat().into()
}

/// If it is a span's key.
pub fn offset_in(key: &[u8]) -> Option<u64> {
    key.split_last_chunk().filter(|(name, _)| name.ends_with(&[0, 0])).map(|(_, offset)| u64::from_be_bytes(*offset))
}

/// The root's is empty.
pub fn path_in(key: &[u8]) -> Result<String> {
    Ok(str::from_utf8(key).context("a name in the backup is not UTF-8")?.replace('\0', "/"))
}

pub fn name_and_spans(name: &[u8]) -> Range<Bytes> {
    up_to(name, &[0, 1])
}

pub fn tree_at(name: &[u8]) -> Range<Bytes> {
    up_to(name, &[1])
}

fn up_to(key: &[u8], suffix: &[u8]) -> Range<Bytes> {
    Bytes::copy_from_slice(key)..[key, suffix].concat().into()
}
