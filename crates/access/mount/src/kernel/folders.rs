//! Requests that list folders.

use fuser::asynchronous::Result;
use fuser::{FileHandle, INodeNo, ReplyDirectory};
use pactfs_types::op::Rights;

use super::KernelRequests;
use crate::call::Call;
use crate::snapshots::is_past;

impl KernelRequests {
    /// Programs open folders just to sync or enter them, so this must not read the listing.
    pub async fn opendir(&self, request: &Call, ino: INodeNo) -> Result<FileHandle> {
        if is_past(ino.0) {
            return Ok(self.tree.snapshots.open_folder(&*self.caller(request).await?, ino).await?);
        }
        let (tenant, node) = (self.caller(request).await?, self.tree.node(ino)?);
        let rights = Rights { read: true, ..Rights::default() };
        self.answer(request, self.tree.check_rights(&tenant, &node, request.thread, rights).await)?;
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
}
