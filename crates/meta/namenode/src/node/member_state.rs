//! What a member keeps for the reads that it answers while it is not the coordinator.

use std::sync::Arc;

use pactfs_host::{Host, Task};
use pactfs_namespace::Snapshot;
use pactfs_replica::Epoch;
use parking_lot::RwLock;
use tokio::sync::Semaphore;

use crate::Config;
use crate::admission::{Admission, ServiceTarget};

/// The applier may have to wait for all the reads that are running.
const LONG_READS_MAX: usize = 4;

pub(super) struct MemberState {
    pub admission: Arc<Admission>,
    pub long_reads: Arc<Semaphore>,
    /// The last snapshot that was found fit to read. It is kept so that one query after another finds its cache warm.
    pub newest: RwLock<Option<(Epoch, Arc<Snapshot>)>>,
    _shedding: Task,
}

impl MemberState {
    pub fn new(host: &Host, config: &Config) -> Self {
        let admission = Admission::new(host, ServiceTarget::of_reads(config.read_permits_max));
        let (long_reads, newest) = (Arc::new(Semaphore::new(LONG_READS_MAX)), RwLock::default());
        Self { _shedding: admission.start_shedding(), admission, long_reads, newest }
    }
}
