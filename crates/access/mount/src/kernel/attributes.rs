//! Requests for attributes, extended ones too, and for rights and free space.

use std::ffi::OsStr;
use std::sync::Arc;
use std::time::Duration;

use fuser::asynchronous::{Result, StatfsResponse};
use fuser::{AccessFlags, Errno, FileAttr, FileHandle, INodeNo, SetAttr, XattrFlags};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{AttributeChange, Kind, Rights, Stat, XattrChange, Xattrs};
use pactfs_types::{NAME_BYTES_MAX, block_manager};

use super::KernelRequests;
use crate::acls::AclName;
use crate::attributes::{TRANSFER_BYTES, bare_folder};
use crate::call::Call;
use crate::changes::{takes_owner, xattr_name};
use crate::door::DOOR_TIME_MAX;
use crate::fault::{self, FuseError};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::snapshots::{SNAPSHOTS_FOLDER, is_past};
use crate::threads::Try;

const STATFS_UNIT_BYTES: u64 = 4096;
/// A participant cannot ask how full the cluster is, and programs refuse to start on a disk that seems full.
const NOMINAL_BYTES: u64 = 1 << 50;

impl KernelRequests {
    pub async fn getattr(
        &self,
        request: &Call,
        ino: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<(Duration, FileAttr)> {
        if self.tree.door.note_probe(request.thread, ino) {
            return Err(Errno::ENODATA);
        } else if ino == SNAPSHOTS_FOLDER {
            return Ok((Duration::ZERO, bare_folder(ino, 0o555)));
        } else if is_past(ino.0) {
            let node = self.tree.snapshots.node(ino)?;
            return Ok((Duration::ZERO, self.file_attr(node.shown_number(), &node.stat)));
        }
        let node = self.tree.node(ino)?;
        if node.kind == Kind::Dir {
            return match async { self.tree.stat_folder(&*self.caller(request).await?, &node, request.thread).await }
                .await
            {
                // Root seldom has a user, and its tools must still see that there is a mount.
                Err(FuseError(Errno::EACCES)) if ino == INodeNo::ROOT => Ok((Duration::ZERO, bare_folder(ino, 0))),
                stat => Ok(self.attributes(&self.answer(request, stat)?)),
            };
        }
        if self.tree.door.is_visitor(request.thread) {
            return Ok(self.attributes(&self.kernels_stat(&node)));
        }
        // With a handle it is for a read or a seek, which may hold the file's lock.
        let mut has_true_links = false;
        self.tree.fetch_own_mounts_writes(&node, request.thread).await;
        if handle.is_none() {
            self.tree.threads.end_path(request.thread);
            self.tree.refresh(self.caller(request), &node).await?;
            has_true_links = tokio::time::timeout(DOOR_TIME_MAX, node.unlinking.closed()).await.is_ok();
        } else if node.state.lock().is_live_without_lease() {
            self.tree.refresh(self.caller(request), &node).await?;
        }
        node.check_may_be_followed(handle, request.thread)?;
        let time = if handle.is_some() { DOOR_TIME_MAX } else { self.tree.timeout };
        let size = node.size_when_grown(time, handle.map(|_| request.thread)).await;
        node.note_size_told(handle, request.thread, size);
        let stat = if has_true_links { self.tree.shown(&node) } else { self.kernels_stat(&node) };
        Ok(self.attributes(&Stat { size, ..stat }))
    }

    pub async fn setattr(
        &self,
        request: &Call,
        ino: INodeNo,
        asked: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<(Duration, FileAttr)> {
        let node = self.tree.node(ino)?;
        let set = async {
            match asked.size {
                _ if self.tree.door.is_visitor(request.thread) => Ok(()),
                // Whatever comes with it follows from the truncation.
                Some(size) => self.set_size(request, &node, handle, size).await,
                None => {
                    let Some(change) = self.owner_ids.change(&asked, &self.tree.shown(&node))? else { return Ok(()) };
                    let takes_owner = takes_owner(&asked) || change.owner.is_some() || change.group.is_some();
                    self.set_attributes(request, &node, change, takes_owner).await
                }
            }
        };
        self.answer_with_retry(
            request,
            set.await,
            if asked.size.is_some() { Try::SecondToWrite } else { Try::Second },
        )?;
        let (stat, told_size) = (self.tree.shown(&node), node.state.lock().told_size);
        Ok(self.attributes(&Stat { size: told_size.unwrap_or(stat.size), ..stat }))
    }

    async fn set_attributes(
        &self,
        request: &Call,
        node: &Arc<Node>,
        change: AttributeChange,
        takes_owner: bool,
    ) -> fault::Result<()> {
        match self.tree.set_attributes(&*self.changer(request).await?, node, change, takes_owner).await {
            Err(FuseError(Errno::EACCES)) if takes_owner => Err(FuseError(Errno::EPERM)),
            set => set,
        }
    }

    async fn set_size(
        &self,
        request: &Call,
        node: &Arc<Node>,
        handle: Option<FileHandle>,
        size: u64,
    ) -> fault::Result<()> {
        let opened = self.tree.threads.just_opened(request.thread).and_then(|handle| self.tree.file(handle).ok());
        let is_callers = async |file: &OpenFile| {
            self.caller(request).await.is_ok_and(|caller| caller.number == file.grip.tenant.number)
        };
        match (handle, opened) {
            (Some(handle), _) => self.tree.truncate(&*self.tree.file(handle)?, size, false).await,
            (None, Some(file)) if size == 0 && file.node.number == node.number && is_callers(&file).await => {
                self.tree.truncate(&file, size, true).await
            }
            (None, _) => self.tree.truncate_by_path(&self.changer(request).await?, node, size).await,
        }
    }

    pub async fn access(&self, request: &Call, ino: INodeNo, mask: AccessFlags) -> Result<()> {
        let wants = |flag| mask.contains(flag);
        let (read, write, execute) = (wants(AccessFlags::R_OK), wants(AccessFlags::W_OK), wants(AccessFlags::X_OK));
        let rights = Rights { read, write, execute, own: false };
        if is_past(ino.0) {
            return Ok(self.tree.snapshots.check_rights(&*self.caller(request).await?, ino, rights).await?);
        }
        let node = self.tree.node(ino)?;
        if node.kind == Kind::Symlink || (node.kind != Kind::Dir && rights == Rights::default()) {
            return Ok(());
        }
        self.answer(request, self.tree.check_rights(&*self.caller(request).await?, &node, request.thread, rights).await)
    }

    pub async fn getxattr(&self, request: &Call, ino: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        if let Some(acl) = AclName::parse(name) {
            let stat = self.stat_for_acls(request, ino).await?;
            return stat.and_then(|stat| acl.value(&stat, &self.owner_ids)).ok_or(Errno::NO_XATTR);
        }
        let name = xattr_name(name)?;
        let xattrs = self.xattrs(request, ino).await?;
        xattrs.get(name).map(|value| value.to_vec()).ok_or(Errno::NO_XATTR)
    }

    pub async fn listxattr(&self, request: &Call, ino: INodeNo) -> Result<Vec<u8>> {
        // The lookup that came before this is still recent.
        let stat = self.stat_for_acls(request, ino).await;
        let (stat, xattrs) = match (stat, self.xattrs(request, ino).await) {
            // `ls -l` asks this of every file.
            (stat, Err(FuseError(Errno::EACCES))) => (stat.ok().flatten(), Xattrs::new()),
            (stat, xattrs) => (stat?, xattrs?),
        };
        let acls = stat.iter().flat_map(AclName::all_on).map(str::to_owned);
        Ok(acls.chain(xattrs.into_keys()).flat_map(|name| name.into_bytes().into_iter().chain([0])).collect())
    }

    /// Nothing for a folder of our own.
    async fn stat_for_acls(&self, request: &Call, ino: INodeNo) -> Result<Option<Stat>> {
        let tenant = self.caller(request).await?;
        if is_past(ino.0) {
            return Ok(self.tree.snapshots.node(ino).ok().map(|node| node.stat));
        }
        self.answer(request, self.tree.recent_stat(tenant, &self.tree.node(ino)?, request.thread).await).map(Some)
    }

    async fn change_acl(&self, request: &Call, ino: INodeNo, acl: AclName, value: Option<&[u8]>) -> Result<()> {
        let (node, change) = (self.tree.node(ino)?, acl.change(value, &self.owner_ids)?);
        // `cp -a` removes the default ACL of every folder that it makes.
        if value.is_none() && self.stat_for_acls(request, ino).await?.is_some_and(|stat| acl.of(&stat).is_none()) {
            return Ok(());
        }
        self.answer(request, self.set_attributes(request, &node, change, true).await)
    }

    async fn xattrs(&self, request: &Call, ino: INodeNo) -> fault::Result<Xattrs> {
        let tenant = self.caller(request).await?;
        match is_past(ino.0) {
            true => self.tree.snapshots.xattrs(&tenant, ino).await,
            false => self.tree.xattrs(&tenant, &*self.tree.node(ino)?).await,
        }
    }

    pub async fn setxattr(
        &self,
        request: &Call,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
    ) -> Result<()> {
        if let Some(acl) = AclName::parse(name) {
            return self.change_acl(request, ino, acl, Some(value)).await;
        }
        let (name, value) = (xattr_name(name)?, value.to_vec().into());
        let change = match flags {
            XattrFlags::XATTR_CREATE => XattrChange::Create(value),
            XattrFlags::XATTR_REPLACE => XattrChange::Replace(value),
            _ => XattrChange::Set(value),
        };
        Ok(self.tree.change_xattr(&*self.changer(request).await?, &*self.tree.node(ino)?, name, change).await?)
    }

    pub async fn removexattr(&self, request: &Call, ino: INodeNo, name: &OsStr) -> Result<()> {
        if let Some(acl) = AclName::parse(name) {
            return self.change_acl(request, ino, acl, None).await;
        }
        let (name, node) = (xattr_name(name)?, self.tree.node(ino)?);
        Ok(self.tree.change_xattr(&*self.changer(request).await?, &node, name, XattrChange::Remove).await?)
    }

    pub async fn statfs(&self, request: &Call) -> Result<StatfsResponse> {
        let (used_bytes, free_bytes, files) = match self.caller(request).await?.client.as_ref() {
            None => (0, NOMINAL_BYTES, 0),
            Some(client) => {
                let answers = tokio::try_join!(
                    client.request(&Request::BlockManager(block_manager::Request::Space)),
                    client.layout()
                );
                let (Response::BlockManager(block_manager::Response::Space(space)), layout) =
                    answers.map_err(FuseError::from)?
                else {
                    return Err(Errno::EIO);
                };
                let copies = u64::from(layout.copies);
                (space.used_bytes / copies, space.free_bytes / copies, space.files)
            }
        };
        let (used, free) = (used_bytes / STATFS_UNIT_BYTES, free_bytes / STATFS_UNIT_BYTES);
        let mut space = StatfsResponse::default();
        (space.blocks, space.bfree, space.bavail) = (used + free, free, free);
        (space.files, space.ffree) = (files + free, free);
        (space.bsize, space.frsize, space.namelen) = (TRANSFER_BYTES, STATFS_UNIT_BYTES as u32, NAME_BYTES_MAX as u32);
        Ok(space)
    }
}
