//! `flock` on a folder.
//!
//! The kernel grants that among the users of one mount, and tells us nothing. So before we serve a request we look whether its
//! process works under such a lock, and if so wait for the cluster's. What is done on the mounts under the lock then takes
//! turns, though the call itself has succeeded on both. We release it when we see that the kernel's has gone.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{Errno, LockOwner};
use pactfs_types::FsPath;
use pactfs_types::op::{Answer, Op};
use pactfs_types::open_files::{LockKind, OpenAccess};

use crate::call::Call;
use crate::fault::{FuseError, Result};
use crate::folder_table::{HeldLock, OpenFolder};
use crate::locks::{Locking, WHOLE_FILE};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opening;
use crate::processes::{has_exited, inspect, lineage, with_heirs};
use crate::tenants::Grip;
use crate::tree::Tree;

const LOOK_GAP: Duration = Duration::from_millis(20);

fn locking(file: &OpenFile) -> Locking<'_> {
    Locking { file, owner: LockOwner(file.handle.0), kind: LockKind::Flock, range: WHOLE_FILE }
}

impl Tree {
    /// Call this before anything is done for a request.
    pub async fn take_folder_locks(self: &Arc<Self>, request: &Call, tenant: usize) -> Result<()> {
        let mut folders = self.open_folders.all();
        folders.retain(|folder| folder.tenant.number == tenant);
        let lineage = if folders.is_empty() { Vec::new() } else { lineage(request.thread) };
        let Some(&caller) = lineage.first() else { return Ok(()) };
        // So that two mounts take them in one order.
        folders.sort_by_key(|folder| folder.inode);
        for folder in folders {
            let mut opened = Vec::from_iter(folder.handles.lock().values().cloned());
            opened.retain(|(_, opener)| lineage.contains(opener) || has_exited(*opener));
            let Some((node, _)) = opened.first() else { continue };
            let mut users = Vec::from_iter(opened.iter().map(|(_, opener)| *opener).chain([caller]));
            users.dedup();
            let Some(Some((process, is_exclusive))) = self.find_locker(&folder, users).await else { continue };
            let mut held = request.interruptible(folder.held.lock()).await?;
            let file = match &*held {
                Some(held) if held.is_exclusive == is_exclusive => continue,
                Some(held) => held.file.clone(),
                None => match self.open_to_lock(&folder, node, process).await {
                    // The coordinator is of an older release, or the folder has been removed.
                    Err(FuseError(Errno::EINVAL) | FuseError::STALE) => continue,
                    opened => opened?,
                },
            };
            if let Err(fault) = Box::pin(self.lock(request, &locking(&file), is_exclusive, process, true)).await {
                *held = None;
                return self.unlock(&locking(&file)).await.and(Err(fault));
            }
            *held = Some(HeldLock { file, process, is_exclusive });
        }
        Ok(())
    }

    /// The first of these processes that has the kernel's lock, and whether that is exclusive. `None` if we cannot tell.
    async fn find_locker(
        &self,
        folder: &OpenFolder,
        among: impl IntoIterator<Item = u32> + Send + 'static,
    ) -> Option<Option<(u32, bool)>> {
        let shown = self.door.kernel_file(folder.inode);
        let lock_of =
            move |process| Some((process, shown.descriptors_in(process).into_iter().find_map(|it| it.flock())?));
        inspect(move || among.into_iter().find_map(lock_of)).await
    }

    async fn open_to_lock(&self, folder: &OpenFolder, node: &Arc<Node>, process: u32) -> Result<Arc<OpenFile>> {
        let (tenant, access) = (folder.tenant.clone(), OpenAccess { read: true, write: false });
        let open = |path: &FsPath| vec![Op::Open { path: path.clone(), access, leases: false }];
        let Some(Answer::Path(path)) = self.ask(&tenant, node, open).await?.pop() else { return Err(FuseError::IO) };
        let opener =
            self.opener(Grip { tenant, path }, Opening { access, appends: false, process: Some(process) }, false);
        Ok(OpenFile::new(opener, node.clone(), 0))
    }

    /// Runs for as long as an everyday mount does.
    pub async fn tend_folder_locks(this: Weak<Self>) -> Option<()> {
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            for folder in this.upgrade()?.open_folders.all() {
                if folder.held.try_lock().is_ok_and(|held| held.is_some()) {
                    let this = this.upgrade()?;
                    tokio::spawn(async move { this.release_if_unlocked(&folder).await });
                }
            }
        }
    }

    async fn release_if_unlocked(self: &Arc<Self>, folder: &OpenFolder) -> Option<()> {
        let mut guard = folder.held.try_lock().ok()?;
        let held = guard.as_mut()?;
        let openers = Vec::from_iter(folder.handles.lock().values().map(|(_, opener)| *opener));
        let found = match openers.is_empty() {
            true => None,
            false => {
                self.find_locker(folder, [held.process].into_iter().chain(openers).chain(with_heirs(held.process)))
                    .await?
            }
        };
        match found {
            Some((process, _)) => held.process = process,
            None => _ = self.unlock(&locking(&guard.take()?.file)).await,
        }
        Some(())
    }
}
