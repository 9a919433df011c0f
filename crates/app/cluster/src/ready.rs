//! A readiness probe: asking a cluster, as any client could, whether all of its nodes have joined.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pactfs_client::{Client, ClientConfig, Options};
use pactfs_host::{Host, Network};
use pactfs_job_api::JobClient;
use pactfs_net::TlsNetwork;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::metadata_backup::{BackupResponse, LoadRequest};
use pactfs_types::{NodeName, Role, block_manager};

use crate::Blueprint;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_PAUSE: Duration = Duration::from_millis(10);
const ALIVE_CHECK_PERIOD: Duration = Duration::from_millis(500);
const ALL_BLANK: &str = "Writes wait: every namenode's folder is empty, but the datanodes hold blocks of a filesystem. \
    Stop the cluster and put the folders back; if those are lost, use `pactfs admin restore`.";

/// The nodes are running, and writes wait for a command that needs them to.
#[derive(Debug, thiserror::Error)]
#[error("the nodes are running, but writes cannot commit. {0}")]
pub struct AwaitsOperator(String);

/// Returns once a write can commit and every node has joined, or as soon as `check_alive` fails.
pub fn wait(
    blueprint: &Blueprint,
    config: &ClientConfig,
    patience: Duration,
    check_alive: impl Fn() -> Result<()> + Sync,
) -> Result<()> {
    let poll = async {
        let host = Host::current();
        let network: Arc<dyn Network> = Arc::new(TlsNetwork::new(&config.credentials)?);
        let jobs = JobClient::new(&host, &network, &config.roster, CALL_TIMEOUT);
        let options = Options { timeout: CALL_TIMEOUT, ..Options::default() };
        let client = Client::new(host, network, &config.roster, options);
        let (started, mut checked) = (Instant::now(), Instant::now());
        while let Err(missing) = check_joined(blueprint, &client, &jobs).await {
            if missing.is::<AwaitsOperator>() {
                return Err(missing);
            }
            if checked.elapsed() > ALIVE_CHECK_PERIOD {
                check_alive()?;
                checked = Instant::now();
            }
            if started.elapsed() > patience {
                bail!("the cluster is not ready after {} s: {missing}", patience.as_secs());
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
        Ok(())
    };
    // On a thread of its own, since the caller's may already be running a runtime.
    let run = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(poll);
    std::thread::scope(|scope| scope.spawn(run).join().expect("polling does not panic"))
}

async fn check_joined(blueprint: &Blueprint, client: &Client, jobs: &JobClient) -> Result<()> {
    let planned = |role| blueprint.nodes_of(role).count();
    let all_joined = |role: Role, joined: usize| {
        ensure!(joined >= planned(role), "{joined} of {} {}s have joined", planned(role), role.name());
        Ok(())
    };
    let mut status = client.status().await?;
    if status.writable {
        // This waits for each datanode's first report, which may tell of a rollback.
        client.request(&Request::BlockManager(block_manager::Request::Space)).await?;
        status = client.status().await?;
    }
    ensure!(!status.is_rolled_back, AwaitsOperator(status.advice.join(" ")));
    ensure!(status.position.0 > 0 || !awaits_restore(client, status.from).await, AwaitsOperator(ALL_BLANK.into()));
    ensure!(status.writable, "writes cannot commit. {}", status.advice.join(" "));
    all_joined(Role::Namenode, status.members.len())?;
    ensure!(status.arbiter.is_some() || planned(Role::Arbiter) == 0, "no arbiter has joined");
    all_joined(Role::Datanode, status.datanodes_live as usize)?;
    if planned(Role::Scheduler) > 0 {
        all_joined(Role::Worker, jobs.scheduler_status().await?.workers.len())?;
    }
    if planned(Role::Gateway) > 0 {
        all_joined(Role::Gateway, client.gateways().await?.iter().filter(|gateway| gateway.live).count())?;
    }
    Ok(())
}

async fn awaits_restore(client: &Client, namenode: NodeName) -> bool {
    let inspect = Request::LoadBackup(Box::new(LoadRequest::Inspect));
    let Ok(Response::Backup(answer)) = client.request_of_namenode(namenode, &inspect, CALL_TIMEOUT).await else {
        return false;
    };
    matches!(*answer, BackupResponse::Holding(it) if it.are_all_blank && !it.datanodes.is_empty())
}
