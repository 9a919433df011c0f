//! `node join` and `node retire`: changing the namenodes of a running cluster.
//!
//! A newcomer's file is written first, since a cold start may come to wait for it. Then the cluster changes, and the other
//! files last, so none of those has a list that the cluster has not had. Either command can be run again if it was interrupted.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use pactfs_client::Client;
use pactfs_cluster::Blueprint;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::namenodes::NamenodeChange;
use pactfs_types::{Error, ErrorKind, NodeName, Role};
use serde_json::json;

use super::asking::{UNEXPECTED, require_finalized};
use super::keys_folder::{load_locked, local_cluster, start_advice};
use crate::address::{default_port, with_port};
use crate::context::Threads::One;
use crate::context::{Context, refuse_under_transaction};
use crate::output;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
const ASKING_PAUSE: Duration = Duration::from_millis(100);

pub fn join(context: &Context, dir: &Path, name: Option<NodeName>, addr: Option<String>) -> Result<()> {
    start_if_awaited(context, dir, name)?;
    let (mut blueprint, _lock) = load_locked(dir)?;
    let name = name.map_or_else(|| blueprint.next_namenode_name(), Ok)?;
    as_administrator(context, dir, async |client| {
        let listed = client.find_namenodes().await.into_iter().find(|namenode| namenode.name == name);
        ensure!(listed.is_some() || !blueprint.has_issued(name), "the name {name} has been used; choose another");
        let addr = addr.map(|addr| with_port(&addr, default_port(Role::Namenode))).or(listed.map(|it| it.addr));
        match blueprint.node(&name) {
            Ok(node) => ensure!(node.addr == addr, "{name} is at another address; give the new one a new name"),
            Err(_) => {
                let local = local_cluster(&blueprint, dir)?.filter(|_| addr.is_none());
                let spare = local.map(|cluster| cluster.spare_addr(Role::Namenode)).transpose()?;
                blueprint.add(Role::Namenode, Some(name), addr.or(spare))?;
            }
        }
        let new = blueprint.roster().namenodes.into_iter().find(|namenode| namenode.name == name);
        let new = new.with_context(|| format!("{name} is not a namenode"))?;
        blueprint.save_file_of(dir, name)?;
        see_through(client, NamenodeChange::Join(new)).await
    })?;
    blueprint.note_live_change();
    blueprint.save(dir)?;
    let node = blueprint.node(&name)?;
    context.announce(node, || start_advice(&blueprint, dir, node) + "Until it runs, a cold start would wait for it.")
}

/// A cold start waits for a newcomer that an earlier try has listed, and the join needs a commit. Nobody can tell that it has
/// never been a member, so it is not declared lost. It answers for itself, from its own folder.
fn start_if_awaited(context: &Context, dir: &Path, name: Option<NodeName>) -> Result<()> {
    let (blueprint, _) = load_locked(dir)?;
    let name = name.map_or_else(|| blueprint.next_namenode_name(), Ok)?;
    let file = Blueprint::node_file(dir, name);
    if !file.exists() || blueprint.has_issued(name) {
        return Ok(());
    }
    with_folders_client(context, dir, async |client| {
        let listed = client.find_namenodes().await.into_iter().find(|namenode| namenode.name == name);
        let Some(newcomer) = listed else { return Ok(()) };
        let is_running = async || client.request_of_namenode(name, &Request::Status, ANSWER_TIME_MAX).await.is_ok();
        if client.status().await?.coordinator.is_some() || is_running().await {
            return Ok(());
        }
        match local_cluster(&blueprint, dir)? {
            Some(cluster) => cluster.start_newcomer(name, newcomer.addr),
            None => bail!(Error::unknown(format!(
                "this is not finished, and writes wait for {name}. Start it on {} with its file {}, and run this again",
                newcomer.addr,
                file.display()
            ))),
        }
    })
}

pub fn retire(context: &Context, dir: &Path, names: &[NodeName]) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    let planned = Vec::from_iter(blueprint.nodes_of(Role::Namenode).map(|node| node.name));
    as_administrator(context, dir, async |client| {
        let listed = client.find_namenodes().await;
        for name in names {
            let is_namenode = planned.contains(name) || listed.iter().any(|it| it.name == *name);
            ensure!(is_namenode || blueprint.has_removed(*name), "{name} is not a namenode");
        }
        see_through(client, NamenodeChange::Retire(names.to_vec())).await
    })?;
    let local = local_cluster(&blueprint, dir)?;
    for name in planned.iter().filter(|name| names.contains(name)) {
        // `cluster down` would no longer know of it.
        if let Some(cluster) = &local
            && cluster.node(name)?.pid.is_some()
        {
            cluster.kill(name)?;
        }
        blueprint.remove(name)?;
    }
    blueprint.note_live_change();
    blueprint.save(dir)?;
    let files = names.iter().filter(|&&name| blueprint.has_removed(name)).map(|&name| Blueprint::node_file(dir, name));
    files.filter(|file| file.exists()).try_for_each(std::fs::remove_file)?;
    context.announce(&json!({"retired": names}), || {
        let advice = if local.is_some() { "" } else { " Stop each, and destroy its file and its data folder." };
        format!("Retired {}.{advice}", output::list(names))
    })
}

fn as_administrator(context: &Context, dir: &Path, work: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
    with_folders_client(context, dir, async |client| {
        require_finalized(client, "changing the namenodes of a running cluster").await?;
        work(client).await
    })
}

/// The cluster is the folder's, whichever `--cluster` names.
fn with_folders_client(context: &Context, dir: &Path, work: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
    refuse_under_transaction("a change to the cluster's nodes")?;
    Context { cluster: Some(Blueprint::client_file(dir)), ..context.clone() }.with_client(One, work)
}

async fn see_through(client: &Client, change: NamenodeChange) -> Result<()> {
    let began = Instant::now();
    let why = loop {
        match client.change_namenodes(&change).await {
            Ok(Response::Done) => return Ok(()),
            Ok(Response::Waiting(why)) if began.elapsed() > client.timeout() => break why,
            Ok(Response::Waiting(_)) => tokio::time::sleep(ASKING_PAUSE).await,
            Ok(_) => bail!(UNEXPECTED),
            // A step may have committed before the coordinator was lost.
            Err(error) if error.kind == ErrorKind::Unavailable => break error.message,
            Err(error) => bail!(error),
        }
    };
    bail!(Error::unknown(format!("this is not finished, so run it again: {why}")))
}
