//! Snapshot reads for tasks, through `$PACTFS_DATA`. A worker has one read-only [FUSE mount](DataMount), which it makes
//! when a task first needs it. Each attempt gets a folder there that shows its job's snapshot.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use pactfs_client::TrackedSnapshot;
use pactfs_mount::{DataMount, DataView, Viewer};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::pool::SupervisorPool;

pub(crate) struct Data {
    pub folder: PathBuf,
    pub machine_folders: Arc<[PathBuf]>,
    mount: Mutex<Option<DataMount>>,
    mountings: AtomicU64,
}

impl Data {
    pub fn new(folder: PathBuf, machine_folders: &[PathBuf]) -> Self {
        Self { folder, machine_folders: machine_folders.into(), mount: Mutex::default(), mountings: 0.into() }
    }

    /// How often it has been mounted.
    pub fn mountings(&self) -> u64 {
        self.mountings.load(Ordering::SeqCst)
    }

    /// Shows `snapshot`, mounting first if need be. It blocks.
    pub fn view(
        &self,
        supervisors: &SupervisorPool,
        runtime: Handle,
        snapshot: Arc<TrackedSnapshot>,
        viewer: Viewer,
    ) -> io::Result<DataView> {
        let mut mount = self.mount.lock();
        let serving = match mount.take().filter(DataMount::is_serving) {
            Some(serving) => serving,
            None => supervisors
                .start_others(|| DataMount::start(&self.folder, runtime), DataMount::janitor)
                .inspect(|_| _ = self.mountings.fetch_add(1, Ordering::SeqCst))
                .map_err(|error| io::Error::other(format!("cannot serve `data`: {error:#}")))?,
        };
        Ok(mount.insert(serving).view(snapshot, viewer))
    }
}

/// Runs an attempt's commands. A command may take a failed read for the end of its file, or fail
/// because of it: so after one its exit means nothing, and it is stopped.
pub(crate) async fn watch<T>(
    view: Option<&DataView>,
    commands: impl Future<Output = AttemptResult<T>>,
) -> AttemptResult<T> {
    let Some(view) = view else { return commands.await };
    let ran = tokio::select! {
        error = view.failure() => Err(AttemptError::from(error)),
        ran = commands => ran,
    };
    match view.failure().now_or_never() {
        Some(error) => Err(error.into()),
        None => ran,
    }
}
