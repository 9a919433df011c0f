//! Scrubbing: reading copies to find silent corruption, slowly and for ever in the background, or at once for a check.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pactfs_host::Host;
use pactfs_types::CopyId;
use pactfs_types::block_manager::Check;
use pactfs_types::datanode::Refusal;

use crate::outbox::{Findings, unlisted};
use crate::store::{BlockStore, Condition};

/// What a small copy counts for against the rate, since it too costs a seek.
const COPY_BYTES_MIN: u32 = 128 << 10;
const CHECK_READS_MAX: usize = 4;
const BUSY_PAUSE: Duration = Duration::from_millis(100);

/// Verifies every copy, over and over. The store tells the reporter of those that fail.
pub async fn scrub(host: Host, store: Arc<BlockStore>, bytes_per_s: u64, pause: Duration) {
    // A pass takes weeks. Were the first always to start at the beginning, restarts could keep it from the end.
    let skipped = host.random() as usize % store.copies(None).count().max(1);
    let mut after = store.copies(None).take(skipped).last().map(|held| held.stored.copy.block);
    loop {
        host.sleep(pause).await;
        // New copies come last. Were the pass to follow them, it might never come back to the old ones.
        let last = store.last_block();
        for held in store.copies(after.take()).take_while(|held| Some(held.stored.copy.block) <= last) {
            _ = store.verify(held.stored.copy).await;
            let bytes = held.stored.bytes.max(COPY_BYTES_MIN);
            host.sleep(Duration::from_secs_f64(f64::from(bytes) / bytes_per_s as f64)).await;
        }
    }
}

/// Finds which listed copies the store lacks and, if the check reads, which copies in its range are corrupt.
pub async fn examine(host: &Host, store: &Arc<BlockStore>, check: Check) -> Findings {
    let (read, mut copies) = (check.read, check.listed.clone());
    if read {
        copies.extend(unlisted(store, &check).iter().map(|stored| stored.copy));
    }
    let mut findings = examine_each(host, store, copies, read).await;
    findings.missing.retain(|copy| check.listed.binary_search(copy).is_ok());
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
