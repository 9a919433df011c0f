//! Changing a block from copies to fragments and back, in the rows. The block manager decides when that is safe.

use pactfs_types::checksum::BlockSum;
use pactfs_types::coding::PerFragment;
use pactfs_types::{BlockId, CopyId};

use crate::rows::coding::ListedFragment;
use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::sequencer::Draft;
use crate::sequencer::blocks::{Block, sums_key};

impl<'a> ReadView<'a> {
    /// Only a coded block has them.
    pub fn fragment_sums(self, id: BlockId) -> Option<PerFragment<BlockSum>> {
        self.get(&sums_key(id))
    }

    /// The blocks that await coding, each after the second from which it may be coded. The earliest come first.
    pub fn uncoded_blocks(self, after: Option<(u64, BlockId)>) -> impl Iterator<Item = (u64, BlockId)> + 'a {
        self.rows(Key::new(Table::Uncoded).all_after(after)).map(|(key, _)| key.parts().take())
    }
}

impl Draft {
    /// Lists a fragment in place of whatever the block lists on its datanode, unless it is doomed.
    pub fn add_fragment(&mut self, id: BlockId, fragment: ListedFragment) {
        if !self.view().is_doomed(fragment.datanode, CopyId { block: id, nonce: fragment.nonce }) {
            self.edit_block(id, |block| {
                block.unlist(fragment.datanode);
                block.coding.fragments.push(fragment);
            });
        }
    }

    /// Records the sums of the fragments that are listed, which makes the block coded. Sums that it has already stay.
    pub fn record_proof(&mut self, id: BlockId, sums: &PerFragment<BlockSum>) {
        if self.view().block(id).is_some_and(|block| !block.is_coded()) {
            self.set(sums_key(id), sums);
            self.edit_block(id, |block| block.coding.is_proved = true);
        }
    }

    /// Dooms all the block's fragments. The caller makes sure that it has enough copies.
    pub fn doom_fragments(&mut self, id: BlockId) {
        let Some(block) = self.view().block(id) else { return };
        self.edit_block(id, |Block { coding, .. }| (coding.fragments, coding.is_proved) = (Vec::new(), false));
        for &ListedFragment { datanode, nonce, .. } in block.fragments() {
            self.doom_copy(datanode, CopyId { block: id, nonce }, block.bytes_on(datanode));
        }
    }
}
