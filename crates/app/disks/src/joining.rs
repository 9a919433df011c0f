//! The process's first talk with the namenodes, before it opens any disk.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pactfs_host::{Host, Network};
use pactfs_net::{CoordinatorLink, formats};
use pactfs_types::config::Roster;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{Error, FilesystemId, Format, NodeName};

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Waits for a coordinator. It halts if the cluster's format has no process with several disks.
pub async fn known_datanodes(
    host: &Host,
    network: &Arc<dyn Network>,
    roster: &Roster,
    has_filesystem: bool,
    filesystem: Option<FilesystemId>,
) -> Vec<NodeName> {
    let (link, mut said) = (CoordinatorLink::new(host, network, roster), None);
    // Namenodes that are all blank wait for this.
    let allegiance = Request::Allegiance { has_filesystem, filesystem };
    loop {
        match join(ask(host, &link), link.call_each(&allegiance, CALL_TIMEOUT)).await.0 {
            Ok((_, format)) if format < Format(4) => {
                host.halt(&Error::before_finalize("several disks in one process").to_string())
            }
            Ok((names, format)) => {
                formats::known().check("the cluster", format).unwrap_or_else(|why| host.halt(&why));
                formats::raise_in_force(format);
                return names;
            }
            Err(why) if said.as_ref() == Some(&why) => {}
            Err(why) => tracing::warn!(why = said.insert(why).as_str(), "waiting for a coordinator"),
        }
        host.sleep(RETRY_PAUSE).await;
    }
}

async fn ask(host: &Host, link: &CoordinatorLink) -> Result<(Vec<NodeName>, Format), String> {
    let deadline = host.now() + CALL_TIMEOUT;
    let (_, datanodes) = link.call(&Request::Datanodes, deadline).await.map_err(|error| error.to_string())?;
    match (datanodes, link.call(&Request::Status, deadline).await.map_err(|error| error.to_string())?.1) {
        (Response::Datanodes(all), Response::Status(status)) if status.coordinator == Some(status.from) => {
            Ok((all.iter().map(|datanode| datanode.name).collect(), status.format))
        }
        _ => Err("the coordinator has changed".to_owned()),
    }
}
