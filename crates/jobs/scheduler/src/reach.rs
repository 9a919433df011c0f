//! Partial partitions: a scheduler that reaches its standby and the namenodes may still be cut off from all workers, or from all
//! datanodes. It can then run no job, and should give way to a standby that can.
//!
//! Workers that find no active scheduler keep asking the standby, which then challenges the holder. Datanodes call nobody, so
//! each scheduler dials a few now and then. A holder that reaches none stops answering its standby.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use pactfs_client::Client;
use pactfs_host::{Host, Instant, Network};
use parking_lot::Mutex;

/// It is well within the time after which a holder gives its workers up.
const CALLING_TIME_MAX: Duration = Duration::from_secs(10);
const DIAL_GAP: Duration = Duration::from_secs(5);
const HEAD_START: Duration = Duration::from_millis(500);
const DATANODES_DIALLED: usize = 4;
const MISSES_MAX: u32 = 3;

#[derive(Default)]
pub(crate) struct Reach {
    /// When workers began to ask this standby to enrol them, and when one last did.
    workers_calls: Mutex<Option<(Instant, Instant)>>,
    /// How often in a row it has reached none of the live datanodes that it dialled.
    misses: AtomicU32,
}

impl Reach {
    pub fn note_workers_call(&self, now: Instant) {
        let mut calls = self.workers_calls.lock();
        let unbroken = calls.filter(|&(_, last)| now < last + CALLING_TIME_MAX / 2);
        *calls = Some((unbroken.map_or(now, |(first, _)| first), now));
    }

    /// If so, the time begins anew.
    pub fn have_workers_long_called(&self) -> bool {
        self.workers_calls.lock().take_if(|&mut (first, last)| last > first + CALLING_TIME_MAX).is_some()
    }

    pub fn is_cut_off(&self) -> bool {
        self.misses.load(Relaxed) >= MISSES_MAX
    }

    /// This comes sooner, so that two schedulers which are cut off together do not pass the lease to and fro.
    pub fn may_be_cut_off(&self) -> bool {
        self.misses.load(Relaxed) >= MISSES_MAX - 1
    }

    pub async fn dial_datanodes(&self, host: &Host, network: &dyn Network, client: &Client) {
        for round in 0.. {
            host.sleep(DIAL_GAP).await;
            let mut live = client.datanodes().await.unwrap_or_default();
            live.retain(|datanode| datanode.live);
            let chosen = live.iter().cycle().skip(round * DATANODES_DIALLED % live.len().max(1));
            let dials = chosen.take(DATANODES_DIALLED.min(live.len())).zip(0..).map(|(datanode, nth)| {
                // The first nearly always answers before another is dialled.
                Box::pin(host.sleep(HEAD_START * nth).then(|()| network.connect(&datanode.addr)))
            });
            if live.is_empty() || matches!(host.timeout(DIAL_GAP, select_ok(dials)).await, Ok(Ok(_))) {
                self.misses.store(0, Relaxed);
            } else if self.misses.fetch_add(1, Relaxed) + 1 == MISSES_MAX {
                tracing::warn!("this scheduler reaches no datanode, though the coordinator does");
            }
        }
    }
}
