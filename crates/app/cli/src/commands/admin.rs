//! `admin`: what an operator does about lost namenodes and about datanodes and workers that come and go.
//!
//! The coordinator or the scheduler checks who is asking; nothing here does.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use clap::Subcommand;
use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::datanode::DatanodeInfo;
use pactfs_types::{Error, NodeName, block_manager};
use serde_json::json;

use super::asking::{UNEXPECTED, ask_block_manager, require_finalized, see_through};
use super::maintenance::{HostOrRackFlags, MaintenanceCommand};
use crate::context::Context;
use crate::output;

/// Look after namenodes, datanodes and workers. For administrators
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
    /// After the namenodes were restored on purpose: give up the newer commits, and let writes go on
    ///
    /// Without --yes it only says which commits and blocks would be given up.
    #[command(after_help = "Example:\n  pactfs admin accept-rollback --yes")]
    AcceptRollback {
        /// Do it. The newer blocks are then deleted, for good
        #[arg(long)]
        yes: bool,
    },
    /// Write all metadata to a file, and keep the blocks that it names. It is no copy of the files' bytes
    #[command(after_help = "Example:\n  pactfs admin backup /backups/$(date +%F)")]
    Backup(super::metadata_backup::MetadataBackupArgs),
    /// After the loss of every namenode's disk, bring back the filesystem as a backup has it
    #[command(after_help = "Example:\n  pactfs admin restore /backups/2027-01-05 && pactfs admin restore --finish")]
    Restore(super::restore::RestoreArgs),
    /// Put the commits of a `log/*.cut` back into a stopped namenode's log. Run it on that machine, as the folder's owner
    #[command(
        after_help = "Example:\n  pactfs admin recover-cut 812-7-3fa9.cut --config nn1.toml --data /var/lib/pactfs/nn1"
    )]
    RecoverCut(super::recover_cut::RecoverCutArgs),
    /// Wait until it is safe to take away any one disk or machine: a datanode's, a namenode's or an arbiter's
    ///
    /// If there are several racks, it also waits until every block is in two. If all datanodes are on one machine, that machine can never be taken, but one of its disks can.
    #[command(after_help = "Example:\n  systemctl start pactfs-datanode@dn7 && pactfs admin wait-safe")]
    WaitSafe,
    /// See how far a rolling upgrade has got, and finish it
    #[command(subcommand, after_help = "Example:\n  pactfs admin upgrade status")]
    Upgrade(super::upgrade::UpgradeCommand),
    /// Let a machine or a rack be away for a while, as for a reboot, at no cost in repair
    #[command(subcommand, after_help = "Example:\n  pactfs admin maintenance start --rack r2 --for 2h")]
    Maintenance(MaintenanceCommand),
    /// Move all copies off a datanode, a machine or a rack, and wait until that is done. It goes on if you stop waiting
    #[command(group = HostOrRackFlags::group(), after_help = "Example:\n  pactfs admin drain dn7")]
    Drain {
        #[arg(group = "which")]
        datanode: Option<NodeName>,
        #[command(flatten)]
        all: HostOrRackFlags,
    },
    /// Take draining datanodes back into service
    #[command(group = HostOrRackFlags::group(), after_help = "Example:\n  pactfs admin undrain dn7")]
    Undrain {
        #[arg(group = "which")]
        datanode: Option<NodeName>,
        #[command(flatten)]
        all: HostOrRackFlags,
    },
    /// Give a worker no new tasks, and wait until those that it runs have ended. It stays drained, through restarts too
    #[command(after_help = "Example:\n  pactfs admin drain-worker worker7 && ssh node7 reboot")]
    DrainWorker { worker: NodeName },
    /// Take a drained worker back into service
    #[command(after_help = "Example:\n  pactfs admin undrain-worker worker7")]
    UndrainWorker { worker: NodeName },
    /// Forget a stopped datanode, once its copies have been made again elsewhere
    #[command(after_help = "Example:\n  pactfs admin forget dn7")]
    Forget {
        datanode: NodeName,
        // Lets a datanode be forgotten although blocks are lost; there is no gain to measure. Off, since its disk may
        // have their last copies. Turn it on only when that disk is gone for good. See
        // journal/bugs/forget-gives-up-last-copies.md.
        /// Give up its copies, even the last of a block
        #[arg(long)]
        force: bool,
    },
    /// Record that a machine is in another rack. Its datanodes take no copies while their --rack says otherwise
    #[command(after_help = "Example:\n  pactfs admin set-rack store3 r2")]
    SetRack {
        /// The machine, as `pactfs df` names it
        host: String,
        rack: String,
    },
    /// Set the folder at which login nodes, tasks and batch scripts see the filesystem. Links that begin with it lead to the top
    #[command(after_help = "Example:\n  pactfs admin set-site-path /pactfs")]
    SetSitePath(super::site::SetSiteArgs),
    /// Move copies off the fullest datanodes, faster than the cluster does by itself. It stops if you do
    #[command(after_help = "Example:\n  pactfs admin rebalance --within 5")]
    Rebalance {
        /// How far above the mean a disk may stay, in percent of its size
        #[arg(long, value_name = "PERCENT", default_value_t = 10)]
        within: u8,
    },
}

