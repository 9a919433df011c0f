//! Test doubles: datanodes that hold no bytes, so that one disk can hold the records of petabytes.
//!
//! They report and sign receipts as real ones do, and claim to hold whatever the rows list or the block manager has them fetch.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pactfs_client::ClientConfig;
use pactfs_cluster::{Blueprint, NodeConfig, Secrets};
use pactfs_host::{Host, Network, Task};
use pactfs_net::{CoordinatorLink, TlsNetwork};
use pactfs_types::block_manager::{Checked, Fetch, Location, News, Report, StoredCopy};
use pactfs_types::checksum::BlockSum;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::ticket::{Key, Receipt, Signed};
use pactfs_types::{BlockId, CopyId, Identity, Incarnation, NodeName, Role};

pub const PHANTOMS: usize = 500;
pub const ADDR_SUFFIX: &str = ".invalid:7003";
const RACKS: usize = 25;
pub const COPIES: usize = 3;
const INCARNATION: Incarnation = Incarnation(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

/// Signs for all of them.
pub struct Notary(Vec<(NodeName, Key)>);

/// `keys` is the cluster's own folder. Each phantom reports until its task is dropped, and has room until `are_closed` is set.
pub fn start(
    keys: &Path,
    config: &ClientConfig,
    are_closed: &Arc<AtomicBool>,
) -> Result<(Notary, BTreeMap<NodeName, Task>)> {
    let namenode = config.roster.namenodes.first().context("the cluster has no namenode")?.name;
    let Some(Secrets::Namenode { master_key, .. }) = NodeConfig::load(&Blueprint::node_file(keys, namenode))?.secrets
    else {
        bail!("the file of {namenode} lacks its keys");
    };
    let authority = config.authority.as_ref().context("benchmarks need the administrator's client file")?;
    let (host, mut signers, mut tasks) = (Host::current(), Vec::new(), BTreeMap::new());
    for number in 0..PHANTOMS {
        let name: NodeName = format!("dn{number}").parse()?;
        let network: Arc<dyn Network> =
            Arc::new(TlsNetwork::new(&authority.issue(&Identity::new(Role::Datanode, &name))?)?);
        let rack = format!("rack{}", number % RACKS);
        let location = Location { addr: format!("{name}{ADDR_SUFFIX}"), host: name.to_string(), rack };
        let link = CoordinatorLink::new(&host, &network, &config.roster);
        tasks.insert(name, host.spawn(report(host.clone(), link, location, are_closed.clone())));
        signers.push((name, master_key.for_receipts_of(name)));
    }
    Ok((Notary(signers), tasks))
}

impl Notary {
    /// From phantoms drawn at random, in different racks.
    pub fn receipts(&self, block: BlockId, bytes: u32) -> impl Iterator<Item = Signed<Receipt>> {
        let (first_rack, checksum) =
            (rand::random_range(0..RACKS), BlockSum(rand::random(), pactfs_types::checksum::SumKind::Keyed));
        (first_rack..first_rack + COPIES).map(move |rack| {
            let (datanode, key) = &self.0[rand::random_range(0..PHANTOMS / RACKS) * RACKS + rack % RACKS];
            let copy = CopyId { block, nonce: rand::random() };
            key.sign(Receipt { copy, bytes, checksum, datanode: *datanode, incarnation: INCARNATION })
        })
    }
}

async fn report(host: Host, link: CoordinatorLink, location: Location, is_closed: Arc<AtomicBool>) {
    let (sequence, filesystem, news) = Default::default();
    let (used_bytes, free_bytes) = (1 << 42, 1 << 44);
    let mut report = Report {
        marks: Vec::new(),
        reign: Default::default(),
        sequence,
        filesystem,
        incarnation: INCARNATION,
        location,
        used_bytes,
        uncompressed_bytes: used_bytes,
        free_bytes,
        load: 0,
        vitals: Default::default(),
        news,
    };
    loop {
        if is_closed.load(Ordering::Relaxed) {
            // With nothing used it has nothing to shed.
            (report.used_bytes, report.uncompressed_bytes, report.free_bytes) = (0, 0, 0);
        }
        let request = Request::Report(Box::new(report.clone()));
        let Ok((_, Response::Orders(orders))) = link.call(&request, host.now() + REPORT_TIMEOUT).await else {
            host.sleep(REPORT_TIMEOUT / 10).await;
            continue;
        };
        (report.sequence, report.filesystem) = (Some(orders.sequence), Some(orders.filesystem));
        if !orders.heard {
            continue;
        }
        let fetched = |fetch: &Fetch| StoredCopy {
            fragment: None,
            copy: CopyId { block: fetch.block, nonce: rand::random() },
            bytes: fetch.ranges.iter().map(|range| range.bytes).sum(),
            checksum: fetch.checksum.unwrap_or_default(),
        };
        report.news = News {
            stored: orders.fetch.iter().map(fetched).collect(),
            deleted: orders.delete,
            checked: orders.check.map(|check| Checked { id: check.id, corrupt_copies: 0, unlisted_bytes: 0 }),
            ..News::default()
        };
        if report.news.stored.is_empty() && report.news.checked.is_none() {
            host.sleep(Duration::from_millis(orders.pause_ms.into())).await;
        }
    }
}
