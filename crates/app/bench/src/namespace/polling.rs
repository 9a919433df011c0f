//! Polling `status` until the cluster has reached a state.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pactfs_client::Client;
use pactfs_types::coordinator::Status;

const POLL_PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(3600);

/// Waits until the coordinator's account passes `test`.
pub async fn until(admin: &Client, test: impl Fn(&Status) -> bool) -> Result<()> {
    let start = Instant::now();
    while !admin.status().await.is_ok_and(|status| status.coordinator == Some(status.from) && test(&status)) {
        ensure!(start.elapsed() < PATIENCE, "the cluster did not recover; see `pactfs status`");
        tokio::time::sleep(POLL_PAUSE).await;
    }
    Ok(())
}
