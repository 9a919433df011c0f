//! Extended attributes, in Linux's `user.` namespace.
//!
//! The kernel and `ls` ask after other namespaces all the time, so those are refused without a request to the cluster.

use std::ffi::OsStr;

use fuser::Errno;
use pactfs_types::op::{Answer, Kind, Op, XATTR_PREFIX, XattrChange, Xattrs};

use super::nodes::KernelNode;
use super::tree::MountedTree;
use crate::common::error::{FuseError, Result};

pub fn xattr_name(name: &OsStr) -> Result<&str> {
    if !name.as_encoded_bytes().starts_with(XATTR_PREFIX.as_bytes()) {
        return Err(FuseError(Errno::EOPNOTSUPP));
    }
    name.to_str().filter(|&name| name != XATTR_PREFIX).ok_or(FuseError(Errno::EINVAL))
}

impl MountedTree {
    pub async fn xattrs(&self, node: &KernelNode) -> Result<Xattrs> {
        let state = self.lock(node).await?;
        if !matches!(state.stat.kind, Kind::File | Kind::Dir) {
            return Ok(Xattrs::new());
        }
        match self.ask_about(node, &state, |path| vec![Op::ReadXattrs { path: path.clone() }]).await?.pop() {
            Some(Answer::Xattrs(xattrs)) => Ok(xattrs),
            _ => Err(FuseError::IO),
        }
    }

    pub async fn change_xattr(&self, node: &KernelNode, name: &str, change: XattrChange) -> Result<()> {
        let state = &mut *self.lock(node).await?;
        self.write_back(node, state).await?;
        let changed =
            self.ask_about(node, state, |path| vec![Op::ChangeXattr { path: path.clone(), name: name.into(), change }]);
        match changed.await {
            // What was not found is the attribute, unless it is the file.
            Err(FuseError::STALE) => self.ask_about(node, state, |_| vec![]).await.and(Err(FuseError(Errno::NO_XATTR))),
            Err(FuseError(Errno::EINVAL)) => Err(FuseError(Errno::ENOSPC)),
            result => result.map(drop),
        }
    }
}
