//! A whole block in memory: making its fragments, and proving that twelve fragments are its own.

use pactfs_types::BlockId;
use pactfs_types::checksum::{self, BlockSum, CHUNK_BYTES, PartSum};
use pactfs_types::coding::{DATA_FRAGMENTS, FRAGMENTS, FragmentSet, PARITY_FRAGMENTS, PerFragment, rows_of};
use pactfs_types::datanode::PART_BYTES;

use crate::cell::Cell;
use crate::label::Label;
use crate::rows::{Stripe, decode, encode_row};

/// All chunks of a block. They match its checksum, so no fragment is ever made of anything else.
pub struct BlockContent {
    label: Label,
    cells: Vec<Cell>,
}

impl BlockContent {
    pub fn verified(block: BlockId, block_bytes: u32, checksum: BlockSum, cells: Vec<Cell>) -> Option<Self> {
        let parts = cells.chunks((PART_BYTES / CHUNK_BYTES) as usize).map(Cell::join);
        let is_the_block = BlockSum::of(parts.map(|(table, body)| PartSum::of(&table, &body))) == checksum;
        let label = Label { block, block_bytes, checksum, table: cells.iter().map(|cell| cell.chunk).collect() };
        (is_the_block && checksum::fits(0..block_bytes, &label.table)).then_some(Self { label, cells })
    }

    /// Each ends in its label.
    pub fn fragments(&self) -> PerFragment<Vec<Cell>> {
        let (label, rows) = (&self.label, rows_of(self.label.block_bytes));
        let mut runs = self.cells.chunks(rows as usize);
        let mut fragments: PerFragment<_> = std::array::from_fn(|_| runs.next().unwrap_or_default().to_vec());
        for row in 0..rows {
            let parity = encode_row(std::array::from_fn(|number| fragments[number].get(row as usize)));
            for (number, bytes) in (DATA_FRAGMENTS..).zip(parity) {
                let place = label.fragment(number).first_place() + row;
                fragments[usize::from(number)].push(Cell::new(label.block, place, bytes.into()));
            }
        }
        (0..).zip(&mut fragments).for_each(|(number, cells)| cells.push(label.cell(number)));
        fragments
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disproof {
    /// The data fragments do not match the block's checksum, so nothing tells which is wrong.
    NotTheBlock,
    WrongFragment(u8),
    /// All are as our encoder makes them, and yet the parity does not give the data back.
    DoesNotDecode,
}

/// Makes sure that these are the block's fragments, each with its label, and that four of them can be lost.
pub fn prove(
    block: BlockId,
    block_bytes: u32,
    checksum: BlockSum,
    fragments: &PerFragment<Vec<Cell>>,
) -> Result<(), Disproof> {
    let unlabelled = fragments.each_ref().map(|cells| cells[..cells.len().saturating_sub(1)].to_vec());
    let data = unlabelled[..DATA_FRAGMENTS.into()].concat();
    let content = BlockContent::verified(block, block_bytes, checksum, data).ok_or(Disproof::NotTheBlock)?;
    let expected = content.fragments();
    if let Some(wrong) = (0..FRAGMENTS).find(|&it| expected[usize::from(it)] != fragments[usize::from(it)]) {
        return Err(Disproof::WrongFragment(wrong));
    }
    drop(expected);
    // An encoder that is wrong is wrong here too. Each half of the data is decoded from the other half and all the parity.
    for half in [0..PARITY_FRAGMENTS, PARITY_FRAGMENTS..DATA_FRAGMENTS].map(FragmentSet::from_iter) {
        let rest: Stripe = std::array::from_fn(|it| (!half.contains(it as u8)).then(|| unlabelled[it].clone()));
        decode(&content.label, &(0..rows_of(block_bytes)), rest, half).ok_or(Disproof::DoesNotDecode)?;
    }
    Ok(())
}
