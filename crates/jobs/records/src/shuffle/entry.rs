//! A radix sort of fixed-size entries. Each entry stands for one line, and holds a prefix of its key and its number.

use super::key::Digit;

/// Fewer entries are sorted faster by comparing them.
const RADIX_ENTRIES_MIN: usize = 512;
/// So many bytes of text tell most of a batch's keys apart.
const RADIX_BYTES: usize = 4;

/// A digit of a line's key, then the line's number, which makes any sort stable.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SortEntry(u128);

impl SortEntry {
    const NUMBER_BITS: u32 = u128::BITS - Digit::BITS;

    pub fn new(digit: Digit, number: usize) -> SortEntry {
        SortEntry(digit.to_bits() << SortEntry::NUMBER_BITS | number as u128)
    }

    pub fn digit(self) -> Digit {
        Digit::from_bits(self.0 >> SortEntry::NUMBER_BITS)
    }

    pub fn number(self) -> usize {
        self.0 as u32 as usize
    }

    /// Counting from the least significant.
    #[inline]
    fn byte(&self, place: usize) -> usize {
        usize::from(self.0.to_le_bytes()[place % size_of::<SortEntry>()])
    }
}

/// A radix sort by the first few bytes that vary, and then a sort of each group that those leave tied.
pub fn sort(entries: &mut [SortEntry], spare: &mut Vec<SortEntry>) {
    if entries.len() < RADIX_ENTRIES_MIN {
        return entries.sort_unstable();
    }
    if entries.is_sorted() {
        return;
    }
    let varying = SortEntry(entries.iter().fold(0, |varying, entry| varying | (entry.0 ^ entries[0].0)));
    let of_digit = SortEntry::NUMBER_BITS as usize / 8..size_of::<SortEntry>();
    let places: Vec<usize> = of_digit.rev().filter(|&place| varying.byte(place) != 0).take(RADIX_BYTES).collect();
    let Some(&lowest) = places.last() else { return entries.sort_unstable() };

    let length = entries.len();
    spare.resize(spare.len().max(length), SortEntry::default());
    let (mut from, mut to) = (&mut *entries, &mut spare[..length]);
    for &place in places.iter().rev() {
        let homes = from.iter().map(|entry| entry.byte(place));
        deal(from.iter().copied(), homes, &mut [0; 256], to);
        (from, to) = (to, from);
    }
    if places.len() % 2 == 1 {
        entries.copy_from_slice(&spare[..length]);
    }
    let sorted_bits = u128::MAX << (8 * lowest);
    entries
        .chunk_by_mut(|a, b| (a.0 ^ b.0) & sorted_bits == 0)
        .filter(|tie| tie.len() > 1)
        .for_each(|tie| sort(tie, spare));
}

/// Puts `entries` in `dealt` in the order of their homes, and otherwise as they come.
/// `ends` begins as a zero for each home, and becomes where its entries end.
#[inline]
pub fn deal(
    entries: impl Iterator<Item = SortEntry>,
    homes: impl Iterator<Item = usize> + Clone,
    ends: &mut [usize],
    dealt: &mut [SortEntry],
) {
    homes.clone().for_each(|home| ends[home] += 1);
    ends.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for (entry, home) in entries.zip(homes) {
        dealt[ends[home]] = entry;
        ends[home] += 1;
    }
}
