//! Who works under a lock, and by which open files. A lock protects all that they do, to its own file or to any other.
//!
//! They are the process that asked for it, the one that opened its file, and whoever has inherited from those. With flock(1) one
//! process takes the lock and another does the work.

use std::sync::Arc;

use futures::{StreamExt, stream};
use pactfs_client::LockHolder;
use pactfs_types::ErrorKind;
use rustc_hash::FxHashMap;

use crate::fault::{FuseError, Result};
use crate::fences::Fence;
use crate::lock_table::Taking;
use crate::names::find_path;
use crate::nodes::{Link, Node, join};
use crate::open_file::OpenFile;
use crate::opener::Opener;
use crate::processes::{Descriptor, first_open_in, has_exited, has_one_thread, inspect, lineage};
use crate::tree::{Tree, describe};

/// Each may need a thread for the door.
const COMMITS_AT_ONCE_MAX: usize = 32;

impl Tree {
    /// The session of the oldest exclusive lock under which the thread works.
    pub async fn fence_of(&self, tenant: usize, thread: u32) -> Option<LockHolder> {
        let mut fences = Some(self.fences.of_tenant(tenant)).filter(|fences| !fences.is_empty())?;
        let lineage = lineage(thread);
        if let Some(fence) = fences.iter().find(|fence| fence.processes.iter().any(|it| lineage.contains(it))) {
            return Some(fence.holder.clone());
        }
        // An orphan is known by a descriptor of the locked file, unless it has opened that itself.
        let is_own = |file: &Opener| file.process.is_some_and(|it| lineage.contains(&it));
        let has_opened = |fence: &Fence| {
            let versions = self.nodes.lock().of_inode(fence.file);
            versions.iter().any(|version| version.state.lock().files.iter().any(is_own))
        };
        fences.retain(|fence| !has_opened(fence));
        fences.first()?;
        let files = Vec::from_iter(fences.iter().map(|fence| self.door.kernel_file(fence.file)));
        let place = inspect(move || first_open_in(thread, &files)).await??;
        Some(fences.swap_remove(place).holder)
    }

    /// As `fence_of`, and remembered for the next write.
    pub async fn fence_of_writer(&self, file: &OpenFile, thread: u32) -> Option<LockHolder> {
        let (asked, (answered, known)) = ((thread, self.fences.changes()), file.fence.lock().clone());
        if asked == answered {
            return known;
        }
        let fence = self.fence_of(file.grip.tenant.number, thread).await;
        *file.fence.lock() = (asked, fence.clone());
        fence
    }

    /// For an edit that names no thread, as a mapping's stores do not.
    pub async fn fence_of_opener(&self, file: &OpenFile) -> Option<LockHolder> {
        self.fence_of_writer(file, file.process?).await
    }

    /// Finds the open files by which a process reads this file, and which it has not opened itself.
    pub async fn note_inherited_readers(&self, node: &Node, process: u32) -> Result<()> {
        let versions = self.versions_of(node);
        let mut others = Vec::from_iter(versions.iter().flat_map(|version| {
            let state = version.state.lock();
            let others = state.files.iter().filter(|it| it.access.read && !it.is_reader_in(process));
            Vec::from_iter(others.filter_map(|it| Some((it.handle, it.process?))))
        }));
        let lineage = if others.is_empty() { Vec::new() } else { lineage(process) };
        others.retain(|(_, opener)| lineage.contains(opener) || has_exited(*opener));
        if others.is_empty() || self.is_transaction {
            return Ok(());
        }
        let descriptors = self.door.descriptors_in(process, node.inode).await.map_err(|error| {
            tracing::warn!("cannot find the descriptors that a lock on {} covers: {error}", describe(node));
            FuseError::IO
        })?;
        for (version, writes) in versions.iter().flat_map(|version| [(version, false), (version, true)]) {
            let mut distinct = Vec::<Descriptor>::new();
            for (found, _) in
                descriptors.iter().filter(|(it, at)| *at == version.number && it.access() == (true, writes))
            {
                if !distinct.iter().any(|other| other.shares_open_file_with(*found)) {
                    distinct.push(*found);
                }
            }
            let state = &mut *version.state.lock();
            let alike = Vec::from_iter(state.files.iter_mut().filter(|it| it.access.write == writes));
            if distinct.len() > alike.iter().filter(|it| it.is_reader_in(process)).count() {
                for file in alike.into_iter().filter(|it| others.iter().any(|(handle, _)| *handle == it.handle)) {
                    file.heirs.retain(|&heir| !has_exited(heir));
                    file.heirs.push(process);
                }
            }
        }
        Ok(())
    }

