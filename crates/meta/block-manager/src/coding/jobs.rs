//! The orders about fragments that datanodes have been given, one for a block at a time, and the limits that leave room for users.
//!
//! The rate is charged to every disk that is read or written, since a rebuild reads eight times what it writes. The datanode that
//! does the work passes the whole block through its link, so it is also limited in bytes at once.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::coding::{CodingNews, CodingOrder, CodingProgress, CodingWork};
use pactfs_types::{BlockId, NodeName};

use crate::bad_copies::HeldCopy;
use crate::config::Config;
use crate::failed_targets::FailedTargets;
use crate::registry::{Datanode, DatanodeTable};

/// Each failure doubles a block's rest, up to this many times.
const REST_DOUBLINGS_MAX: u32 = 4;
/// Failures are forgotten this long after a rest has ended.
const FAILURE_LIFE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// Beginning a conversion. It gets only disks that have nothing else to do, so it never holds up a repair for long.
    Spare,
    Needed,
}

#[derive(Default)]
pub struct CodingJobs {
    running: BTreeMap<BlockId, CodingJob>,
    loads: BTreeMap<NodeName, CodingLoad>,
    /// Until when each block is left alone, and how many of its orders have failed in a row.
    rests: BTreeMap<BlockId, (Instant, u32)>,
    pub failed: FailedTargets,
}

struct CodingJob {
    id: u64,
    /// `None` once it has done its part.
    worker: Option<NodeName>,
    bytes: u32,
    /// The targets that have yet to report their fragments, each after its number.
    awaited: Vec<(u8, NodeName)>,
    /// The block's pieces that were known to be corrupt when it began.
    rotten: Vec<HeldCopy>,
    deadline: Instant,
}

#[derive(Default)]
struct CodingLoad {
    jobs: u32,
    bytes: u64,
    unsent: Vec<CodingOrder>,
    /// When its disk would have done all that it was ever charged for, at the rate allowed.
    paid_until: Instant,
}

impl CodingJobs {
    pub fn is_running(&self, block: BlockId) -> bool {
        self.running.contains_key(&block)
    }

    pub fn is_resting(&self, block: BlockId, now: Instant) -> bool {
        self.rests.get(&block).is_some_and(|&(until, _)| now < until)
    }

    pub fn is_working(&self, name: NodeName) -> bool {
        self.loads.get(&name).is_some_and(|load| load.jobs > 0)
    }

    pub fn can_work(&self, name: NodeName, config: &Config) -> bool {
        self.loads
            .get(&name)
            .is_none_or(|load| load.jobs < config.fetches_max && load.bytes < config.fetching_bytes_max)
    }

    pub fn has_disk_time(&self, name: NodeName, urgency: Urgency, now: Instant, config: &Config) -> bool {
        let debt_max = config.heartbeat * if urgency == Urgency::Spare { 0 } else { 4 };
        self.loads.get(&name).is_none_or(|load| load.paid_until <= now + config.tick + debt_max)
    }

    /// `charges` are the bytes that each disk will read or write.
    pub fn start(
        &mut self,
        worker: NodeName,
        order: CodingOrder,
        charges: &[(NodeName, u32)],
        rotten: Vec<HeldCopy>,
        now: Instant,
        config: &Config,
    ) {
        for &(name, bytes) in charges {
            let load = self.loads.entry(name).or_default();
            let cost = Duration::from_secs_f64(f64::from(bytes) / config.fetch_bytes_per_second as f64);
            load.paid_until = load.paid_until.max(now) + cost;
        }
        let awaited = match &order.work {
            CodingWork::Make(targets) => targets.iter().map(|target| (target.number, target.datanode)).collect(),
            CodingWork::Prove => Vec::new(),
        };
        let (id, bytes, deadline) = (order.id, order.block_bytes, now + config.fetch_timeout);
        self.running.insert(order.block, CodingJob { id, worker: Some(worker), bytes, awaited, rotten, deadline });
        let load = self.loads.entry(worker).or_default();
        (load.jobs, load.bytes) = (load.jobs + 1, load.bytes + u64::from(bytes));
        load.unsent.push(order);
    }

