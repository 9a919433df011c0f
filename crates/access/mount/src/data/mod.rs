//! `$PACTFS_DATA`: read-only views of pinned snapshots, which share the kernel's page cache by content.
//!
//! A worker has one such mount. Each attempt gets a [`SnapshotView`], a folder in its top that only the attempt's account may enter.
//! Folders and links belong to one view. A file's node is shared by all views that have the same version of it, and that
//! never changes: so its pages are fetched once and held once, across tasks, jobs and users. The kernel bounds that cache.
//!
//! A view is led to a shared node only after the coordinator has said that its own user may read that version. Bytes enter the
//! cache only through the client, which checks their sums. A job's views share its names too, which come by the subtree.
//!
//! | module | owns |
//! |---|---|
//! | `view` | one attempt's snapshot and rights, what it has read, and what has gone wrong for it |
//! | `shared_file` | a file that views share: whose an `open` is, and who fetches |
//! | `table` | the nodes that the kernel knows, and the modes by which it keeps accounts apart |
//! | `links` | where symbolic links lead |
//! | `requests` | FUSE's requests |

mod links;
mod requests;
mod shared_file;
mod table;
mod view;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use fuser::{Config, MountOption, SessionACL, SessionUnmounter};
use nix::unistd::Uid;
use pactfs_client::TrackedSnapshot;
use pactfs_types::Error;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::janitor::Janitor;
use crate::session;
pub use links::LinkRules;
use requests::DataRequests;
use table::ViewNodes;
use view::SnapshotView;

/// Each copies pages into the cache, which one thread can do for only a few fast readers.
const THREADS: usize = 4;

/// Dropping it unmounts.
pub struct DataMount {
    folder: PathBuf,
    table: Arc<Mutex<ViewNodes>>,
    unmounter: SessionUnmounter,
    /// Closes when the kernel has ended the session.
    serving: watch::Receiver<()>,
    janitor: Janitor,
}

/// One attempt's folder. Dropping it closes that to all.
pub struct DataView {
    view: Arc<SnapshotView>,
    table: Arc<Mutex<ViewNodes>>,
    serving: watch::Receiver<()>,
}

/// To whom a view is shown.
#[derive(Clone)]
pub struct Viewer {
    /// The only account that may enter, if not our own.
    pub account: Option<u32>,
    /// Whether public files too seem to be the account's. An overlay in a user namespace can copy up no others.
    pub owns_all: bool,
    pub links: LinkRules,
}

impl DataMount {
    /// Makes `folder` if need be, and serves it on `runtime`. Only a mount that root makes admits other accounts. It blocks.
    pub fn start(folder: &Path, runtime: Handle) -> Result<Self> {
        session::clear_dead_mount(folder);
        std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let (table, mut config) = (Arc::new(Mutex::new(ViewNodes::default())), Config::default());
        config.mount_options = vec![MountOption::RO, MountOption::DefaultPermissions];
        config.acl = if Uid::effective().is_root() { SessionACL::All } else { SessionACL::Owner };
        config.n_threads = Some(THREADS);
        let (mut session, janitor) = session::mount(DataRequests::new(table.clone(), runtime), folder, config)?;
        let (unmounter, (serves, serving)) = (session.unmount_callable(), watch::channel(()));
        std::thread::Builder::new().spawn(move || {
            if let Err(error) = session.run() {
                tracing::warn!("the mount has failed: {error}");
            }
            drop(serves);
        })?;
        Ok(Self { folder: folder.to_owned(), table, unmounter, serving, janitor })
    }

    /// A child of ours, which unmounts if we are killed.
    pub fn janitor(&self) -> rustix::process::Pid {
        self.janitor.process()
    }

    pub fn is_serving(&self) -> bool {
        self.serving.has_changed().is_ok()
    }

    pub fn view(&self, snapshot: Arc<TrackedSnapshot>, viewer: Viewer) -> DataView {
        let mut table = self.table.lock();
        let top = table.new_number();
        let account = viewer.account.unwrap_or_else(|| Uid::effective().as_raw());
        let view = Arc::new(SnapshotView::new(
            snapshot,
            account,
            viewer.owns_all,
            viewer.links,
            self.folder.join(top.0.to_string()),
        ));
        table.add_top(top, &view);
        DataView { view, table: self.table.clone(), serving: self.serving.clone() }
    }
}

impl Drop for DataMount {
    fn drop(&mut self) {
        _ = self.unmounter.unmount();
    }
}

impl DataView {
    /// This process must never use it: see `session`.
    pub fn path(&self) -> &Path {
        &self.view.top
    }

    /// Resolves once a call has failed through no fault of the caller's. That is known before the caller is told.
    pub async fn failure(&self) -> Error {
        let mut serving = self.serving.clone();
        tokio::select! {
            error = self.view.failure() => error,
            _ = serving.changed() => Error::unavailable("somebody has unmounted the worker's `data` folder"),
        }
    }

    /// When the oldest call that waits for the cluster was made.
    pub fn unanswered_since(&self) -> Option<std::time::Instant> {
        self.view.unanswered_since()
    }

    /// It knows which rows the view has shown.
    pub fn snapshot(&self) -> Arc<TrackedSnapshot> {
        self.view.snapshot.clone()
    }
}

impl Drop for DataView {
    fn drop(&mut self) {
        self.view.end();
        self.table.lock().remove_view(&self.view);
    }
}
