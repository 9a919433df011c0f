//! A datanode that keeps the rules of `pactfs_types::block_manager`, and no bytes.

use std::collections::BTreeMap;

use pactfs_types::block_manager::{
    Check, Checked, Location, News, Orders, Report, ReportSequence, StoredCopy, Verdict, Vitals,
};
use pactfs_types::checksum::BlockSum;
use pactfs_types::{BlockId, CopyId, Incarnation};
use tokio::sync::watch;

pub const BLOCK_BYTES: u32 = 1 << 20;
pub const CHECKSUM: BlockSum = BlockSum([77; _], pactfs_types::checksum::SumKind::Plain);
/// A block has three chunks, and a set of them has a bit for each.
pub const ALL_CHUNKS: u8 = 0b111;
const DISK_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    New,
    Waiting,
    Kept,
}

pub struct Datanode {
    pub location: Location,
    pub incarnation: Incarnation,
    /// Its connection, which closes when this is dropped.
    pub running: Option<watch::Sender<()>>,
    cue: Option<ReportSequence>,
    copies: BTreeMap<BlockId, (CopyId, State)>,
    /// With the chunks that are still good.
    corrupt: BTreeMap<CopyId, u8>,
    nonces: u32,
    pub news: News,
    pub vitals: Vitals,
    pub unfinished: Vec<(BlockId, u32)>,
    pub left_behind: Vec<BlockId>,
    pub is_full: bool,
    /// It reaches the coordinator, and no other datanode.
    pub is_cut_off: bool,
    pub disk_bytes: u64,
}

impl Datanode {
    pub fn new(location: Location) -> Self {
        Self {
            location,
            incarnation: Incarnation(1),
            running: Some(watch::Sender::default()),
            cue: None,
            copies: BTreeMap::new(),
            corrupt: BTreeMap::new(),
            nonces: 0,
            news: News::default(),
            vitals: Vitals::default(),
            unfinished: Vec::new(),
            left_behind: Vec::new(),
            is_full: false,
            is_cut_off: false,
            disk_bytes: DISK_BYTES,
        }
    }

    pub fn restart(&mut self) {
        self.incarnation.0 += 1;
        (self.running, self.cue, self.news) = (Some(watch::Sender::default()), None, News::default());
        self.copies.values_mut().for_each(|(_, state)| *state = State::Kept);
    }

    pub fn wipe(&mut self) {
        self.copies.clear();
    }

    pub fn copy(&self, block: BlockId) -> Option<CopyId> {
        self.copies.get(&block).map(|&(copy, _)| copy)
    }

    pub fn good_chunks(&self, block: BlockId) -> u8 {
        self.copy(block).map_or(0, |copy| self.corrupt.get(&copy).copied().unwrap_or(ALL_CHUNKS))
    }

    /// Reads the copy that it has, or makes one.
    pub fn fetch(&mut self, block: BlockId) {
        if self.good_chunks(block) != ALL_CHUNKS {
            self.copies.remove(&block);
        }
        self.store(block);
        self.news.fetched.extend(self.copy(block));
    }

    pub fn fail_to_fetch(&mut self, block: BlockId) {
        self.news.corrupt.extend(self.copy(block).filter(|copy| self.corrupt.contains_key(copy)));
        self.news.unfetched.push(block);
    }

    pub fn store(&mut self, block: BlockId) {
        self.nonces += 1;
        self.copies.entry(block).or_insert((CopyId { block, nonce: self.nonces }, State::New)).1 = State::New;
    }

    pub fn delete(&mut self, copy: CopyId) {
        self.copies.retain(|_, (held, _)| *held != copy);
    }

    pub fn corrupt(&mut self, block: BlockId) {
        self.rot(block, 0);
        self.news.corrupt.extend(self.copy(block));
    }

    pub fn rot(&mut self, block: BlockId, good: u8) {
        self.corrupt.insert(self.copy(block).unwrap(), good);
    }

    fn in_state(&self, wanted: State) -> impl Iterator<Item = CopyId> {
        self.copies.values().filter(move |(_, state)| *state == wanted).map(|&(copy, _)| copy)
    }

    pub fn report(&self) -> Report {
        let new = self.in_state(State::New).filter(|copy| !self.corrupt.contains_key(copy));
        let stored =
            new.map(|copy| StoredCopy { copy, bytes: BLOCK_BYTES, checksum: CHECKSUM, fragment: None }).collect();
        let used_bytes = self.copies.len() as u64 * u64::from(BLOCK_BYTES);
        Report {
            sequence: self.cue,
            filesystem: None,
            marks: Vec::new(),
            reign: Default::default(),
            incarnation: self.incarnation,
            location: self.location.clone(),
            used_bytes,
            uncompressed_bytes: used_bytes,
            free_bytes: if self.is_full { 0 } else { self.disk_bytes.saturating_sub(used_bytes) },
            load: 0,
            vitals: self.vitals,
            news: News {
                stored,
                unfinished: self.unfinished.clone(),
                left_behind: self.left_behind.clone(),
                ..self.news.clone()
            },
        }
    }

    /// Obeys all but the fetches, which need other datanodes.
    pub fn obey(&mut self, report: &Report, orders: &Orders) {
        self.cue = Some(orders.sequence);
        if !orders.heard {
            let waiting = self.copies.values_mut().filter(|(_, state)| *state == State::Waiting);
            waiting.for_each(|(_, state)| *state = State::New);
            return;
        }
        self.news = News::default();
        for (stored, verdict) in report.news.stored.iter().zip(&orders.verdicts) {
            match verdict {
                Verdict::Keep => _ = self.copies.insert(stored.copy.block, (stored.copy, State::Kept)),
                Verdict::Open => _ = self.copies.insert(stored.copy.block, (stored.copy, State::Waiting)),
                Verdict::Delete => self.delete(stored.copy),
            }
        }
        for (copy, state) in self.copies.values_mut() {
            if *state == State::Waiting && orders.ended.contains(&copy.block.txn) {
                *state = State::New;
            }
        }
        orders.delete.iter().for_each(|&copy| self.delete(copy));
        self.news.deleted = orders.delete.clone();
        self.news.probed = orders.probe;
        self.vitals.has_unreadable_segments &= !orders.discard_unreadable;
        orders.check.iter().for_each(|check| self.check(check));
    }

    fn check(&mut self, check: &Check) {
        let (held, missing): (Vec<_>, _) = check.listed.iter().partition(|copy| self.copy(copy.block) == Some(**copy));
        self.news.missing = missing;
        self.news.corrupt = held.into_iter().filter(|copy| check.read && self.corrupt.contains_key(copy)).collect();
        for (copy, state) in self.copies.values_mut() {
            let in_range = Some(copy.block) > check.after && check.through.is_none_or(|through| copy.block <= through);
            if in_range && *state == State::Kept && !check.listed.contains(copy) {
                *state = State::New;
            }
        }
        let corrupt_copies = self.news.corrupt.len() as u64;
        self.news.checked = Some(Checked { id: check.id, corrupt_copies, unlisted_bytes: 0 });
    }
}
