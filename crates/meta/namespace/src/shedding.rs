//! What would be freed by deleting all scheduled snapshots but the newest, and which of them should go first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pactfs_store::{Store, Superseded, bytes_freed_by};
use pactfs_types::{BlockId, Position};

use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;

const PAGE: usize = 4096;

/// The rows and the blocks that those snapshots alone keep.
pub struct Sheddable {
    snapshots: BTreeSet<Position>,
    rows: Shares,
    /// Each with the positions that show it.
    blocks: Vec<(BlockId, Range<Position>)>,
}

/// A number of bytes, and how many of them each snapshot shows.
struct Shares {
    all_bytes: u64,
    shown_bytes: BTreeMap<Position, u64>,
}

impl Shares {
    fn among(snapshots: &BTreeSet<Position>) -> Self {
        Self { all_bytes: 0, shown_bytes: snapshots.iter().map(|&position| (position, 0)).collect() }
    }

    fn add(&mut self, life: Range<Position>, bytes: u64) {
        let totals = self.shown_bytes.range_mut(life).map(|(_, shown)| shown).chain([&mut self.all_bytes]);
        totals.for_each(|total| *total = total.saturating_add(bytes));
    }

    /// The oldest that shows half of an even share, if there are over `worthwhile_bytes` in all.
    fn first_to_shed(&self, worthwhile_bytes: u64) -> Option<Position> {
        let share = self.all_bytes.checked_div(2 * self.shown_bytes.len() as u64)?;
        let first = self.shown_bytes.iter().find(|(_, shown)| **shown > share);
        first.map(|(position, _)| *position).filter(|_| self.all_bytes > worthwhile_bytes)
    }
}

impl Sheddable {
    /// It reads every superseded version. `is_open` tells whether an open file keeps one.
    pub fn find(
        store: &Store,
        mut pins: BTreeMap<Position, usize>,
        narrow: &[Arc<Snapshot>],
        is_open: impl Fn(&Superseded) -> bool,
    ) -> Self {
        let (view, end, mut snapshots) = (ReadView::newest(store), store.applied(), BTreeSet::new());
        for pin in view.scheduled_snapshots().iter().rev().skip(1) {
            snapshots.insert(pin.position);
            pins.entry(pin.position).and_modify(|count| *count = count.saturating_sub(1));
        }
        pins.retain(|_, count| *count > 0);
        let (mut rows, mut blocks) = (Shares::among(&snapshots), Vec::new());
        let (mut versions, mut partly_freed) = (store.superseded(None, end, PAGE), BTreeMap::new());
        while let Some(last) = versions.last().filter(|_| !snapshots.is_empty()) {
            // Rows are compressed together, so those that the same snapshots show are measured together.
            let mut shown_by: BTreeMap<_, Vec<_>> = BTreeMap::new();
            for version in &versions {
                let life = version.from..version.until;
                let mut showing = snapshots.range(life.clone());
                let Some(&oldest) = showing.next() else { continue };
                if pins.range(life.clone()).next().is_some()
                    || narrow.iter().any(|pin| life.contains(&pin.position()) && pin.needs_row(&version.key))
                    || is_open(version)
                {
                    continue;
                }
                shown_by.entry((oldest, *showing.next_back().unwrap_or(&oldest))).or_default().push(version);
                let Some(id) = ReadView::block_of(version) else { continue };
                let Some(block) = view.block(id).filter(|block| block.live_references() == 0) else { continue };
                let (references, lives) = partly_freed.remove(&id).unwrap_or((0, life.clone()));
                let lives = lives.start.min(life.start)..lives.end.max(life.end);
                if references + 1 < block.superseded_references() {
                    partly_freed.insert(id, (references + 1, lives));
                } else {
                    blocks.push((id, lives));
                }
            }
            for ((oldest, newest), versions) in shown_by {
                rows.add(oldest..newest.next(), bytes_freed_by(&versions) as u64);
            }
            versions = store.superseded(Some((last.until, &last.key)), end, PAGE);
        }
        Self { snapshots, rows, blocks }
    }

    pub fn blocks(&self) -> Vec<BlockId> {
        self.blocks.iter().map(|(id, _)| *id).collect()
    }

    /// The position of the snapshot to shed for the namenodes' sake, if the rows have over `worthwhile_bytes`.
    pub fn first_for_rows(&self, worthwhile_bytes: u64) -> Option<Position> {
        self.rows.first_to_shed(worthwhile_bytes)
    }

    /// The same for the datanodes, given the disk that each block takes.
    pub fn first_for_blocks(&self, disk_bytes: &BTreeMap<BlockId, u64>, worthwhile_bytes: u64) -> Option<Position> {
        let mut shares = Shares::among(&self.snapshots);
        self.blocks.iter().for_each(|(id, life)| shares.add(life.clone(), disk_bytes.get(id).copied().unwrap_or(0)));
        shares.first_to_shed(worthwhile_bytes)
    }
}
