//! Encoding and decoding, a row at a time. Only this file knows the library.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use pactfs_types::coding::{DATA_FRAGMENTS, FRAGMENTS, FragmentSet, PARITY_FRAGMENTS, PerFragment};
use rusty_erasure::{Coder, Matrix};

use crate::cell::Cell;
use crate::label::Label;

static CODER: LazyLock<Coder> = LazyLock::new(|| {
    let matrix = Matrix::cauchy(DATA_FRAGMENTS.into(), PARITY_FRAGMENTS.into());
    matrix.and_then(rusty_erasure::coder).expect("the field has room for twelve fragments")
});

/// The chunks that some fragments have in the same rows.
pub type Stripe = PerFragment<Option<Vec<Cell>>>;

/// Each buffer is new, so nothing of an earlier row can get into this one.
fn padded(cell: Option<&Cell>, length: usize) -> Cow<'_, [u8]> {
    let mut bytes = Cow::Borrowed(cell.map_or(&[][..], |cell| &cell.bytes));
    if bytes.len() != length {
        bytes.to_mut().resize(length, 0);
    }
    bytes
}

fn longest<'a>(cells: impl Iterator<Item = &'a Cell>) -> usize {
    cells.map(|cell| cell.bytes.len()).max().unwrap_or(0)
}

/// The four chunks of parity of a row, in which the last data fragments may have no chunk.
pub fn encode_row(data: [Option<&Cell>; DATA_FRAGMENTS as usize]) -> [Vec<u8>; PARITY_FRAGMENTS as usize] {
    let length = longest(data.into_iter().flatten());
    let (data, mut parity) = (data.map(|cell| padded(cell, length)), std::array::from_fn(|_| vec![0; length]));
    let encoded = CODER.encode(&data.each_ref().map(|it| &**it), &mut parity.each_mut().map(|it| &mut it[..]));
    encoded.expect("there are eight chunks of one length");
    parity
}

/// Adds to `stripe` those of the `wanted` data fragments that it lacks, from eight that it has.
///
/// Returns `None` if it has too few, or if what they give is not what the block's writer stored.
pub fn decode(label: &Label, rows: &Range<u32>, mut stripe: Stripe, wanted: FragmentSet) -> Option<Stripe> {
    let lost = Vec::from_iter(wanted.numbers().map(usize::from).filter(|&number| stripe[number].is_none()));
    if lost.is_empty() {
        return Some(stripe);
    }
    let plan = CODER.decode_plan(&stripe.each_ref().map(Option::is_some), &lost).ok()?;
    let mut found = vec![Vec::new(); lost.len()];
    for (nth, row) in rows.clone().enumerate() {
        let length = longest(stripe.iter().flatten().filter_map(|cells| cells.get(nth)));
        let inputs = stripe.each_ref().map(|cells| Some(padded(cells.as_ref()?.get(nth), length)));
        let inputs: [_; FRAGMENTS as usize] = inputs.each_ref().map(Option::as_deref);
        let mut outputs = vec![vec![0; length]; lost.len()];
        CODER.recover_with(&plan, &inputs, &mut Vec::from_iter(outputs.iter_mut().map(|it| &mut it[..]))).ok()?;
        for ((&number, cells), bytes) in lost.iter().zip(&mut found).zip(outputs) {
            let fragment = label.fragment(number as u8);
            if row < fragment.rows() {
                cells.push(checked(label, fragment.first_place() + row, bytes)?);
            }
        }
    }
    lost.into_iter().zip(found).for_each(|(number, cells)| stripe[number] = Some(cells));
    Some(stripe)
}

fn checked(label: &Label, place: u32, mut bytes: Vec<u8>) -> Option<Cell> {
    let written = label.table[place as usize];
    bytes.truncate(written.stored_bytes as usize);
    Some(Cell::new(label.block, place, bytes.into())).filter(|cell| cell.chunk == written)
}