    /// Commits what the users of a lock, which was taken through `file`, have written to any file since.
    pub async fn commit_users_writes(
        self: &Arc<Self>,
        file: &OpenFile,
        taking: Taking,
        but_its_own: bool,
    ) -> Result<()> {
        let mut lineages = FxHashMap::default();
        let mut descends = |heir, from| lineages.entry(heir).or_insert_with(|| lineage(heir)).contains(&from);
        let lockers = [taking.process, file.process.unwrap_or(taking.process)];
        let mut nodes = self.active_nodes();
        nodes.retain(|node| {
            let state = node.state.lock();
            let is_unsaved = state.is_dirty() || (state.has_untold_loss() && state.has_writers());
            let is_due =
                (is_unsaved && state.edited_at > taking.tick) || (state.may_have_stores() && state.loss.is_none());
            if !is_due || state.is_private || (but_its_own && node.inode == file.node.inode) {
                return false;
            }
            let openers = Vec::from_iter(state.files.iter().filter(|it| it.access.write).map(|it| it.process));
            drop(state);
            let mut is_user = |it| lockers.iter().any(|&by| descends(it, by) || descends(by, it)) || has_exited(it);
            openers.is_empty() || openers.into_iter().any(|opener| opener.is_none_or(&mut is_user))
        });
        let commits = Vec::from_iter(nodes.iter().map(|node| self.commit_since(node, taking)));
        let results: Vec<_> = stream::iter(commits).buffer_unordered(COMMITS_AT_ONCE_MAX).collect().await;
        results.into_iter().collect()
    }

    async fn commit_since(self: &Arc<Self>, node: &Arc<Node>, taking: Taking) -> Result<()> {
        let collected = self.collect_stores(node).await;
        let is_written = node.state.lock().edited_at > taking.tick;
        let Err(fault) = collected.and(if is_written { self.flush(node, None).await } else { Ok(()) }) else {
            return Ok(());
        };
        // Writes to a file that has been removed are as good as made just before. The next holder misses those to one that has been replaced.
        if node.state.lock().stat.links == 0 && !is_replaced(node).await {
            return Ok(());
        }
        let (is_fenced, is_lockers, has_writers) = {
            let state = node.state.lock();
            (state.layers().any(|it| it.fence.is_some()), state.last_writer == taking.thread, state.has_writers())
        };
        // They must not commit once another may have had the lock.
        if is_fenced {
            self.lose(node, fault);
        }
        // Another thread may be writing an outdated file that has nothing to do with the lock. It will hear of that itself.
        let is_anothers = fault == FuseError::STALE && !has_one_thread(taking.process);
        if !is_lockers && (is_anothers || !has_writers) { Ok(()) } else { Err(fault) }
    }
}

/// Whether another file has a name by which this removed one was known. In doubt it has.
async fn is_replaced(node: &Node) -> bool {
    let Some(tenant) = node.state.lock().layers().next().map(|layer| layer.author.tenant.clone()) else { return false };
    for Link { folder, name } in node.names() {
        let path = match find_path(&tenant.files, &folder).await.and_then(|folder| join(&folder, &name)) {
            Ok(path) => path,
            // Its folder has been removed, and may have been replaced too.
            Err(_) => match folder.path().and_then(|folder| join(&folder, &name)) {
                Ok(path) => path,
                Err(_) => continue,
            },
        };
        match tenant.files.lstat(&path).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => {}
            _ => return true,
        }
    }
    false
}