fn is_one_machine(datanodes: &[DatanodeInfo]) -> bool {
    let in_service = datanodes.iter().filter(|datanode| datanode.live && !datanode.draining);
    BTreeSet::from_iter(in_service.map(|datanode| &datanode.host)).len() == 1
}

impl AdminCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let is_wait_safe = matches!(self, Self::WaitSafe);
        if !is_wait_safe
            && !matches!(self, Self::Maintenance(_) | Self::Upgrade(super::upgrade::UpgradeCommand::Status))
        {
            crate::context::refuse_under_transaction("a change to the cluster's nodes")?;
        }
        let (request, mut done) = match self {
            Self::DeclareLost { namenode, .. } => return declare_lost(context, client, namenode).await,
            Self::AcceptRollback { yes } => return super::rollback::accept(context, client, yes).await,
            Self::Restore(restore) => return restore.run(context, client).await,
            Self::RecoverCut(_) | Self::Backup(_) => unreachable!("it may need no client"),
            Self::Upgrade(upgrade) => return upgrade.run(context, client).await,
            Self::SetSitePath(site) => return site.run(context, client).await,
            Self::DrainWorker { worker } => return set_worker_drained(context, worker, true).await,
            Self::UndrainWorker { worker } => return set_worker_drained(context, worker, false).await,
            Self::Maintenance(maintenance) => return maintenance.run(context, client).await,
            Self::Drain { datanode: Some(datanode), .. } => {
                ask_block_manager(client, block_manager::Request::Drain(datanode)).await?;
                await_drained(client, |it| it.name == datanode).await?;
                let done = || format!("{datanode} is drained; stop it, then `pactfs admin forget {datanode}`");
                return context.announce(&json!({"done": true}), done);
            }
            Self::Drain { datanode: None, all } => {
                let of = all.chosen();
                require_finalized(client, "draining a machine or a rack").await?;
                ask_block_manager(client, block_manager::Request::SetDraining { of: of.clone(), draining: true })
                    .await?;
                let names = await_drained(client, |it| of.includes(&it.host, &it.rack)).await?;
                let done =
                    || format!("{of} is drained; stop it, then `pactfs admin forget` each of {}", output::list(&names));
                return context.announce(&json!({"done": true, "datanodes": names}), done);
            }
            Self::WaitSafe => (
                block_manager::Request::Survey { only: None, so_far: None },
                "it is safe to take one disk or machine".to_owned(),
            ),
            Self::Undrain { datanode: None, all } => {
                let of = all.chosen();
                require_finalized(client, "draining a machine or a rack").await?;
                let done = format!("{of} is back in service");
                (block_manager::Request::SetDraining { of, draining: false }, done)
            }
            Self::Undrain { datanode: Some(datanode), .. } => {
                (block_manager::Request::Undrain(datanode), format!("{datanode} is back in service"))
            }
            Self::Forget { datanode, force } => {
                // It is no error, so that the command can be run again.
                let done = match client.datanodes().await?.iter().any(|it| it.name == datanode) {
                    true => format!("{datanode} is forgotten"),
                    false => format!("no datanode is called {datanode}; `pactfs df` lists them"),
                };
                (block_manager::Request::Forget { datanode, force }, done)
            }
            Self::SetRack { host, rack } => {
                let done = format!("{host} is in rack {rack}; restart any of its datanodes that names another");
                (block_manager::Request::SetRack { host, rack }, done)
            }
            Self::Rebalance { within } => {
                (block_manager::Request::Rebalance { within_percent: within }, "the datanodes are balanced".to_owned())
            }
        };
        let mut begun = None;
        see_through(client, request, &mut begun).await.map_err(|error| match begun {
            Some(begun) => Error::unknown(format!("{begun} ({error:#})")).into(),
            None => error,
        })?;
        if is_wait_safe && is_one_machine(&client.datanodes().await.unwrap_or_default()) {
            done = "it is safe to take one disk, or a machine without datanodes; those are all on one".to_owned();
        }
        context.announce(&json!({"done": true}), || done)
    }
}

