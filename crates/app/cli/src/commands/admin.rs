//! `admin`: what an operator does about lost namenodes and about datanodes that come and go.
//!
//! The coordinator checks who is asking; nothing here does.

use anyhow::{Result, bail};
use clap::Subcommand;
use pactfs_client::Client;
use pactfs_types::coordinator::Request;
use pactfs_types::{NodeName, block_manager};
use serde_json::json;

use super::asking::{ask_block_manager, see_through};
use crate::context::Context;
use crate::output;

/// Look after namenodes and datanodes. For administrators
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs admin drain dn7 && pactfs admin forget dn7")]
#[command(defer = true)]
pub enum AdminCommand {
    /// Let writes go on without a namenode that will not return. Be sure that it is not running
    #[command(after_help = "Example:\n  pactfs admin declare-lost nn3")]
    DeclareLost {
        #[arg(required_unless_present = "withdraw")]
        namenode: Option<NodeName>,
        /// Take the declaration back
        #[arg(long, conflicts_with = "namenode")]
        withdraw: bool,
    },
    /// Wait until it is safe to take away any one disk or machine: a datanode's, a namenode's or an arbiter's
    #[command(after_help = "Example:\n  systemctl start pactfs-datanode@dn7 && pactfs admin wait-safe")]
    WaitSafe,
    /// See how far a rolling upgrade has got, and finish it
    #[command(subcommand, after_help = "Example:\n  pactfs admin upgrade status")]
    Upgrade(super::upgrade::UpgradeCommand),
    /// Move all copies off a datanode, and wait until that is done. It goes on if you stop waiting
    #[command(after_help = "Example:\n  pactfs admin drain dn7")]
    Drain { datanode: NodeName },
    /// Take a draining datanode back into service
    #[command(after_help = "Example:\n  pactfs admin undrain dn7")]
    Undrain { datanode: NodeName },
    /// Forget a stopped datanode, once its copies have been made again elsewhere
    #[command(after_help = "Example:\n  pactfs admin forget dn7")]
    Forget {
        datanode: NodeName,
        /// Give up its copies, even the last of a block
        #[arg(long)]
        force: bool,
    },
    /// Move copies off the fullest datanodes. It stops if you do
    #[command(after_help = "Example:\n  pactfs admin rebalance --within 5")]
    Rebalance {
        /// How far above the mean a disk may stay, in percent of its size
        #[arg(long, value_name = "PERCENT", default_value_t = 10)]
        within: u8,
    },
    /// Write all metadata to a file, and keep the blocks that it names. It is no copy of the files' bytes
    Backup(super::backup::BackupArgs),
    /// After the loss of every namenode's disk, bring back the filesystem as a backup has it
    Restore(super::restore::RestoreArgs),
}

impl AdminCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let (request, done) = match self {
            Self::DeclareLost { namenode, .. } => return declare_lost(context, client, namenode).await,
            Self::Upgrade(upgrade) => return upgrade.run(context, client).await,
            Self::Backup(_) => unreachable!("it may need no cluster, so it is run without one"),
            Self::Restore(restore) => return restore.run(context, client).await,
            Self::Drain { datanode } => {
                ask_block_manager(client, block_manager::Request::Drain(datanode)).await?;
                let done = format!("{datanode} is drained; stop it, then `pactfs admin forget {datanode}`");
                (block_manager::Request::Survey { only: Some(datanode), so_far: None }, done)
            }
            Self::WaitSafe => (
                block_manager::Request::Survey { only: None, so_far: None },
                "it is safe to take one disk or machine".to_owned(),
            ),
            Self::Undrain { datanode } => {
                (block_manager::Request::Undrain(datanode), format!("{datanode} is back in service"))
            }
            Self::Forget { datanode, force } => {
                (block_manager::Request::Forget { datanode, force }, format!("{datanode} is forgotten"))
            }
            Self::Rebalance { within } => {
                (block_manager::Request::Rebalance { within_percent: within }, "the datanodes are balanced".to_owned())
            }
        };
        see_through(client, request).await?;
        context.report(&json!({"done": true}), || done)
    }
}

/// There may be no coordinator, so every namenode is told.
async fn declare_lost(context: &Context, client: &Client, namenode: Option<NodeName>) -> Result<()> {
    let roster = context.config()?.roster;
    let answers = client.request_of_each_namenode(&Request::DeclareLost { namenode }).await;
    let (mut told, mut refusals) = (Vec::new(), Vec::new());
    for (asked, answer) in roster.namenodes.iter().zip(answers) {
        match answer {
            Ok(_) => told.push(asked.name),
            Err(error) => refusals.push(format!("{}: {error}", asked.name)),
        }
    }
    if told.is_empty() {
        bail!("no namenode took the declaration:\n  {}", refusals.join("\n  "));
    }
    context.report(&json!({"told": told, "not_told": refusals}), || {
        let not_told: String = refusals.iter().map(|refusal| format!("\nnot told: {refusal}")).collect();
        format!("told {}; `pactfs status` shows when writes resume{not_told}", output::list(&told))
    })
}
