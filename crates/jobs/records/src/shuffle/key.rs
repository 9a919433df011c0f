//! Normalised key prefixes: integers that stand in for keys, so that most comparisons never touch the text.
//!
//! Counting jobs print hundreds of millions of lines that end before a call to `memchr` or `memcpy` would have got
//! going. So these functions take text that may run on past what they look at, load a fixed size, and mask the rest.

use wide::u8x16;

pub const WORD_BYTES: usize = 16;

/// The key of a line, which may still have its newline.
pub fn key_of(line: &[u8]) -> &[u8] {
    &line[..memchr::memchr2(b'\t', b'\n', line).unwrap_or(line.len())]
}

/// The lengths of the key and of the whole line that `text` begins with, if the line's newline is there.
#[inline(always)]
pub fn measure_line(text: &[u8]) -> Option<(usize, usize)> {
    let mut tabs = 0;
    for (word, shift) in text.as_chunks().0.iter().zip([0, WORD_BYTES]) {
        let newlines = places_of(b'\n', word) << shift;
        tabs |= places_of(b'\t', word) << shift;
        if newlines != 0 {
            return Some(((tabs | newlines).trailing_zeros() as usize, newlines.trailing_zeros() as usize + 1));
        }
    }
    let key_bytes = if tabs != 0 { tabs.trailing_zeros() as usize } else { memchr::memchr2(b'\t', b'\n', text)? };
    Some((key_bytes, key_bytes + memchr::memchr(b'\n', &text[key_bytes..])? + 1))
}

/// A bit for each byte of `word`, set where it is `byte`.
#[inline(always)]
fn places_of(byte: u8, word: &[u8; WORD_BYTES]) -> u32 {
    u8x16::from_array(*word).simd_eq(u8x16::splat(byte)).to_bitmask()
}

/// The first `bytes` of `text`, or as many as fit in a word, and then zeros.
#[inline(always)]
pub fn first_word(text: &[u8], bytes: usize) -> [u8; WORD_BYTES] {
    const MASKS: [[u8; WORD_BYTES]; 2] = [[0xff; WORD_BYTES], [0; WORD_BYTES]];
    let load = |text: &[u8]| u8x16::from_array(text.first_chunk().copied().unwrap_or_else(|| padded(text)));
    (load(text) & load(&MASKS.as_flattened()[WORD_BYTES - bytes.min(WORD_BYTES)..])).to_array()
}

#[cold]
fn padded(text: &[u8]) -> [u8; WORD_BYTES] {
    let mut word = [0; WORD_BYTES];
    word[..text.len()].copy_from_slice(text);
    word
}

/// Whether `a` begins with `b[..bytes]`.
#[inline(always)]
pub fn begin_alike(a: &[u8], b: &[u8], bytes: usize) -> bool {
    match (a.first_chunk(), b.first_chunk()) {
        (Some(a), Some(b)) if bytes <= WORD_BYTES => common_bytes_of_words(a, b) >= bytes,
        _ => a.starts_with(&b[..bytes]),
    }
}

#[inline(always)]
fn common_bytes_of_words(a: &[u8; WORD_BYTES], b: &[u8; WORD_BYTES]) -> usize {
    u8x16::from_array(*a).simd_eq(u8x16::from_array(*b)).to_bitmask().trailing_ones() as usize
}

/// How many bytes `a` and `b` begin with in common.
#[inline]
pub fn common_bytes(a: &[u8], b: &[u8]) -> usize {
    let bytes = a.len().min(b.len());
    let mut common = 0;
    for (a, b) in a.as_chunks::<WORD_BYTES>().0.iter().zip(b.as_chunks::<WORD_BYTES>().0) {
        let equal = common_bytes_of_words(a, b);
        if equal < WORD_BYTES {
            return common + equal;
        }
        common += WORD_BYTES;
    }
    common + a[common..bytes].iter().zip(&b[common..]).take_while(|(a, b)| a == b).count()
}

/// Ten bytes of a key, padded with zeros, then in four bits how many bytes were left (11 for "more than ten").
/// Digits order as their keys do, and equal digits that are the last mean equal keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Digit(u128);

impl Digit {
    pub const BYTES: usize = 10;
    /// Leaves room in a `u128` for what sorting and merging want beside it.
    pub const BITS: u32 = 8 * Digit::BYTES as u32 + 4;

    /// The first digit of the key `text[..key_bytes]`.
    #[inline(always)]
    pub fn new(text: &[u8], key_bytes: usize) -> Digit {
        let word = u128::from_be_bytes(first_word(text, key_bytes.min(Digit::BYTES)));
        Digit(word >> (u128::BITS - Digit::BITS) | key_bytes.min(Digit::BYTES + 1) as u128)
    }

    /// Takes the lowest [`Digit::BITS`].
    pub fn from_bits(bits: u128) -> Digit {
        Digit(bits & ((1 << Digit::BITS) - 1))
    }

    pub fn to_bits(self) -> u128 {
        self.0
    }

    pub fn is_last(self) -> bool {
        self.0 & 0xf <= Digit::BYTES as u128
    }
}
