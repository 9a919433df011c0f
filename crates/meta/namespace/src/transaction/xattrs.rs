//! Extended attributes: a small map kept with a file or folder, in one row.
//!
//! One row makes the bound exact and a clone cheap. The price is that two transactions which change different
//! attributes of one file conflict.

use pactfs_types::op::{Kind, XATTR_BYTES_MAX, XATTR_PREFIX, XattrChange, Xattrs};
use pactfs_types::{Error, FsPath, NAME_BYTES_MAX, Position, Result};

use super::Transaction;
use super::resolve::{READ, Resolution, STICKY, WRITE};
use crate::rows::{DirEntry, Inode, InodeActivity, xattrs_key};

pub(super) fn xattr_bytes(xattrs: &Xattrs) -> usize {
    xattrs.iter().map(|(name, value)| name.len() + value.len()).sum()
}

impl Transaction {
    pub(super) fn read_xattrs(&mut self, path: &FsPath) -> Result<Xattrs> {
        let (id, inode) = self.open(path)?;
        self.require(&inode, READ, path)?;
        self.require_still(id, READ, path)?;
        Ok(self.read(xattrs_key(id)).unwrap_or_default())
    }

    pub(super) fn expect_unchanged_since(&mut self, path: &FsPath, since: Position, with_names: bool) -> Result<()> {
        let place = self.reach(path, Resolution::ToName)?;
        let DirEntry { inode, kind } = place.found()?;
        self.reads.unverifiable = Some("the versions of rows");
        let name = place.name.as_ref().map(|name| DirEntry::key(place.folder_id(), name));
        // A folder's activity changes with its times and any name in it, and a file's with its bytes, times and links.
        let counts = kind != Kind::Dir || with_names || self.snapshot.view().activity(inode).changed <= since;
        let activity = counts.then(|| InodeActivity::key(inode));
        let mut keys = [Inode::key(inode), xattrs_key(inode)].into_iter().chain(name).chain(activity);
        if keys.any(|key| self.snapshot.view().row(&key).is_some_and(|row| row.written > since)) {
            return Err(Error::invalid(format!("{path} has changed")));
        }
        Ok(())
    }

    pub(super) fn change_xattr(&mut self, path: &FsPath, name: &str, change: &XattrChange) -> Result<()> {
        let is_named = name.strip_prefix(XATTR_PREFIX).is_some_and(|rest| !rest.is_empty() && !rest.contains('\0'));
        if !is_named || name.len() > NAME_BYTES_MAX {
            return Err(Error::invalid(format!(
                "the name of an extended attribute must begin with {XATTR_PREFIX:?}, and have at most {NAME_BYTES_MAX} bytes"
            )));
        }
        self.require_format_2("extended attributes")?;
        let place = self.reach(path, Resolution::ThroughLinks)?;
        let id = place.found()?.inode;
        self.check_not_misled(&place, id, Some(WRITE))?;
        let inode = self.read_inode(id)?;
        // As on Linux, where the right to write to these is not meant as a right to store anything on them.
        let is_shared_folder = inode.kind == Kind::Dir && inode.mode & STICKY != 0 && !self.owns(&inode);
        if inode.kind.is_special() || is_shared_folder {
            return Err(self.denied(&inode, path));
        }
        self.require(&inode, WRITE, path)?;
        let mut xattrs: Xattrs = self.read(xattrs_key(id)).unwrap_or_default();
        match (change, xattrs.remove(name)) {
            (XattrChange::Create(_), Some(_)) => return Err(Error::exists(format!("{path} has {name} already"))),
            (XattrChange::Replace(_) | XattrChange::Remove, None) => {
                return Err(Error::not_found(format!("{path} has no extended attribute {name}")));
            }
            (XattrChange::Set(value) | XattrChange::Create(value) | XattrChange::Replace(value), _) => {
                xattrs.insert(name.to_owned(), value.clone());
            }
            (XattrChange::Remove, Some(_)) => {}
        }
        if xattr_bytes(&xattrs) > XATTR_BYTES_MAX {
            return Err(Error::invalid(format!(
                "the extended attributes of {path} would take more than {XATTR_BYTES_MAX} bytes; keep that in a file instead"
            )));
        }
        match xattrs.is_empty() {
            true => {
                self.delete(xattrs_key(id));
                // A deleted row has no version, so the inode's must show the change.
                self.put_inode(id, &inode);
            }
            false => self.put(xattrs_key(id), &xattrs),
        }
        self.writes.touch(DirEntry { inode: id, kind: inode.kind });
        Ok(())
    }
}
