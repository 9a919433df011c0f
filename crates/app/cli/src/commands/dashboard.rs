//! `dashboard`: the link that lets a browser in.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use pactfs_net::TlsNetwork;
use pactfs_types::NodeName;
use pactfs_types::config::Roster;
use serde_json::json;
use tokio::net::TcpListener;

use super::asking::SCHEDULER_PATIENCE;
use crate::context::Context;
use crate::{output, units};

#[derive(Args)]
#[command(after_help = "\
Example:
  pactfs dashboard

Whoever has the link sees what you may see, and can change nothing. If the cluster is on other machines, the link leads
to a port on this one, from which this command carries it there encrypted until you stop it.")]
pub struct DashboardArgs {
    /// How long the link works
    #[arg(long = "for", value_name = "TIME", default_value = "12h", value_parser = units::parse_duration_or_seconds)]
    lasts: Duration,
    /// Carry it from this port, even if the cluster is on this machine [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
}

impl DashboardArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let config = context.config()?;
        let (schedulers, pass) = (&config.roster.schedulers, config.credentials.make_pass(self.lasts)?);
        ensure!(!schedulers.is_empty(), "schedulers serve the dashboard; add one with `pactfs node add`");
        let report = |url: String| {
            let link = format!("{url}#{pass}");
            context.report(&json!({"link": link, "pass": pass}), || link.clone())
        };
        let is_here = |addr: &str| addr.parse().is_ok_and(|addr: SocketAddr| addr.ip().is_loopback());
        if self.port.is_none() && schedulers.iter().all(|scheduler| is_here(&scheduler.addr)) {
            let active = context.jobs(SCHEDULER_PATIENCE)?.scheduler_status().await.ok().map(|it| it.scheduler);
            if active.is_none() {
                output::note("No scheduler is active, so the link may not open yet; see `pactfs status`.");
            }
            return report(url(&config.roster, active).expect("there are schedulers"));
        }
        let entrance = TcpListener::bind((Ipv4Addr::LOCALHOST, self.port.unwrap_or(0))).await;
        let entrance = entrance.context("cannot listen on that port; choose another")?;
        report(format!("http://{}/", entrance.local_addr()?))?;
        output::note("The link works until you stop this command with Ctrl-C.");
        match pactfs_monitor::tunnel(entrance, TlsNetwork::new(&config.credentials)?, config.roster.schedulers).await {}
    }
}

/// Every scheduler serves the page, but the active one is known to be alive.
pub fn url(roster: &Roster, active: Option<NodeName>) -> Option<String> {
    let scheduler = roster.schedulers.iter().find(|it| Some(it.name) == active).or(roster.schedulers.first())?;
    Some(format!("http://{}/", scheduler.addr))
}
