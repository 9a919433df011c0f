//! Polling the block manager for the space in use, to see that garbage collection ends.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pactfs_client::Client;
use pactfs_types::block_manager;
use pactfs_types::coordinator::{Request, Response};

/// Waits until the datanodes hold no more than the copies of present files.
pub async fn await_reclaim(admin: &Client) -> Result<()> {
    let (copies, start) = (u64::from(admin.layout().await?.copies), Instant::now());
    loop {
        let space = space(admin).await?;
        // Sums and rounding to the disk's pages take a little beside each copy.
        let allowed = copies * (space.live_bytes + space.live_bytes / 100 + space.blocks * 8192);
        // Orphans could hide in what compression saves, so the copies are also counted as they were written.
        let held_bytes = space.used_bytes.max(space.uncompressed_bytes);
        if space.pinned_bytes + space.awaiting_reclaim_bytes == 0 && held_bytes <= allowed {
            return Ok(());
        }
        ensure!(start.elapsed() < Duration::from_secs(60), "orphans are still there after a minute: {space:?}");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

pub async fn space(admin: &Client) -> Result<block_manager::Space> {
    match admin.request(&Request::BlockManager(block_manager::Request::Space)).await? {
        Response::BlockManager(block_manager::Response::Space(space)) => Ok(space),
        _ => anyhow::bail!("the coordinator did not say how much space is used"),
    }
}
