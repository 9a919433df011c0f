//! `$PACTFS_DATA`: the worker's one [data mount](DataMount), made when a task first needs it, and each attempt's view there.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures::FutureExt;
use pactfs_host::Host;
use pactfs_mount::{DataMount, DataView};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::setback::{Fallible, Setback};
use super::{LocalJob, Processes};

pub(super) struct Data {
    folder: PathBuf,
    mount: Mutex<Option<DataMount>>,
}

impl Data {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, mount: Mutex::default() }
    }

    pub async fn view(
        host: &Host,
        processes: &Arc<Processes>,
        job: &Arc<LocalJob>,
        account: Option<u32>,
    ) -> Fallible<DataView> {
        let (processes, job, runtime) = (processes.clone(), job.clone(), Handle::current());
        let view = move || {
            let mut mount = processes.data.mount.lock();
            let serving = match mount.take().filter(DataMount::is_serving) {
                Some(serving) => serving,
                None => processes
                    .wardens
                    .start_others(|| DataMount::start(&processes.data.folder, runtime), DataMount::janitor)
                    .map_err(|error| io::Error::other(format!("cannot serve `data`: {error:#}")))?,
            };
            Ok(mount.insert(serving).view(&job.client, &job.job.pin, account))
        };
        host.blocking(view).await
    }
}

/// Runs an attempt's commands. A command may take a failed read for the end of its file, or fail
/// because of it: so after one its exit means nothing, and it is stopped.
pub(super) async fn watch<T>(view: Option<&DataView>, commands: impl Future<Output = Fallible<T>>) -> Fallible<T> {
    let Some(view) = view else { return commands.await };
    let ran = tokio::select! {
        error = view.failure() => Err(Setback::from(error)),
        ran = commands => ran,
    };
    match view.failure().now_or_never() {
        Some(error) => Err(error.into()),
        None => ran,
    }
}
