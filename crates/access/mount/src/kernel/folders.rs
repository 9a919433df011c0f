//! Requests that list folders.

use fuser::asynchronous::Result;
use fuser::{FileHandle, Generation, INodeNo, ReplyDirectory, ReplyDirectoryPlus};
use pactfs_types::op::Rights;

use super::{KernelEntry, KernelRequests};
use crate::call::Call;
use crate::nodes::Link;
use crate::snapshots::is_past;

impl KernelRequests {
    /// Programs open folders just to sync or enter them, so this must not read the listing.
    pub async fn opendir(&self, request: &Call, ino: INodeNo) -> Result<FileHandle> {
        if is_past(ino.0) {
            return Ok(self.tree.snapshots.open_folder(&*self.caller(request).await?, ino).await?);
        }
        let (tenant, node) = (self.caller(request).await?, self.tree.node(ino)?);
        // With a maximum age the listing is worth having anyway, and proves the right to it.
        let may_fetch = !self.tree.max_age.is_zero() && node.state.lock().stat.links > 0;
        if !may_fetch {
            let rights = Rights { read: true, ..Rights::default() };
            self.answer(request, self.tree.check_rights(&tenant, &node, request.thread, rights).await)?;
        } else if !self.tree.has_listed(&tenant, &node) {
            self.answer(request, self.tree.recall_or_list(&tenant, &node).await)?;
        }
        self.tree.threads.end_path(request.thread);
        let handle = FileHandle(self.tree.tick());
        self.listings.open(handle, tenant, node);
        Ok(handle)
    }

    pub async fn readdir(&self, handle: FileHandle, offset: u64, reply: &mut ReplyDirectory) -> Result<()> {
        if is_past(handle.0) {
            return Ok(self
                .tree
                .snapshots
                .list(handle, offset, |ino, next, kind, name| reply.add(ino, next, kind, name))?);
        }
        let listed = self.listings.read(&self.tree, handle, offset).await?;
        _ = listed.from(offset).any(|it| reply.add(it.number, it.next, it.kind, it.name));
        Ok(())
    }

    /// With a maximum age, this spares a lookup for each name.
    pub async fn readdirplus(&self, handle: FileHandle, offset: u64, reply: &mut ReplyDirectoryPlus) -> Result<()> {
        if is_past(handle.0) {
            let add = |ino, next, kind, name: &str| reply.add_without_attr(ino, next, kind, name);
            return Ok(self.tree.snapshots.list(handle, offset, add)?);
        }
        let listed = self.listings.read(&self.tree, handle, offset).await?;
        for it in listed.from(offset) {
            let link = Link { folder: listed.node.clone(), name: it.name.to_owned() };
            let is_full = match self.tree.recall_node(&listed.tenant, &link).await {
                Ok(Some(node)) => {
                    let KernelEntry { stat_time, name_time, attributes } = self.entry(&node);
                    let is_full =
                        reply.add_with_ttls(it.next, it.name, &stat_time, &name_time, &attributes, Generation(0));
                    if is_full {
                        self.tree.give_back(&node);
                    }
                    is_full
                }
                _ => reply.add_without_attr(it.number, it.next, it.kind, it.name),
            };
            if is_full {
                break;
            }
        }
        Ok(())
    }
}
