//! Carrying out the coordinator's checks: finding which listed copies are missing, and reading copies for `fsck`.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pactfs_host::Host;
use pactfs_types::CopyId;
use pactfs_types::block_manager::Check;
use pactfs_types::datanode::Refusal;

use crate::outbox::{Findings, unlisted};
use crate::store::{BlockStore, Condition};

const CHECK_READS_MAX: usize = 4;
const BUSY_PAUSE: Duration = Duration::from_millis(100);
/// While others use the disk, a check rests for so many times as long as it has read.
const REST_FACTOR: u32 = 3;
/// A read that took longer than it should has waited for others already.
const REST_MAX: Duration = Duration::from_secs(2);

/// Finds which listed copies the store lacks and, if the check reads, which copies in its range are corrupt.
pub async fn examine(host: &Host, store: &Arc<BlockStore>, check: Check) -> Findings {
    // Once an inventory has ended, good copies may be given up for ours.
    store.tables_read().await;
    if !check.read {
        return examine_each(host, store, check.listed, false).await;
    }
    let mut copies = check.listed.clone();
    copies.extend(unlisted(store, &check).iter().map(|stored| stored.copy));
    let mut findings = read_sparingly(host, store, &copies).await;
    findings.missing.retain(|copy| check.listed.binary_search(copy).is_ok());
    findings
}

/// Takes all of an idle disk's time, and a small share of a busy one's.
async fn read_sparingly(host: &Host, store: &Arc<BlockStore>, mut copies: &[CopyId]) -> Findings {
    let (mut findings, mut uses, mut at_once) = (Findings::default(), store.meter.uses(), 1);
    while !copies.is_empty() {
        let ((some, rest), began) = (copies.split_at(at_once.min(copies.len())), host.now());
        let Findings { missing, corrupt } = examine_each(host, store, some.to_vec(), true).await;
        findings.missing.extend(missing);
        findings.corrupt.extend(corrupt);
        let is_shared = std::mem::replace(&mut uses, store.meter.uses()) != uses;
        if is_shared {
            host.sleep(REST_MAX.min((host.now() - began) * REST_FACTOR)).await;
        }
        (copies, at_once) = (rest, if is_shared { 1 } else { CHECK_READS_MAX });
    }
    findings
}

pub async fn examine_each(host: &Host, store: &Arc<BlockStore>, copies: Vec<CopyId>, read: bool) -> Findings {
    let examine_one = |copy| async move {
        loop {
            let result = match store.condition(copy) {
                None | Some(Condition::Doomed) => Err(Refusal::NoCopy),
                Some(_) if read => store.verify(copy).await,
                Some(_) => Ok(()),
            };
            if result != Err(Refusal::Busy) {
                return (copy, result);
            }
            host.sleep(BUSY_PAUSE).await;
        }
    };
    let mut results = stream::iter(copies).map(examine_one).buffered(CHECK_READS_MAX);
    let mut findings = Findings::default();
    while let Some((copy, result)) = results.next().await {
        match result {
            Ok(()) => {}
            Err(Refusal::NoCopy) => findings.missing.push(copy),
            Err(_) => findings.corrupt.push(copy),
        }
    }
    findings
}
