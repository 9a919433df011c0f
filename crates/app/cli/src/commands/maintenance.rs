//! `admin maintenance`: planned absences of a machine or a rack.

use std::time::Duration;

use anyhow::{Result, bail};
use clap::{ArgGroup, Args, Subcommand};
use pactfs_client::Client;
use pactfs_types::block_manager::{HostOrRack, Maintenance, Request, Response};
use serde_json::json;

use super::asking::{UNEXPECTED, ask_block_manager, require_finalized, see_through};
use crate::context::{Context, refuse_under_transaction};
use crate::output::{row, table};
use crate::units;

#[derive(Args)]
pub struct HostOrRackFlags {
    /// All the datanodes of this machine, as `pactfs df` names it
    #[arg(long, group = "which")]
    host: Option<String>,
    /// All the datanodes of this rack
    #[arg(long, group = "which")]
    rack: Option<String>,
}

impl HostOrRackFlags {
    /// A command that has these flags needs exactly one argument of this group.
    pub fn group() -> ArgGroup {
        ArgGroup::new("which").required(true)
    }

    pub fn chosen(self) -> HostOrRack {
        self.host.map(HostOrRack::Host).or(self.rack.map(HostOrRack::Rack)).expect("the group is required")
    }
}

#[derive(Subcommand)]
pub enum MaintenanceCommand {
    /// Wait until a machine or a rack may be switched off, without its copies being made again. Run it again for more time
    ///
    /// Each block must keep two copies on different machines, or ten fragments. It first makes the copies that this takes, and is refused if other holders are away.
    #[command(group = HostOrRackFlags::group(), after_help = "Example:\n  pactfs admin maintenance start --host store3 --for 2h && ssh store3 reboot")]
    Start {
        #[command(flatten)]
        of: HostOrRackFlags,
        /// After this long, datanodes that are still down are written off. At most 7d
        #[arg(long = "for", value_name = "TIME", value_parser = units::parse_duration_or_seconds)]
        lasts: Duration,
    },
    /// Take a machine or a rack back into service. Datanodes that are still down are written off
    #[command(group = HostOrRackFlags::group(), after_help = "Example:\n  pactfs admin maintenance end --host store3")]
    End {
        #[command(flatten)]
        of: HostOrRackFlags,
    },
    /// List the machines and racks in maintenance
    #[command(after_help = "Example:\n  pactfs admin maintenance list --json")]
    List,
}

impl MaintenanceCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        require_finalized(client, "maintenance").await?;
        let (done, request) = match self {
            Self::List => return list(context, client).await,
            Self::Start { of, lasts } => {
                let (of, time) = (of.chosen(), humantime::format_duration(lasts));
                (format!("{of} may be away for {time}"), Request::StartMaintenance(Maintenance { of, lasts }))
            }
            Self::End { of } => {
                let of = of.chosen();
                (format!("{of} is not in maintenance any more"), Request::EndMaintenance(of))
            }
        };
        refuse_under_transaction("a change to the cluster's nodes")?;
        see_through(client, request, &mut None).await?;
        context.announce(&json!({"done": true}), || done)
    }
}

async fn list(context: &Context, client: &Client) -> Result<()> {
    let Response::Maintenances(all) = ask_block_manager(client, Request::Maintenances).await? else {
        bail!(UNEXPECTED)
    };
    let datanodes = client.datanodes().await?;
    let (mut objects, mut rows) = (Vec::new(), vec![row!["OF", "TIME LEFT", "DATANODES", "DOWN"]]);
    for Maintenance { of, lasts } in &all {
        let inside = || datanodes.iter().filter(|it| of.includes(&it.host, &it.rack));
        let (left_ms, count, down) =
            (lasts.as_millis() as u64, inside().count(), inside().filter(|it| !it.live).count());
        let (host, rack) = match of {
            HostOrRack::Host(host) => (Some(host), None),
            HostOrRack::Rack(rack) => (None, Some(rack)),
        };
        objects.push(json!({"host": host, "rack": rack, "left_ms": left_ms, "datanodes": count, "down": down}));
        rows.push(row![of, units::duration(left_ms), count, down]);
    }
    context.report(&objects, || table(rows))
}
