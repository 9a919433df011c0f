//! The code against its definition: a scalar coder, fixed vectors, and every pattern of loss.

use pactfs_coding::{Cell, Disproof, Encoder, Label, Prover, Stripe, decode, stripes};
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES, Chunk, PartSum, SumKind, chunk_lengths};
use pactfs_types::coding::{Fragment, PerFragment, cut_at_fragments, rows_of};
use pactfs_types::{BlockId, SessionId, TxnId};

const BLOCK: BlockId = BlockId { txn: TxnId { session: SessionId(1), seq: 2 }, index: 3 };
/// One chunk; empty data fragments; a short last one; all full; fragments of two parts.
const SIZES: [u32; 5] = [100, 9 * CHUNK_BYTES - 7, 29 * CHUNK_BYTES + 1, 16 * CHUNK_BYTES, 270 * CHUNK_BYTES];

struct Sample {
    bytes: u32,
    cells: Vec<Cell>,
    fragments: PerFragment<Vec<Cell>>,
}

fn sum_of(cells: &[Cell]) -> BlockSum {
    BlockSum::of(cells.chunks(32).map(Cell::join).map(|(table, body)| PartSum::of(&table, &body)))
}

/// Two chunks in three are short, as if compressed. No library makes the bytes, so they never change.
fn sample(bytes: u32) -> Sample {
    let cell = |(length, place): (u32, u32)| {
        let length = if place % 3 == 0 { length } else { 1 + place * 7919 % length };
        Cell::new(
            BLOCK,
            place,
            (0..length).map(|at| ((at + place * 65_537).wrapping_mul(2_654_435_761) >> 24) as u8).collect(),
        )
    };
    let cells = Vec::from_iter(chunk_lengths(0..bytes).zip(0..).map(cell));
    let (mut encoder, mut fragments) =
        (Encoder::new(BLOCK, bytes, sum_of(&cells)), PerFragment::<Vec<Cell>>::default());
    for rows in stripes(bytes) {
        let run = |number| cells.chunks(rows_of(bytes) as usize).nth(number).unwrap_or_default();
        let stripe = encoder.add(&rows, std::array::from_fn(|number| among(run(number), &rows)));
        fragments.iter_mut().zip(stripe).for_each(|(cells, more)| cells.extend(more));
    }
    fragments.iter_mut().zip(encoder.labels().unwrap()).for_each(|(cells, label)| cells.push(label));
    Sample { bytes, cells, fragments }
}

fn among(cells: &[Cell], rows: &std::ops::Range<u32>) -> Vec<Cell> {
    cells.iter().skip(rows.start as usize).take(rows.len()).cloned().collect()
}

fn prove(sample: &Sample, fragments: &PerFragment<Vec<Cell>>, stripes_skipped: usize) -> Result<(), Disproof> {
    let mut prover = Prover::new(BLOCK, sample.bytes, sum_of(&sample.cells));
    for rows in stripes(sample.bytes).skip(stripes_skipped) {
        prover.add(&rows, &fragments.each_ref().map(|cells| among(cells.split_last().unwrap().1, &rows)));
    }
    prover.finish(&fragments.each_ref().map(|cells| cells.last().unwrap().clone()))
}

impl Sample {
    fn chunks(&self, number: usize) -> &[Cell] {
        self.fragments[number].split_last().unwrap().1
    }

    fn label(&self, of: usize, taken_for: u8) -> Option<Label> {
        let fragment = Fragment { number: taken_for, block_bytes: self.bytes };
        Label::parse(BLOCK, fragment, self.fragments[of].last().unwrap().bytes())
    }

    fn without(&self, lost: u16) -> Stripe {
        std::array::from_fn(|number| (lost >> number & 1 == 0).then(|| self.chunks(number).to_vec()))
    }

    fn decode(&self, stripe: Stripe) -> Option<Vec<Cell>> {
        let survivor = stripe.iter().position(Option::is_some).unwrap();
        let label = self.label(survivor, survivor as u8).unwrap();
        let stripe = decode(&label, &(0..rows_of(self.bytes)), stripe, (0..8).collect())?;
        Some(stripe.into_iter().take(8).flatten().flatten().collect())
    }
}

fn multiply(a: u8, b: u8) -> u8 {
    let product = (0..8).filter(|bit| b >> bit & 1 == 1).fold(0, |sum, bit| sum ^ u16::from(a) << bit);
    (0..7).rev().fold(product, |rest, bit| if rest >> (8 + bit) & 1 == 1 { rest ^ 0x11d << bit } else { rest }) as u8
}

#[test]
fn parity_is_what_the_definition_says() {
    for sample in SIZES[..4].iter().copied().map(sample) {
        for parity in 8..12 {
            for (row, cell) in sample.chunks(parity).iter().enumerate() {
                let mut expected = Vec::new();
                for (data, cell) in (0..8).filter_map(|data| Some((data, sample.chunks(data).get(row)?))) {
                    let inverse = (1..=255).find(|&it| multiply(it, (parity ^ data) as u8) == 1).unwrap();
                    expected.resize(expected.len().max(cell.bytes().len()), 0);
                    expected.iter_mut().zip(cell.bytes()).for_each(|(sum, &byte)| *sum ^= multiply(byte, inverse));
                }
                assert!(cell.bytes() == expected, "row {row} of fragment {parity} of {} bytes", sample.bytes);
            }
        }
    }
}

