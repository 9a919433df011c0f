//! What a mount needs of the cluster for its open files: handles, versions, guards and locks.
//!
//! A *handle* is a path that leads to one file whatever becomes of its names, with the rights that were checked when it
//! was [opened](crate::op::Op::Open). It is signed, so the coordinator keeps nothing for it, and it serves only its user.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::ticket::{Claim, Key, Signed};
use crate::{FsPath, InodeId, SessionId, TxnId, wire};

/// Nothing is stored below this.
const HANDLES_FOLDER: &str = "/.pactfs/open/";
/// The most ranges that one session may have locked in one file.
pub const LOCKS_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenAccess {
    pub read: bool,
    pub write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handle {
    pub inode: InodeId,
    pub access: OpenAccess,
}

#[derive(Serialize)]
struct HandleClaim<'a> {
    handle: Handle,
    user: &'a str,
    opened_as: &'a str,
}

impl Claim for HandleClaim<'_> {
    const KIND: &'static str = "handle";
}

impl Handle {
    /// It ends in `opened_as`, for messages and the audit log, or in as much of the end of that as fits.
    pub fn sign(self, key: &Key, user: &str, opened_as: &str) -> FsPath {
        let ends = opened_as.match_indices('/').map(|(start, _)| &opened_as[start..]);
        let signed = |opened_as| {
            let token = wire::encode(&(self, key.sign(HandleClaim { handle: self, user, opened_as }).mac));
            format!("{HANDLES_FOLDER}{}{opened_as}", hex::encode(token)).parse().ok()
        };
        ends.chain([""]).find_map(signed).expect("a token is a valid name")
    }

    /// Also gives the path by which it was opened. `None` unless `key` has signed `path` for `user`.
    pub fn verify<'p>(path: &'p FsPath, key: &Key, user: &str) -> Option<(Self, &'p str)> {
        let rest = path.as_str().strip_prefix(HANDLES_FOLDER)?;
        let (token, opened_as) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        let (handle, mac) = wire::decode(&hex::decode(token).ok()?).ok()?;
        key.verify(&Signed { claim: HandleClaim { handle, user, opened_as }, mac }).map(|_| (handle, opened_as))
    }
}

pub fn is_handle(path: &FsPath) -> bool {
    path.as_str().starts_with(HANDLES_FOLDER)
}

/// One state of a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileVersion {
    pub by: TxnId,
    /// See [`Stat::edits`](crate::op::Stat::edits).
    pub edits: u32,
}

/// How a transaction's mount has a file open. See [`Op::Guard`](crate::op::Op::Guard).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guard {
    /// Others may append too.
    Appending,
    InPlace,
}

/// As on Linux, the two kinds do not exclude each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockKind {
    Flock,
    Fcntl,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub kind: LockKind,
    pub range: Range<u64>,
    pub is_exclusive: bool,
}

impl Lock {
    pub fn excludes(&self, other: &Self) -> bool {
        let overlaps = self.range.start < other.range.end && other.range.start < self.range.end;
        self.kind == other.kind && overlaps && (self.is_exclusive || other.is_exclusive)
    }

    /// Whether whoever has this has `other` too.
    pub fn covers(&self, other: &Self) -> bool {
        let contains = self.range.start <= other.range.start && other.range.end <= self.range.end;
        self.kind == other.kind && contains && (self.is_exclusive || !other.is_exclusive)
    }
}

/// Replaces all the advisory locks that a session has on one file, unless another session's are in the way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetLocks {
    pub session: SessionId,
    pub handle: FsPath,
    /// It rises with each request of the session, so that a late copy undoes nothing.
    pub number: u64,
    pub locks: Vec<Lock>,
    /// Only asks what would be in the way.
    pub is_test: bool,
    /// Whether its caller waits for the lock, and so gives way to earlier waiters that could have theirs now. With `is_test` it
    /// takes a place in the queue for its one lock, and is answered when its turn has come, or after a second.
    pub waits: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PATH_BYTES_MAX;

    const KEY: Key = Key([7; 32]);
    const HANDLE: Handle = Handle { inode: InodeId::ROOT, access: OpenAccess { read: true, write: false } };

    #[test]
    fn a_handle_serves_only_its_user_and_only_as_it_was_signed() {
        let path = HANDLE.sign(&KEY, "ada", "/a/b");
        assert_eq!(Handle::verify(&path, &KEY, "ada"), Some((HANDLE, "/a/b")));
        assert_eq!(Handle::verify(&path, &KEY, "eve"), None);
        assert_eq!(Handle::verify(&path, &Key([8; 32]), "ada"), None);
        assert_eq!(Handle::verify(&path.join("c").unwrap(), &KEY, "ada"), None);
    }

    #[test]
    fn a_file_with_the_longest_path_has_a_handle() {
        let longest = "/abc".repeat(PATH_BYTES_MAX / 4);
        let path = HANDLE.sign(&KEY, "ada", &longest);
        let (handle, opened_as) = Handle::verify(&path, &KEY, "ada").unwrap();
        assert!(handle == HANDLE && opened_as.len() > 3000 && longest.ends_with(opened_as));
    }
}