    pub fn take_orders(&mut self, worker: NodeName) -> Vec<CodingOrder> {
        self.loads.get_mut(&worker).map(|load| std::mem::take(&mut load.unsent)).unwrap_or_default()
    }

    /// Whether this news is of an order that `worker` still has.
    pub fn is_current(&self, worker: NodeName, news: &CodingNews) -> bool {
        self.running.get(&news.block).is_some_and(|job| (job.id, job.worker) == (news.id, Some(worker)))
    }

    pub fn note_progress(
        &mut self,
        registry: &DatanodeTable,
        worker: NodeName,
        news: &CodingNews,
        now: Instant,
        config: &Config,
    ) {
        if !self.is_current(worker, news) {
            return;
        }
        let block = news.block;
        match news.progress {
            CodingProgress::Running => self.set_deadline(block, now + config.fetch_timeout),
            CodingProgress::Made(_) => {
                self.failed.forget(block);
                self.release_worker(block);
                self.set_deadline(block, now + config.silence_max);
                self.end_if_done(block);
            }
            // A proof that changed the rows leaves nothing to do. One that could not must not be repeated at once.
            CodingProgress::Proved(_) => {
                self.end(block);
                self.rests.insert(block, (now + config.fetch_retry, 0));
            }
            CodingProgress::Failed | CodingProgress::Disproved(_) => {
                let targets = self.running[&block].awaited.iter().filter_map(|&(_, name)| registry.get(name));
                targets.for_each(|target| self.failed.note(block, target.site, now));
                self.end(block);
                let failures = self.rests.get(&block).map_or(0, |&(_, failures)| failures);
                let rest = config.fetch_retry * (1 << failures.min(REST_DOUBLINGS_MAX));
                self.rests.insert(block, (now + rest, failures + 1));
            }
        }
    }

    pub fn was_rotten(&self, piece: HeldCopy) -> bool {
        self.running.get(&piece.0.block).is_some_and(|job| job.rotten.contains(&piece))
    }

    pub fn awaits(&self, block: BlockId, number: u8, target: NodeName) -> bool {
        self.running.get(&block).is_some_and(|job| job.awaited.contains(&(number, target)))
    }

    /// The target has reported what it holds of the block.
    pub fn note_stored(&mut self, block: BlockId, target: NodeName) {
        self.running.entry(block).and_modify(|job| job.awaited.retain(|&(_, name)| name != target));
        self.end_if_done(block);
    }

    /// The datanode has missed some orders, or has restarted.
    pub fn abandon_all_on(&mut self, name: NodeName) {
        self.running.values_mut().for_each(|job| job.awaited.retain(|&(_, target)| target != name));
        self.end_all(|job| job.worker == Some(name));
    }

    pub fn expire(&mut self, registry: &DatanodeTable, now: Instant) {
        self.end_all(|job| job.deadline <= now || job.worker.is_some_and(|it| !registry.is(it, Datanode::is_live)));
        self.failed.expire(now);
        self.rests.retain(|_, &mut (until, failures)| now < until + FAILURE_LIFE * failures.min(1));
    }

    fn set_deadline(&mut self, block: BlockId, deadline: Instant) {
        self.running.entry(block).and_modify(|job| job.deadline = deadline);
    }

    fn end_if_done(&mut self, block: BlockId) {
        if self.running.get(&block).is_some_and(|job| job.worker.is_none() && job.awaited.is_empty()) {
            self.end(block);
        }
    }

    fn end_all(&mut self, is_over: impl Fn(&CodingJob) -> bool) {
        let over = self.running.iter().filter(|(_, job)| is_over(job)).map(|(&block, _)| block);
        Vec::from_iter(over).into_iter().for_each(|block| self.end(block));
    }

    fn end(&mut self, block: BlockId) {
        self.release_worker(block);
        self.running.remove(&block);
    }

    fn release_worker(&mut self, block: BlockId) {
        let Some(job) = self.running.get_mut(&block) else { return };
        if let Some(load) = job.worker.take().and_then(|worker| self.loads.get_mut(&worker)) {
            (load.jobs, load.bytes) = (load.jobs - 1, load.bytes - u64::from(job.bytes));
            load.unsent.retain(|order| order.block != block);
        }
    }
}
