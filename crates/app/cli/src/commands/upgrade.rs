//! `admin upgrade`: how far a rolling upgrade has got, and the commit that ends it.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use clap::Subcommand;
use pactfs_client::Client;
use pactfs_net::TlsNetwork;
use pactfs_types::Format;
use pactfs_types::coordinator::Request;
use pactfs_upgrade::Rollout;
use serde_json::json;

use crate::context::Context;
use crate::output::{self, list, or_dash, row, table};

const WATCH_PAUSE: Duration = Duration::from_millis(200);
const NO_NAMENODE: &str = "no namenode answered; `pactfs status` says what is missing";

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Show the cluster's format, and the formats that each node's program knows
    #[command(after_help = "Example:\n  pactfs admin upgrade status --json")]
    Status,
    /// Put the new format in force, once every node knows it. No node can go back to the old program afterwards
    #[command(after_help = "Example:\n  pactfs admin upgrade finalize")]
    Finalize {
        /// Go on though some nodes do not answer. They are refused until they have the new program
        #[arg(long)]
        force: bool,
    },
}

impl UpgradeCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let mut config = context.config()?;
        config.roster.namenodes = client.find_namenodes().await;
        let (network, jobs) = (TlsNetwork::new(&config.credentials)?, context.jobs(context.timeout)?);
        let survey = async || Rollout::survey(&network, &config.roster, client, &jobs).await;
        let rollout = survey().await;
        let (in_force, target) = (rollout.in_force().context(NO_NAMENODE)?, rollout.target());
        let Self::Finalize { force } = self else { return show(context, &rollout, in_force) };

        if in_force < target {
            let obstacles = obstacles(&rollout, force);
            ensure!(obstacles.is_empty(), "nothing was changed, because:\n  {}", obstacles.join("\n  "));
        }
        // Even if it is in force already, so that only a commit is ever reported as success.
        client.request(&Request::Finalize(target)).await?;
        // Being asked makes each node ask the namenodes.
        let (began, mut unaware) = (Instant::now(), rollout.unaware_of(target));
        while !unaware.is_empty() && began.elapsed() < context.timeout {
            tokio::time::sleep(WATCH_PAUSE).await;
            unaware = survey().await.unaware_of(target);
        }
        if !unaware.is_empty() {
            output::note(format!("these nodes have yet to hear of it, and their logs say why: {}", list(&unaware)));
        }
        context.announce(&json!({"format": target, "changed": in_force < target, "unaware": unaware}), || {
            format!("format {target} is in force{}", if in_force < target { "" } else { " already" })
        })
    }
}

/// What stands in the way of finalizing, a sentence each.
fn obstacles(rollout: &Rollout, force: bool) -> Vec<String> {
    let (outdated, silent, target) = (rollout.outdated(), rollout.silent(), rollout.target());
    let mut obstacles = if force { Vec::new() } else { rollout.gaps.clone() };
    if !outdated.is_empty() {
        obstacles.push(format!("these nodes do not know format {target}, so upgrade them: {}", list(&outdated)));
    }
    if !silent.is_empty() && !force {
        obstacles.push(format!("these nodes do not answer, so start them or finalize with --force: {}", list(&silent)));
    }
    obstacles
}

fn show(context: &Context, rollout: &Rollout, in_force: Format) -> Result<()> {
    let target = rollout.target();
    let obstacles = if in_force < target { obstacles(rollout, false) } else { Vec::new() };
    let (state, verdict) = match (in_force < target, obstacles.is_empty()) {
        (false, _) => ("finalized", "No upgrade is pending.".to_owned()),
        (true, true) => {
            ("ready", format!("Every node knows format {target}; `pactfs admin upgrade finalize` is next."))
        }
        (true, false) => ("pending", format!("Format {target} cannot be finalized yet:\n  {}", obstacles.join("\n  "))),
    };
    let report =
        json!({"state": state, "format": in_force, "target": target, "obstacles": obstacles, "nodes": rollout.nodes});
    context.report(&report, || {
        let rows = rollout.nodes.iter().map(|node| {
            let about = node.about.as_ref();
            let knows = about.map(|it| it.known.to_string()).or(node.error.clone());
            let (release, heard) = (about.map(|it| &it.release), about.map(|it| it.in_force));
            row![node.name, node.role.name(), or_dash(release), or_dash(heard), or_dash(knows)]
        });
        let nodes = table([row!["NAME", "ROLE", "RELEASE", "IN FORCE", "KNOWS"]].into_iter().chain(rows));
        format!("{}\n\nFormat {in_force} is in force. {verdict}", nodes.trim_end())
    })
}
