//! The worker serves a task's mount, as it does a batch script's, if the stage has `mount_at` or the task has an account.
//!
//! Any other task mounts for itself. Without root that takes a user namespace, which can show only one owner and one group.
//! Here it needs neither that namespace nor the right to open `/dev/fuse`.

use std::io;

use pactfs_client::Files;
use pactfs_mount::{HostedMount, Scope};

use crate::error::{AttemptError, AttemptResult};
use crate::placement::Placement;
use crate::supervisor::pool::Supervisor;
use crate::supervisor::{CommandEnd, Exit};
use crate::work_directory::AttemptFolder;

/// Serves the attempt's transaction at the site path for as long as `run` takes.
pub(super) async fn run_on<F: Future<Output = io::Result<CommandEnd>>>(
    mut supervisor: Supervisor,
    folder: &AttemptFolder,
    placement: &Placement,
    run: impl FnOnce(Supervisor) -> F,
) -> AttemptResult<CommandEnd> {
    if placement.shown_at().is_none() {
        return Err(AttemptError::Failed("needs the site path, since it has `mount_at`".to_owned()));
    }
    let descriptors = supervisor.mount_fuse(folder.account.is_some()).await?;
    // It joins as the task's commands do, so that the attempt's timeout and its record take its calls into account.
    let mount =
        HostedMount::start(Scope::Transaction(Files::join(&folder.socket)), descriptors, folder.account).await?;
    mount.settle_for_participants(&folder.socket).await.map_err(io::Error::other)?;
    let running = async {
        let end = run(supervisor).await?;
        if end.exit == Exit::Code(0) {
            mount.finish().await.map_err(|error| AttemptError::Failed(error.to_string()))?;
        }
        Ok(end)
    };
    tokio::select! {
        biased;
        error = mount.interruption() => Err(AttemptError::Interrupted(format!("was cut short: {error}"))),
        ended = running => ended,
    }
}
