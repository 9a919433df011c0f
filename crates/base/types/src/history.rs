//! Marks of the namenodes' history, which datanodes keep so that a rollback of the namenodes is noticed.
//!
//! Orders, write tickets and the answers to commits carry the coordinator's newest mark, and each report quotes those that
//! the datanode has. A coordinator that lacks one of those commits deletes nothing, until an administrator has accepted the rollback.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeName, Position, Reign};

/// The most marks that a datanode keeps. It needs one for each view since the coordinator last answered it.
pub const MARKS_MAX: usize = 64;

/// Names a decided batch, and with it all before. A position alone would not: restored namenodes soon reach it again.
/// Since format 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchId {
    pub position: Position,
    /// The counter and the proposer of the view in which it was first prepared.
    pub epoch: (u64, Incarnation),
}

/// Since format 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryMark {
    /// Rises with each rollback that is accepted. Whatever a lower one names is either held or given up.
    pub generation: u32,
    pub batch: BatchId,
    /// The coordinator's wall clock, in seconds since 1970. It is only shown to people.
    pub wall_clock_s: u64,
}

/// A mark that is no older than some commit of new blocks. Its client takes it to their datanodes before it tells anybody of that
/// commit. Without it, those blocks would look like the ones of a writer who died just before. Since format 7.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitMark {
    pub reign: Reign,
    pub mark: HistoryMark,
}

/// A rollback that has been noticed, and not accepted. Since format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// The newest mark that the namenodes lack, and a datanode that has it.
    pub newest: HistoryMark,
    pub witness: NodeName,
    /// How far the namenodes had got when the coordinator that noticed took over.
    pub resumed_at: Position,
}

impl Rollback {
    /// Whether a block's id gave it away, rather than a mark. `newest` then tells neither of a batch nor of a time.
    pub fn is_shown_by_a_block(&self) -> bool {
        self.newest.batch.epoch == Default::default()
    }

    pub fn advice(&self) -> String {
        let evidence = match self.is_shown_by_a_block() {
            true => "has blocks from commits that they lack".to_owned(),
            false => format!("has seen batch {}, which they lack", self.newest.batch.position),
        };
        format!(
            "The namenodes have been rolled back: {} {evidence}. Writes wait, and no block is \
             deleted. Put the namenodes' newer folders back, or give up the newer commits with \
             `pactfs admin accept-rollback`.",
            self.witness
        )
    }
}

/// What accepting a rollback would give up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollbackLoss {
    pub rollback: Rollback,
    /// Blocks that datanodes hold and no row names, each counted once.
    pub blocks: u64,
    pub bytes: u64,
    /// Datanodes that are down, or have yet to tell of all their copies. They may hold more.
    pub uncounted: Vec<NodeName>,
    /// Whether asking again soon would tell more.
    pub is_counting: bool,
}
