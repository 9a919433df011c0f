//! What a commit has worked out before it reaches the sequencer. [`crate::preparation`] makes it.

use std::collections::BTreeMap;

use pactfs_types::batch::RowValue;
use pactfs_types::{BlockId, Format, InodeId, Position};

use crate::rows::key::Key;
use crate::rows::quotas::Tally;
use crate::rows::row_cache::FoundRow;
use crate::rows::view::Shortcuts;
use crate::sequencer::Draft;
use crate::sequencer::balances::NewCharges;
use crate::sequencer::blocks::{Block, NewBlock, References};

/// The state of the cluster on which a commit's new rows depend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowSettings {
    /// Whether the format in force has [`Inode::born_in`](crate::rows::Inode::born_in).
    pub has_birthplaces: bool,
    pub tally: Tally,
    pub coded_bytes_min: u32,
}

/// The part of a commit that no other commit can affect.
pub(crate) struct BuiltRows {
    /// What they were built for. With anything else they must be built again.
    pub settings: RowSettings,
    pub blocks: Vec<NewBlock>,
    /// The transaction's own rows, and those of `files` and of `finished_blocks`.
    pub rows: Vec<(Key, Option<RowValue>)>,
    /// The new files whose extents are among the rows, each with how many of those are fragments.
    pub files: BTreeMap<InodeId, u32>,
    /// The new blocks that only those files use.
    pub finished_blocks: Vec<(BlockId, Block)>,
    /// What is still to be counted: the other new blocks, and references to older ones.
    pub references: References,
    pub charges: NewCharges,
    /// The hashes of the rows whose last writer it becomes.
    pub authored: Vec<u64>,
    /// Whether it writes a named snapshot or a quota.
    pub changes_rules: bool,
}

pub(crate) struct Prepared {
    pub built: Option<BuiltRows>,
    /// Rows that the sequencer will probably read, as they were `at` a decided position.
    pub prefetched: Vec<FoundRow>,
    pub at: Position,
    /// A position at which all the rows that the transaction has read held, and their places in the table of recent writes.
    pub read_slots: Option<(Position, Vec<u32>)>,
}

impl Draft {
    pub(crate) fn row_settings(&self) -> RowSettings {
        RowSettings {
            has_birthplaces: self.format >= Format(4),
            tally: self.tally,
            coded_bytes_min: self.coded_bytes_min,
        }
    }

    /// Caches the rows that were read for a commit ahead of time, except those that may have been written since.
    pub(crate) fn take_prefetched(&mut self, prepared: &Prepared) {
        let Shortcuts { recent, rows, .. } = &mut self.shortcuts;
        let fresh = prepared.prefetched.iter().filter(|(key, _)| recent.latest_possible(key) <= prepared.at);
        fresh.for_each(|found| rows.insert(found));
    }
}
