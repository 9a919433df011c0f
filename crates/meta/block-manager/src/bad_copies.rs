//! The copies that are known to be lost or corrupt, where the rows of their blocks cannot say so.

use std::collections::BTreeSet;

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::{BlockId, CopyId, NodeName};
use smallvec::SmallVec;

/// Corrupt copies beyond this many are forgotten, until they are next read.
const CORRUPT_MAX: usize = 1 << 16;

/// Copies known to be bad that the blocks' rows cannot speak for.
#[derive(Default)]
pub struct BadCopies {
    /// Lost while their transactions were open, so that receipts for them may still be presented. Each is also a row,
    /// for the next coordinator, until its transaction ends. Changed only inside the sequencer.
    pub lost: BTreeSet<(CopyId, NodeName)>,
    /// Corrupt, but still listed because no better copy is at hand, and most of their chunks can be read.
    pub corrupt: BTreeSet<(CopyId, NodeName)>,
}

impl BadCopies {
    pub fn load(view: ReadView) -> Self {
        let lost = view.rows(Key::new(Table::Lost).all()).map(|(key, _)| key.parts().take()).collect();
        Self { lost, corrupt: BTreeSet::new() }
    }

    pub fn void_receipt(&mut self, draft: &mut Draft, loss: (CopyId, NodeName)) {
        self.lost.insert(loss);
        draft.set(Key::new(Table::Lost).with(loss), &());
    }

    /// The copy's transaction has ended.
    pub fn forget(&mut self, draft: &mut Draft, loss: (CopyId, NodeName)) {
        self.lost.remove(&loss);
        draft.remove(Key::new(Table::Lost).with(loss));
    }

    pub fn keep_corrupt(&mut self, copy: CopyId, datanode: NodeName) {
        if self.corrupt.len() < CORRUPT_MAX {
            self.corrupt.insert((copy, datanode));
        }
    }

    /// The datanodes among `copies` whose copy of `block` is not known to be corrupt.
    pub fn intact(&self, block: BlockId, copies: &[(NodeName, u32)]) -> SmallVec<[NodeName; 4]> {
        let intact = copies.iter().filter(|&&(name, nonce)| !self.corrupt.contains(&(CopyId { block, nonce }, name)));
        intact.map(|&(name, _)| name).collect()
    }
}