/// Returns the datanodes that it waited for. Any that joins meanwhile is drained too, since copies may have moved onto it.
async fn await_drained(client: &Client, is_meant: impl Fn(&DatanodeInfo) -> bool) -> Result<Vec<NodeName>> {
    let waiting = async {
        let mut drained = Vec::new();
        loop {
            let mut left = client.datanodes().await?;
            left.retain(|it| is_meant(it) && !drained.contains(&it.name));
            if left.is_empty() {
                return anyhow::Ok(drained);
            }
            for newcomer in left.iter().filter(|it| !it.draining) {
                ask_block_manager(client, block_manager::Request::Drain(newcomer.name)).await?;
            }
            for DatanodeInfo { name, .. } in left {
                see_through(client, block_manager::Request::Survey { only: Some(name), so_far: None }, &mut None)
                    .await?;
                drained.push(name);
            }
        }
    };
    let begun = |error: anyhow::Error| match error.downcast_ref::<Error>() {
        Some(refusal) if !refusal.kind.ends_transaction() => {
            Error::unknown(format!("{refusal}; `pactfs df` shows which datanodes are still draining"))
        }
        _ => Error::unknown(format!("the drain has begun, and goes on; ask again to wait for it ({error:#})")),
    };
    Ok(waiting.await.map_err(begun)?)
}

async fn set_worker_drained(context: &Context, worker: NodeName, is_drained: bool) -> Result<()> {
    let jobs = context.jobs(context.timeout)?;
    jobs.set_drained(worker, is_drained).await?;
    if !is_drained {
        return context.announce(&json!({"done": true}), || format!("{worker} is back in service"));
    }
    jobs.await_drained(worker).await.map_err(|error| match error.kind.ends_transaction() {
        true => Error::unknown(format!("the drain has begun, and goes on; ask again to wait for it ({error})")),
        false => error,
    })?;
    let done = || format!("{worker} is drained; `pactfs admin undrain-worker {worker}` takes it back");
    context.announce(&json!({"done": true}), done)
}

/// There may be no coordinator, so every namenode is told.
async fn declare_lost(context: &Context, client: &Client, namenode: Option<NodeName>) -> Result<()> {
    let namenodes = client.find_namenodes().await;
    let answers = client.request_of_each_namenode(&Request::DeclareLost { namenode }).await;
    let (mut told, mut refusals, mut declared) = (Vec::new(), Vec::new(), Vec::new());
    for (asked, answer) in namenodes.iter().zip(answers) {
        match answer {
            Ok(Response::Declared(before)) => {
                told.push(asked.name);
                declared.extend(before);
            }
            Ok(_) => bail!(UNEXPECTED),
            Err(error) => refusals.push(format!("{}: {error}", asked.name)),
        }
    }
    if told.is_empty() {
        bail!("no namenode took the declaration:\n  {}", refusals.join("\n  "));
    }
    // The lost one cannot have declared itself.
    let is_settled = |name| told.contains(name) || declared.contains(name);
    if namenode.is_none() && !namenodes.iter().all(|it| is_settled(&it.name)) {
        let why = format!("a namenode that was not told may still hold the declaration:\n  {}", refusals.join("\n  "));
        bail!(Error::unknown(why));
    }
    context.announce(&json!({"told": told, "not_told": refusals}), || {
        let not_told: String = refusals.iter().map(|refusal| format!("\nnot told: {refusal}")).collect();
        format!("told {}; `pactfs status` shows when writes resume{not_told}", output::list(&told))
    })
}
