//! Polling for the cluster's format in force, which every node does beside its work.
//!
//! A namenode reads it in its own store. Any node also asks the namenodes: when it starts, whenever an administrator
//! asks about it, and now and then for as long as an upgrade is pending. So between upgrades this sends nothing.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result};
use futures::future::join_all;
use pactfs_host::Network;
use pactfs_net::{KnownNamenodes, TlsNetwork, formats};
use pactfs_types::{Backoff, Format, Role};
use tokio::time::sleep;

const STORE_PAUSE: Duration = Duration::from_millis(200);
const ASKING: Backoff = Backoff { first: Duration::from_secs(2), max: Duration::from_secs(60) };
/// Schedulers are few, and store records as soon as a new cluster has been made.
const SCHEDULERS_ASKING: Backoff = Backoff { first: Duration::from_millis(50), max: Duration::from_secs(5) };

/// Keeps a node's process, and its data folders if it has any, in step with the cluster's format.
pub struct Follower<Mark> {
    pub role: Role,
    pub network: Arc<TlsNetwork>,
    pub namenodes: KnownNamenodes,
    /// Marks the folders with a format.
    pub mark: Mark,
}

impl<Mark: AsyncFn(Format) -> io::Result<()>> Follower<Mark> {
    /// Runs until the node must stop, and returns why. `stored` gives the format that a namenode's own store has.
    pub async fn run(&self, stored: impl Fn() -> Option<Format>) -> Error {
        let (mut pause, mut has_heard) = (Duration::ZERO, false);
        let asking = async {
            loop {
                has_heard |= self.ask_namenodes().await?;
                pause = if self.role == Role::Scheduler { SCHEDULERS_ASKING } else { ASKING }.after(pause);
                tokio::select! {
                    () = formats::asked_by_admin() => {}
                    () = sleep(pause), if !has_heard || formats::in_force() < formats::known().newest => {}
                }
            }
        };
        let reading = async {
            loop {
                if let Some(format) = stored() {
                    self.adopt(format).await?;
                }
                sleep(STORE_PAUSE).await;
            }
        };
        let Err::<Infallible, _>(why) = tokio::select! {
            stopped = asking => stopped,
            stopped = reading, if self.role == Role::Namenode => stopped,
        };
        why
    }

    /// Returns whether any other namenode answered.
    async fn ask_namenodes(&self) -> Result<bool> {
        let me = &self.network.identity().name;
        let namenodes = self.namenodes.addresses();
        let others = namenodes.iter().filter(|namenode| *namenode.name != **me);
        let answers = join_all(others.map(|namenode| self.network.about(&namenode.addr, Role::Namenode))).await;
        // A format that one of them has heard of is final. An older one may only be stale.
        let Some(newest) = answers.iter().flatten().map(|about| about.in_force).max() else { return Ok(false) };
        self.adopt(newest).await?;
        Ok(true)
    }

    async fn adopt(&self, format: Format) -> Result<()> {
        formats::known().check("the cluster", format).map_err(Error::msg)?;
        if format <= formats::in_force() {
            return Ok(());
        }
        // On this task, since two writers of the mark would share its draft.
        if let Err(error) = (self.mark)(format).await {
            tracing::warn!(%error, %format, "cannot mark the data folder with the cluster's format; trying on");
            sleep(ASKING.first).await;
            return Ok(());
        }
        tracing::info!(%format, "a new format is in force");
        formats::raise_in_force(format);
        Ok(())
    }
}
