//! Asking the coordinator's block manager for something, and polling it until that is done.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{Error, Format, block_manager};

use crate::{output, units};

/// `status` must answer quickly just when things are broken, so it does not wait out a scheduler's absence.
pub const SCHEDULER_PATIENCE: Duration = Duration::from_secs(2);
pub const UNEXPECTED: &str = "the coordinator's answer makes no sense; is it running another version of pactfs?";
const WATCH_PAUSE: Duration = Duration::from_millis(200);
/// How often a script's log is told what a command waits for.
const LOG_PAUSE: Duration = Duration::from_secs(10);

/// Repeats `request` until the block manager says that its work is done, and shows what it waits for. `begun` tells of what
/// would have changed even if it failed.
pub async fn see_through(client: &Client, mut request: block_manager::Request, begun: &mut Option<&str>) -> Result<()> {
    let (progress, mut logged_at) = (output::progress(None, "{spinner} {msg}"), Instant::now());
    loop {
        let why = match ask_block_manager(client, request.clone()).await? {
            block_manager::Response::Done => return Ok(()),
            block_manager::Response::Waiting(why) => why,
            block_manager::Response::Rebalancing { bytes_to_move } => format!("{} to go", units::size(bytes_to_move)),
            block_manager::Response::Surveying { hazard, so_far } => {
                request = match request {
                    block_manager::Request::Survey { only, .. } => block_manager::Request::Survey { only, so_far },
                    _ => bail!(UNEXPECTED),
                };
                hazard
            }
            _ => bail!(UNEXPECTED),
        };
        if why == block_manager::JUST_WRITTEN_OFF {
            *begun = Some("the datanode is written off, but not forgotten; ask again");
        }
        if progress.is_hidden() && logged_at.elapsed() >= LOG_PAUSE {
            logged_at = Instant::now();
            eprintln!("still waiting: {why}");
        }
        progress.set_message(why);
        tokio::time::sleep(WATCH_PAUSE).await;
    }
}

/// For what format 4 has added, which an earlier release could not open.
pub async fn require_finalized(client: &Client, what: &str) -> Result<()> {
    // A namenode that is not the coordinator may be behind.
    client.datanodes().await?;
    if client.status().await?.format < Format(4) { Err(Error::before_finalize(what).into()) } else { Ok(()) }
}

pub async fn ask_block_manager(client: &Client, request: block_manager::Request) -> Result<block_manager::Response> {
    match client.request(&Request::BlockManager(request)).await? {
        Response::BlockManager(response) => Ok(response),
        _ => bail!(UNEXPECTED),
    }
}