/// Fragments with these sums are on disks. If this fails, the code is wrong, and not the vectors.
#[test]
fn fragments_never_change() {
    let sums = SIZES.map(|bytes| sample(bytes).fragments.map(|cells| hex::encode(sum_of(&cells).0)).join("\n"));
    assert_eq!(sums.join("\n\n") + "\n", include_str!("fragment-sums.txt"));
}

#[test]
fn any_four_may_be_lost_and_no_five() {
    for sample in SIZES[..3].iter().copied().map(sample) {
        for lost in (0..1 << 12).filter(|lost: &u16| lost.count_ones() <= 5) {
            let expected = (lost.count_ones() <= 4).then(|| sample.cells.clone());
            assert!(sample.decode(sample.without(lost)) == expected, "without {lost:012b}");
        }
    }
}

#[test]
fn a_fragment_under_another_number_decodes_to_nothing() {
    let sample = sample(SIZES[3]);
    let mut stripe = sample.without(0b1100_0000_0011);
    stripe.swap(8, 9);
    assert!(sample.decode(stripe).is_none());
    assert_eq!(sample.label(8, 9), None);
}

#[test]
fn a_proof_names_the_fragment_that_is_wrong_though_its_chunks_match_their_sums() {
    for sample in SIZES.map(sample) {
        let judge = |fragments: &_| prove(&sample, fragments, 0);
        assert_eq!(prove(&sample, &sample.fragments, 1), Err(Disproof::NotTheBlock));
        assert_eq!(judge(&sample.fragments), Ok(()));
        let last_row = sample.chunks(7).len();
        for (number, row, expected) in [
            (0, 0, Disproof::NotTheBlock),
            (10, 0, Disproof::WrongFragment(10)),
            (7, last_row, Disproof::WrongFragment(7)),
        ] {
            let (mut fragments, first) =
                (sample.fragments.clone(), Fragment { number, block_bytes: sample.bytes }.first_place());
            let cell = &mut fragments[usize::from(number)][row];
            *cell = Cell::new(BLOCK, first + row as u32, vec![0; cell.bytes().len()].into());
            assert_eq!(judge(&fragments), Err(expected));
        }
    }
}

#[test]
fn a_proof_of_a_block_with_a_keyed_sum_finds_other_data_with_the_same_crcs() {
    let keyed = |mark: u8| {
        let text = [mark; 996];
        let cell = Cell::new(BLOCK, 0, [&text[..], &Chunk::of(BLOCK, 0, &text).sum.to_le_bytes()].concat().into());
        let sum = SumKind::Keyed.block_sum([SumKind::Keyed.part_sum(&[cell.chunk()], &[])]).with_tag([7; _]);
        let mut encoder = Encoder::new(BLOCK, 1000, sum);
        let stripe =
            encoder.add(&(0..1), std::array::from_fn(|number| Vec::from_iter((number == 0).then(|| cell.clone()))));
        (sum, stripe, encoder.labels().unwrap())
    };
    let ((sum, stripe, labels), (twins_sum, twins_stripe, _)) = (keyed(1), keyed(2));
    let label = Label::parse(BLOCK, Fragment { number: 9, block_bytes: 1000 }, labels[9].bytes()).unwrap();
    assert!(sum == twins_sum && label.checksum == sum);
    for (found, expected) in [(stripe, Ok(())), (twins_stripe, Err(Disproof::NotTheBlock))] {
        let mut prover = Prover::new(BLOCK, 1000, sum);
        prover.add(&(0..1), &found);
        assert_eq!(prover.finish(&labels), expected);
    }
}

#[test]
fn only_neighbours_are_joined_without_a_copy() {
    let (table, body) = Cell::join(&sample(SIZES[1]).cells);
    let (cells, elsewhere) = (Cell::split(&table, &body), Cell::split(&table, &vec![0; body.len()].into()));
    assert_eq!(Cell::join(&cells[1..3]).1.as_ptr(), cells[1].bytes().as_ptr());
    for second in [&cells[0], &cells[2], &cells[3], &elsewhere[2]] {
        assert!(Cell::join(&[cells[1].clone(), second.clone()]).1 == [cells[1].bytes(), second.bytes()].concat());
    }
}

#[test]
fn data_fragments_tile_the_block_and_a_label_fits_in_a_chunk() {
    for bytes in SIZES.into_iter().chain([64 << 20]) {
        let (sample, mut reached) = (sample(bytes), 0);
        for (fragment, range) in cut_at_fragments(0..bytes, bytes) {
            assert_eq!((range.start, Fragment::holding(range.end - 1, bytes)), (reached, fragment));
            reached = range.end;
        }
        assert_eq!(reached, bytes);
        for (number, cells) in (0..).zip(&sample.fragments) {
            assert_eq!(cells.len() as u32 * CHUNK_BYTES, Fragment { number, block_bytes: bytes }.nominal_bytes());
            assert!(cells.iter().all(|cell| (1..=CHUNK_BYTES).contains(&cell.chunk().stored_bytes)));
        }
    }
}
