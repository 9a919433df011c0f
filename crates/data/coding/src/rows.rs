//! Encoding and decoding, a row at a time. Only this file knows the library.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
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
    let mut bytes = Cow::Borrowed(cell.map_or(&[][..], Cell::bytes));
    if bytes.len() != length {
        bytes.to_mut().resize(length, 0);
    }
    bytes
}

/// Where each row's output lies in a fragment's buffer. A row is as long as its longest chunk.
fn spans<'a>(rows: &Range<u32>, inputs: impl Iterator<Item = &'a Vec<Cell>> + Clone) -> Vec<Range<usize>> {
    let mut end = 0;
    let span = |nth| {
        let length = inputs.clone().filter_map(|cells| cells.get(nth)).map(|cell: &Cell| cell.bytes().len()).max();
        let start = end;
        end += length.unwrap_or(0);
        start..end
    };
    (0..rows.len()).map(span).collect()
}

fn buffer_for(spans: &[Range<usize>]) -> Vec<u8> {
    vec![0; spans.last().map_or(0, |span| span.end)]
}

/// The parity of some rows, in which the last data fragments may have few chunks or none.
pub fn encode(
    label: &Label,
    rows: &Range<u32>,
    data: &[Vec<Cell>; DATA_FRAGMENTS as usize],
) -> [Vec<Cell>; PARITY_FRAGMENTS as usize] {
    let spans = spans(rows, data.iter());
    let mut parity = [(); PARITY_FRAGMENTS as usize].map(|()| buffer_for(&spans));
    for (nth, span) in spans.iter().enumerate() {
        let inputs = data.each_ref().map(|cells| padded(cells.get(nth), span.len()));
        let outputs = &mut parity.each_mut().map(|it| &mut it[span.clone()]);
        CODER.encode(&inputs.each_ref().map(|it| &**it), outputs).expect("there are eight chunks of one length");
    }
    let parity = parity.map(Bytes::from);
    std::array::from_fn(|nth| {
        let places = label.fragment(DATA_FRAGMENTS + nth as u8).first_place() + rows.start..;
        places.zip(&spans).map(|(place, span)| Cell::within(label.block, place, &parity[nth], span.clone())).collect()
    })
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
    let spans = spans(rows, stripe.iter().flatten());
    let mut found = Vec::from_iter(lost.iter().map(|_| buffer_for(&spans)));
    for (nth, span) in spans.iter().enumerate() {
        let inputs = stripe.each_ref().map(|cells| Some(padded(cells.as_ref()?.get(nth), span.len())));
        let inputs: [_; FRAGMENTS as usize] = inputs.each_ref().map(Option::as_deref);
        let mut outputs = Vec::from_iter(found.iter_mut().map(|it| &mut it[span.clone()]));
        CODER.recover_with(&plan, &inputs, &mut outputs).ok()?;
    }
    for (number, buffer) in lost.into_iter().zip(found.into_iter().map(Bytes::from)) {
        let fragment = label.fragment(number as u8);
        let cell = |(row, span)| checked(label, fragment.first_place() + row, &buffer, span);
        stripe[number] = Some(fragment.rows_among(rows).zip(&spans).map(cell).collect::<Option<_>>()?);
    }
    Some(stripe)
}

fn checked(label: &Label, place: u32, buffer: &Bytes, padded: &Range<usize>) -> Option<Cell> {
    let written = label.table[place as usize];
    let span = padded.start..padded.end.min(padded.start + written.stored_bytes as usize);
    Some(Cell::within(label.block, place, buffer, span)).filter(|cell| cell.chunk() == written)
}
