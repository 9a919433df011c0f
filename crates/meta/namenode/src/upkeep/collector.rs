//! The part of upkeep that only removes rows which nobody can see any more. It knows nothing of sessions or requests.

use std::sync::{Arc, Weak};

use pactfs_host::Host;
use pactfs_namespace::ReadView;
use pactfs_replica::Deposed;
use pactfs_store::Store;

use crate::Config;
use crate::disk_reserve::DiskReserve;
use crate::file_pins::FilePins;
use crate::pins::{Inheritance, Pins};
use crate::pipeline::Pipeline;

/// It also [prunes](super::pruning), and forgets [first changes](super::first_changes).
pub(super) struct Collector {
    pub host: Host,
    pub config: Arc<Config>,
    pub store: Store,
    pub pipeline: Pipeline,
    pub pins: Pins,
    pub file_pins: Arc<FilePins>,
    pub inheritance: Weak<Inheritance>,
    pub reserve: Arc<DiskReserve>,
}

impl Collector {
    /// Takes removed trees apart, and passes changes of a file's copies on to its blocks.
    pub async fn do_deferred_work_forever(self: Arc<Self>) -> Result<(), Deposed> {
        loop {
            self.host.sleep(self.config.upkeep_pause).await;
            self.do_deferred_work(usize::MAX).await?;
        }
    }

    /// Stops sooner if none is left, or the disks have no room for it.
    pub async fn do_deferred_work(&self, rounds_max: usize) -> Result<(), Deposed> {
        for _ in 0..rounds_max {
            let has_work = ReadView::newest(&self.store).counters().has_deferred_work();
            let admit = || self.reserve.admit_upkeep(self.config.upkeep_rows, &self.pins);
            let Some(rows) = has_work.then(admit).flatten() else { break };
            self.pipeline.submit(move |draft| draft.do_deferred_work(rows)).await?;
        }
        Ok(())
    }
}
