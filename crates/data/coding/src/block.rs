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
        let mut fragments = PerFragment::<Vec<Cell>>::default();
        for row in 0..rows_of(self.label.block_bytes) {
            fragments.iter_mut().zip(self.row(row)).for_each(|(cells, cell)| cells.extend(cell));
        }
        (0..).zip(&mut fragments).for_each(|(number, cells)| cells.push(self.label.cell(number)));
        fragments
    }

    fn row(&self, row: u32) -> PerFragment<Option<Cell>> {
        let place = |number: usize| self.label.fragment(number as u8).first_place() + row;
        let data = std::array::from_fn(|number| self.cells.get(place(number) as usize));
        let mut parity = encode_row(data).into_iter();
        std::array::from_fn(|number| match data.get(number) {
            Some(cell) => cell.cloned(),
            None => parity.next().map(|bytes| Cell::new(self.label.block, place(number), bytes.into())),
        })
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
    let data = fragments[..DATA_FRAGMENTS.into()].iter().flat_map(|cells| &cells[..cells.len().saturating_sub(1)]);
    let content = BlockContent::verified(block, block_bytes, checksum, data.cloned().collect());
    let content = content.ok_or(Disproof::NotTheBlock)?;
    let label = &content.label;
    let require = |is_right: &dyn Fn(u8, &[Cell]) -> bool| {
        let wrong = (0..FRAGMENTS).find(|&number| !is_right(number, &fragments[usize::from(number)]));
        wrong.map_or(Ok(()), |number| Err(Disproof::WrongFragment(number)))
    };
    require(&|number, cells| cells.get(label.fragment(number).rows() as usize..) == Some(&[label.cell(number)]))?;
    // A row at a time, so that the same few buffers serve for the whole block.
    for row in 0..rows_of(block_bytes) {
        let expected = content.row(row);
        require(&|number, cells| expected[usize::from(number)].as_ref() == chunk_in(cells, row))?;
        // An encoder that is wrong is wrong here too. Each half of the data is decoded from the other half and all the parity.
        for half in [0..PARITY_FRAGMENTS, PARITY_FRAGMENTS..DATA_FRAGMENTS].map(FragmentSet::from_iter) {
            let kept = |number: usize| Vec::from_iter(chunk_in(&fragments[number], row).cloned());
            let rest: Stripe = std::array::from_fn(|number| (!half.contains(number as u8)).then(|| kept(number)));
            decode(label, &(row..row + 1), rest, half).ok_or(Disproof::DoesNotDecode)?;
        }
    }
    Ok(())
}

fn chunk_in(labelled: &[Cell], row: u32) -> Option<&Cell> {
    labelled.split_last()?.1.get(row as usize)
}
