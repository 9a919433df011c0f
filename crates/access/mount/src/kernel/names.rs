//! Requests that look up, make, move and remove names.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use fuser::asynchronous::Result;
use fuser::{Errno, FileType, INodeNo, RenameFlags};
use pactfs_types::FsPath;
use pactfs_types::op::{IfExists, Kind, Op, Removal, Step};

use super::{KernelEntry, KernelRequests};
use crate::attributes::{NewMode, bare_folder};
use crate::call::Call;
use crate::door::DOOR_FOLDER;
use crate::fault::{self, FuseError};
use crate::nodes::{Link, Name};
use crate::snapshots::{READ_ONLY, SNAPSHOTS_FOLDER, SNAPSHOTS_NAME, is_past};
use crate::tenants::Tenants;

const DOOR_NAME_TIME: Duration = Duration::from_secs(1 << 30);

impl KernelRequests {
    pub async fn lookup(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<KernelEntry> {
        if let Some(number) = self.tree.door.find(parent, name) {
            return if self.tree.door.is_visitor(request.thread) {
                self.look_up_for_door(number)
            } else {
                Err(Errno::ENOENT)
            };
        }
        if is_past(parent.0) {
            return self.look_up_past(request, parent, name).await;
        }
        let (tenant, link) = (self.caller(request).await?, self.link_at(parent, name)?);
        let mut node = match self.tree.look_up(&tenant, &link, request.thread).await {
            // It hides nothing that somebody has stored under that name.
            Err(FuseError(Errno::ENOENT))
                if parent == INodeNo::ROOT && name == SNAPSHOTS_NAME && !self.tree.is_transaction =>
            {
                let attributes = bare_folder(SNAPSHOTS_FOLDER, 0o555);
                return Ok(KernelEntry { stat_time: Duration::ZERO, name_time: self.folder_name_time, attributes });
            }
            Err(FuseError(Errno::ENOENT)) => {
                self.tree.threads.note_missing(request.thread, &link.name);
                return Err(Errno::ENOENT);
            }
            found => self.answer(request, found)?,
        };
        if node.kind == Kind::Symlink {
            let target = node.state.lock().stat.target.clone();
            self.tree.site_links.prepare_for(&tenant.files, target).await;
        }
        if node.kind.is_special() && matches!(self.tree.tenants, Tenants::All(_)) {
            node = self.answer(request, self.tree.guard_special(&tenant, &link, node, request.thread).await)?;
        }
        Ok(self.entry(&node))
    }

    fn look_up_for_door(&self, number: INodeNo) -> Result<KernelEntry> {
        if number == DOOR_FOLDER {
            let attributes = bare_folder(number, 0o700);
            return Ok(KernelEntry { stat_time: Duration::ZERO, name_time: DOOR_NAME_TIME, attributes });
        }
        let mut nodes = self.tree.nodes.lock();
        let node = nodes.get(number).map_err(|_| Errno::ENOENT)?;
        nodes.keep(number);
        drop(nodes);
        Ok(self.entry(&node))
    }

    async fn look_up_past(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<KernelEntry> {
        let (tenant, name) = (self.caller(request).await?, Name::new(parent, name)?.name);
        let (number, stat) = self.tree.snapshots.look_up(&tenant, parent, &name).await?;
        self.tree.site_links.prepare_for(&tenant.files, stat.target.clone()).await;
        let name_time = if stat.kind == Kind::Dir { self.folder_name_time } else { Duration::ZERO };
        Ok(KernelEntry { stat_time: Duration::ZERO, name_time, attributes: self.file_attr(number, &stat) })
    }

    pub async fn readlink(&self, request: &Call, ino: INodeNo) -> Result<PathBuf> {
        if is_past(ino.0) {
            let tenant = self.caller(request).await?;
            let stored = self.tree.snapshots.read_link(&tenant, ino).await?;
            return Ok(self.tree.site_links.shown(&tenant.files, stored).await.map_err(FuseError::from)?.into());
        }
        let target = self.tree.read_link(&*self.caller(request).await?, &*self.tree.node(ino)?).await;
        Ok(self.answer(request, target)?.into())
    }

    pub async fn mkdir(&self, request: &Call, parent: INodeNo, name: &OsStr, mode: NewMode) -> Result<KernelEntry> {
        let mkdir = |path| Op::Mkdir { path, parents: false, mode: Some(mode.mode) };
        self.make(request, self.link_at(parent, name), (Kind::Dir, mode), mkdir).await
    }

    pub async fn mknod(
        &self,
        request: &Call,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: NewMode,
    ) -> Result<KernelEntry> {
        let kind = match kind {
            FileType::RegularFile => Kind::File,
            FileType::NamedPipe => Kind::Fifo,
            FileType::Socket => Kind::Socket,
            _ => return Err(Errno::EPERM),
        };
        let mknod = |path| match kind {
            Kind::File => Op::Create { path, if_exists: IfExists::Refuse, mode: Some(mode.mode) },
            _ => Op::Mknod { path, kind, mode: mode.mode },
        };
        self.make(request, self.link_at(parent, name), (kind, mode), mknod).await
    }

    pub async fn symlink(&self, request: &Call, parent: INodeNo, name: &OsStr, target: &Path) -> Result<KernelEntry> {
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let target =
            self.tree.site_links.stored(&self.caller(request).await?.files, target).await.map_err(FuseError::from)?;
        self.make(request, self.link_at(parent, name), (Kind::Symlink, NewMode { mode: 0o777, umask: 0 }), |path| {
            Op::Symlink { target, path }
        })
        .await
    }

    async fn make(
        &self,
        request: &Call,
        link: fault::Result<Link>,
        what: (Kind, NewMode),
        make: impl FnOnce(FsPath) -> Op,
    ) -> Result<KernelEntry> {
        let made = self.tree.make(&*self.changer(request).await?, &link?, what, make, |_| Step::new()).await;
        Ok(self.entry(&self.answer(request, made)?.node))
    }

    pub async fn link(&self, request: &Call, ino: INodeNo, parent: INodeNo, name: &OsStr) -> Result<KernelEntry> {
        let (node, link) = (self.tree.node(ino)?, self.link_at(parent, name)?);
        self.answer(request, self.tree.link(&*self.changer(request).await?, &node, &link, request.thread).await)?;
        Ok(self.entry(&node))
    }

    pub async fn unlink(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&*self.changer(request).await?, &self.link_at(parent, name)?, Removal::File).await?)
    }

    pub async fn rmdir(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&*self.changer(request).await?, &self.link_at(parent, name)?, Removal::EmptyFolder).await?)
    }

    pub async fn rename(
        &self,
        request: &Call,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let (old, new) = (self.link_at(parent, name)?, self.link_at(new_parent, new_name)?);
        let hides_snapshots = new_parent == INodeNo::ROOT && new_name == SNAPSHOTS_NAME && !self.tree.is_transaction;
        if hides_snapshots && self.tree.nodes.lock().at(&new).is_none() {
            return Err(READ_ONLY.into());
        }
        Ok(self.tree.rename(&*self.changer(request).await?, &old, &new, flags.is_empty(), request.thread).await?)
    }
}
