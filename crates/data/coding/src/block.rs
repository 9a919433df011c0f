//! Making a block's fragments, and proving that twelve fragments are its own. Both stream, a stripe of rows at a time, since fresh
//! memory for a whole block costs more than all the arithmetic.

use std::collections::BTreeMap;
use std::ops::Range;

use pactfs_types::BlockId;
use pactfs_types::checksum::{self, BlockSum, CHUNK_BYTES, Chunk, PartSum, SumKind};
use pactfs_types::coding::{DATA_FRAGMENTS, FRAGMENTS, FragmentSet, PARITY_FRAGMENTS, PerFragment, rows_of};
use pactfs_types::datanode::PART_BYTES;

use crate::cell::Cell;
use crate::label::Label;
use crate::rows::{Stripe, decode, encode};

/// The chunks in a part, and so the rows in a stripe.
pub const PART_ROWS: u32 = PART_BYTES / CHUNK_BYTES;

/// The rows of each of a block's stripes, in order.
pub fn stripes(block_bytes: u32) -> impl Iterator<Item = Range<u32>> {
    let rows = rows_of(block_bytes);
    (0..rows).step_by(PART_ROWS as usize).map(move |start| start..rows.min(start + PART_ROWS))
}

/// No fragment is whole without its label, and there are labels only if all the data matched the block's checksum.
pub struct Encoder {
    /// Its table is filled in as the chunks come.
    label: Label,
    part_sums: BTreeMap<u32, PartSum>,
    /// By part and by place. A part that straddles two fragments gets its end long before its beginning.
    unsummed: BTreeMap<u32, BTreeMap<u32, Cell>>,
}

impl Encoder {
    pub fn new(block: BlockId, block_bytes: u32, checksum: BlockSum) -> Self {
        let table = vec![Chunk::default(); block_bytes.div_ceil(CHUNK_BYTES) as usize];
        Self {
            label: Label { block, block_bytes, checksum, plain_sum: checksum, table },
            part_sums: BTreeMap::new(),
            unsummed: BTreeMap::new(),
        }
    }

    /// Takes the data of one of the [`stripes`], and returns it with its parity.
    pub fn add(&mut self, rows: &Range<u32>, mut stripe: PerFragment<Vec<Cell>>) -> PerFragment<Vec<Cell>> {
        let (data, parity) = stripe.split_first_chunk_mut().expect("the data comes first");
        parity.swap_with_slice(&mut encode(&self.label, rows, data));
        for (number, cells) in (0..).zip(data) {
            let fragment = self.label.fragment(number);
            for (row, cell) in fragment.rows_among(rows).zip(cells) {
                self.sum(fragment.first_place() + row, cell);
            }
        }
        stripe
    }

    fn sum(&mut self, place: u32, cell: &Cell) {
        self.label.table[place as usize] = cell.chunk();
        let part = place / PART_ROWS;
        let had = self.unsummed.entry(part).or_default();
        had.insert(place, cell.clone());
        if had.len() as u32 == PART_ROWS.min(self.label.table.len() as u32 - part * PART_ROWS) {
            let (table, body) = Cell::join(&Vec::from_iter(std::mem::take(had).into_values()));
            self.part_sums.insert(part, PartSum::of(&table, &body));
        }
    }

    /// `None` unless the stripes that were added are the block.
    pub fn labels(self) -> Option<PerFragment<Cell>> {
        let Self { mut label, part_sums, .. } = self;
        label.plain_sum = BlockSum::of(part_sums.into_values());
        let of_table = |table| SumKind::Keyed.part_sum(table, &[]);
        let is_the_block = label.checksum.agrees_with(match label.checksum.kind() {
            SumKind::Plain => label.plain_sum,
            SumKind::Keyed => SumKind::Keyed.block_sum(label.table.chunks(PART_ROWS as usize).map(of_table)),
        });
        (is_the_block && checksum::fits(0..label.block_bytes, &label.table))
            .then(|| std::array::from_fn(|number| label.cell(number as u8)))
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

/// Makes sure that twelve fragments are a block's, and that four of them can be lost.
pub struct Prover {
    encoder: Encoder,
    /// A fault that is found here is the parity's only if the data turns out to be the block.
    so_far: Result<(), Disproof>,
}

impl Prover {
    pub fn new(block: BlockId, block_bytes: u32, checksum: BlockSum) -> Self {
        Self { encoder: Encoder::new(block, block_bytes, checksum), so_far: Ok(()) }
    }

    /// Takes what all twelve have in one of the [`stripes`].
    pub fn add(&mut self, rows: &Range<u32>, found: &PerFragment<Vec<Cell>>) {
        let expected = self.encoder.add(rows, found.clone());
        self.so_far = self.so_far.and_then(|()| compare(&expected, found));
        // An encoder that is wrong is wrong here too. Each half of the data is decoded from the other half and all the parity.
        for half in [0..PARITY_FRAGMENTS, PARITY_FRAGMENTS..DATA_FRAGMENTS].map(FragmentSet::from_iter) {
            let rest: Stripe =
                std::array::from_fn(|number| (!half.contains(number as u8)).then(|| found[number].clone()));
            let decoded = decode(&self.encoder.label, rows, rest, half);
            self.so_far = self.so_far.and(decoded.map(drop).ok_or(Disproof::DoesNotDecode));
        }
    }

    pub fn finish(self, labels: &PerFragment<Cell>) -> Result<(), Disproof> {
        // If all twelve labels differ from ours, they have the plain sum of other data.
        let is_borne_out =
            |expected: &PerFragment<Cell>| expected.iter().zip(labels).any(|(ours, found)| ours == found);
        compare(&self.encoder.labels().filter(is_borne_out).ok_or(Disproof::NotTheBlock)?, labels).and(self.so_far)
    }
}

fn compare<T: PartialEq>(expected: &PerFragment<T>, found: &PerFragment<T>) -> Result<(), Disproof> {
    let wrong = (0..FRAGMENTS).find(|&number| expected[usize::from(number)] != found[usize::from(number)]);
    wrong.map_or(Ok(()), |number| Err(Disproof::WrongFragment(number)))
}
