//! The shared state of the data path: one client's cache, budgets, congestion windows and compression threads.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use parking_lot::Mutex;

use super::budgets::MemoryBudgets;
use super::cache::Cache;
use super::codec::Codec;
use super::congestion::CongestionWindow;
use super::crowds::Crowds;
use super::folders::holder::FolderCache;
use super::folders::pieces::Pieces;
use super::folders::regions::Regions;
use super::folders::small_files::SmallFiles;
use super::gathering::StreamBudget;
use super::maps::Layouts;
use super::runs::Runs;
use super::side_reads::SideReader;
use super::stranded::StrandedReads;
use crate::link::cluster::ClusterLink;

/// One client's connections, and all that its transactions share to move bytes, whoever their users are.
pub struct DataPlane {
    pub cluster: Arc<ClusterLink>,
    pub budgets: MemoryBudgets,
    pub streams: Arc<StreamBudget>,
    pub large_uploads: CongestionWindow,
    /// Small blocks have a lane of their own at the datanodes, and should not wait behind large ones here either.
    pub small_uploads: CongestionWindow,
    pub codec: Codec,
    pub cache: Cache,
    pub layouts: Layouts,
    pub leased_folders: Arc<FolderCache>,
    pub small_files: SmallFiles,
    pub pieces: Pieces,
    pub regions: Regions,
    pub runs: Runs,
    pub crowds: Crowds,
    pub side_reader: SideReader,
    pub stranded: StrandedReads,
    /// The first and the last of the latest run of refusals for full datanodes.
    found_full: Mutex<Option<(Instant, Instant)>>,
}

impl DataPlane {
    pub fn new(cluster: Arc<ClusterLink>) -> Arc<Self> {
        let ClusterLink { host, options, .. } = &*cluster;
        Arc::new(Self {
            budgets: MemoryBudgets::new(options),
            streams: StreamBudget::new(options),
            large_uploads: CongestionWindow::new(),
            small_uploads: CongestionWindow::new(),
            codec: Codec::new(host.clone(), options.compress),
            cache: Cache::new(host.clone(), options.cache_bytes_max),
            layouts: Layouts::default(),
            leased_folders: FolderCache::new(cluster.clone(), None),
            small_files: SmallFiles::new(options.small_files_bytes_max),
            pieces: Pieces::new(options.small_files_bytes_max.into()),
            regions: Regions::default(),
            runs: Runs::default(),
            stranded: StrandedReads::default(),
            crowds: Crowds::default(),
            side_reader: SideReader::new(cluster.clone()),
            found_full: Mutex::default(),
            cluster,
        })
    }

    /// Notes such a refusal, and says for how long they have come with no longer gap than this. So of many files that are
    /// written to full disks, only the first waits for news of room.
    pub fn note_full(&self, gap_max: Duration) -> Duration {
        let (now, mut run) = (self.cluster.host.now(), self.found_full.lock());
        let first = run.filter(|&(_, last)| now - last <= gap_max).map_or(now, |(first, _)| first);
        *run = Some((first, now));
        now - first
    }
}
