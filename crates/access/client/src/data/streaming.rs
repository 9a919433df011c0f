//! Uploading a block while it fills, in stretches that are each synced before their memory is freed.
//!
//! Every stretch is an upload of its own, so it moves past a datanode that is dead, slow or full as a whole block does.
//! Only the last brings the block's length and checksum, and earns receipts.
//!
//! Hours may pass between two stretches, and the cluster does not repair what has no receipt. So the writer keeps asking
//! after the copies, and replaces any that is lost.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::future::{join_all, pending};
use futures::stream::FuturesUnordered;
use pactfs_types::checksum::SumKind;
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::{BlockId, Result};

use super::budgets::MemoryPermit;
use super::gathering::{GatheredPart, GatheredStretch, StretchShare};
use super::plane::DataPlane;
use super::sending::Stretch;
use super::tickets::Tickets;
use super::unfinished::UnfinishedBlock;
use super::upload::BlockUpload;

/// A copy that could not be replaced is tried again after so many checks.
const CHECKS_BETWEEN_MENDS: u32 = 8;
/// A block whose first stretch has this many parts is worth a request to place it well.
const LARGE_PARTS_MIN: usize = 8;

pub struct BlockStream {
    plane: Arc<DataPlane>,
    tickets: Arc<Tickets>,
    id: BlockId,
    copies: u8,
    block: Arc<UnfinishedBlock>,
    uploads_running: AtomicUsize,
    /// So much of the block has been on two disks.
    pub safe_bytes: Arc<AtomicU32>,
}

impl BlockStream {
    pub fn new(
        plane: Arc<DataPlane>,
        tickets: Arc<Tickets>,
        id: BlockId,
        bytes_max: u32,
        sum_kind: SumKind,
        copies: u8,
    ) -> Self {
        let block = UnfinishedBlock::new(plane.cluster.clone(), id, bytes_max, sum_kind);
        Self { plane, tickets, id, copies, block, uploads_running: 0.into(), safe_bytes: Arc::default() }
    }

    /// Uploads the stretches as they come. `conclude` is to run the upload of the last one, with its share of the
    /// stream's window. The earlier ones go on meanwhile, since it needs their parts.
    pub async fn run(
        &self,
        stretches: mpsc::UnboundedReceiver<GatheredStretch>,
        conclude: impl AsyncFnOnce(BlockUpload, StretchShare),
    ) -> Result<()> {
        let mut stretches = std::pin::pin!(stretches.then(|gathered| self.prepare(gathered)).fuse());
        let (mut watching, mut uploads) = (std::pin::pin!(self.watch_copies()), FuturesUnordered::new());
        let (last, (in_window, _in_budget)) = loop {
            tokio::select! {
                biased;
                Some(uploaded) = uploads.next() => uploaded?,
                Some((stretch, room)) = stretches.next() => {
                    self.uploads_running.fetch_add(1, Relaxed);
                    if stretch.checksum.is_some() {
                        break (stretch, room);
                    }
                    uploads.push(self.upload_midway(stretch, room));
                }
                never = &mut watching => match never {},
            }
        };
        let earlier = async {
            uploads.count().await;
            pending().await
        };
        tokio::select! {
            biased;
            () = earlier => {}
            () = conclude(self.upload_of(last), in_window) => {}
            never = watching => match never {},
        }
        Ok(())
    }

    async fn prepare(&self, GatheredStretch { parts, ends_block }: GatheredStretch) -> (Stretch, StretchRoom) {
        let mut share = StretchShare::default();
        let split = |GatheredPart { compressed, room }| (compressed, share.add(room));
        let (compressing, in_budget): (Vec<oneshot::Receiver<_>>, _) = parts.into_iter().map(split).unzip();
        if self.block.parts() == 0 && compressing.len() >= LARGE_PARTS_MIN {
            self.tickets.place_large(self.id.index, self.copies).await;
        }
        // The runtime drops a task only as the process ends.
        let Ok((sums, parts)) = join_all(compressing).await.into_iter().collect::<Result<(Vec<_>, Vec<_>), _>>() else {
            return pending().await;
        };
        let (end, parts) = (parts.last().expect("a stretch has a part").range().end, Arc::new(parts));
        let is_whole = ends_block && self.block.parts() == 0;
        self.block.add_stretch(sums, &parts);
        let checksum = ends_block.then(|| self.block.checksum());
        (Stretch { parts, end, checksum, block: (!is_whole).then(|| self.block.clone()) }, (share, in_budget))
    }

    async fn upload_midway(&self, stretch: Stretch, (in_window, _in_budget): StretchRoom) -> Result<()> {
        let (end, mut upload) = (stretch.end, self.upload_of(stretch));
        let settled = upload.until_settled().await;
        if settled.is_ok() {
            self.safe_bytes.fetch_max(end, Relaxed);
            upload.finish(in_window).await;
        }
        self.uploads_running.fetch_sub(1, Relaxed);
        // A later stretch may have taken this one's parts along.
        if self.safe_bytes.load(Relaxed) >= end { Ok(()) } else { settled }
    }

    /// No failure counts here. The datanodes may be back before the next stretch needs them.
    async fn watch_copies(&self) -> Infallible {
        let cluster = &self.plane.cluster;
        let (mut expected, mut checks) = (usize::from(self.copies), 0);
        loop {
            cluster.host.sleep(cluster.options.renew_every).await;
            let is_resting = || self.uploads_running.load(Relaxed) == 0;
            let (parts, was_resting) = (self.block.parts(), is_resting());
            let sound = self.block.count_sound_copies().await;
            if !(was_resting && is_resting() && parts > 0 && parts == self.block.parts()) {
                continue;
            }
            checks += 1;
            if sound < self.copies.into() && (sound < expected || checks >= CHECKS_BETWEEN_MENDS) {
                expected = tokio::select! {
                    biased;
                    copies = self.mend(parts) => copies,
                    never = self.keep_asking() => match never {},
                };
                checks = 0;
            } else {
                expected = sound;
            }
        }
    }

    /// Returns how many copies there then are.
    async fn mend(&self, parts: u32) -> usize {
        let (end, block) = (parts * PART_BYTES, Some(self.block.clone()));
        let mut upload = self.upload_of(Stretch { parts: Arc::default(), end, checksum: None, block });
        if upload.until_settled().await.is_ok() {
            upload.finish(StretchShare::default()).await;
        }
        upload.copies_made()
    }

    /// A mend may be long, and the datanodes that it reads from must know that they are still needed.
    async fn keep_asking(&self) -> Infallible {
        loop {
            self.plane.cluster.host.sleep(self.plane.cluster.options.renew_every).await;
            self.block.count_sound_copies().await;
        }
    }

    fn upload_of(&self, stretch: Stretch) -> BlockUpload {
        BlockUpload::new(self.plane.clone(), self.tickets.clone(), self.id, stretch, self.copies, Vec::new())
    }
}

/// A stretch's shares of its stream's window, and of the client's budget.
type StretchRoom = (StretchShare, Vec<MemoryPermit>);
