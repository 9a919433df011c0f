//! Keys, and the integers that stand in for them so that most comparisons never touch the text.

/// How many bytes of a key one [`Digit`] holds.
pub const DIGIT_BYTES: usize = 7;

/// The key of a line, which may still have its newline.
pub fn key_of(line: &[u8]) -> &[u8] {
    &line[..memchr::memchr2(b'\t', b'\n', line).unwrap_or(line.len())]
}

/// Seven bytes of a key, padded with zeros, then how many bytes were left (8 for "more than seven").
/// Digits order as their keys do, and equal digits that are the last mean equal keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Digit(u64);

impl Digit {
    /// The first digit of the key `text[..key_bytes]`. Text beyond the key lets this be a single load.
    #[inline]
    pub fn new(text: &[u8], key_bytes: usize) -> Digit {
        let word = u64::from_be_bytes(text.first_chunk().copied().unwrap_or_else(|| padded(text)));
        let mask = !(u64::MAX >> (8 * key_bytes.min(DIGIT_BYTES)));
        Digit(word & mask | key_bytes.min(DIGIT_BYTES + 1) as u64)
    }

    pub fn is_last(self) -> bool {
        self.0 & 0xff <= DIGIT_BYTES as u64
    }
}

/// As a [`Digit`], but of fifteen bytes: a merge looks at each key once, and so wants more of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefix(u128);

impl Prefix {
    const BYTES: usize = 15;
    /// Sorts after every key.
    pub const END: Prefix = Prefix(u128::MAX);

    #[inline]
    pub fn new(text: &[u8], key_bytes: usize) -> Prefix {
        let word = u128::from_be_bytes(text.first_chunk().copied().unwrap_or_else(|| padded(text)));
        let mask = !(u128::MAX >> (8 * key_bytes.min(Prefix::BYTES)));
        Prefix(word & mask | key_bytes.min(Prefix::BYTES + 1) as u128)
    }

    /// Whether the key goes on beyond this prefix.
    pub fn is_partial(self) -> bool {
        self.0 & 0xff == Prefix::BYTES as u128 + 1
    }
}

/// The first sixteen bytes of a line, with zeros after its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head(u128);

impl Head {
    pub const BYTES: usize = 16;

    #[inline]
    pub fn new(text: &[u8], line_bytes: usize) -> Head {
        Head(u128::from_le_bytes(text.first_chunk().copied().unwrap_or_else(|| padded(text)))).first(line_bytes)
    }

    #[inline]
    pub fn hash_of_first(self, bytes: usize) -> usize {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let Head(word) = self.first(bytes);
        ((word as u64 ^ ((word >> 64) as u64).wrapping_mul(ODD)).wrapping_mul(ODD) >> 40) as usize
    }

    #[inline]
    fn first(self, bytes: usize) -> Head {
        Head(if bytes < Head::BYTES { self.0 & ((1 << (8 * bytes)) - 1) } else { self.0 })
    }
}

#[cold]
fn padded<const N: usize>(text: &[u8]) -> [u8; N] {
    let mut word = [0; N];
    word[..text.len()].copy_from_slice(text);
    word
}

/// The lengths of the key and of the whole line that `text` begins with, if the line's newline is there.
#[inline]
pub fn measure_line(text: &[u8]) -> Option<(usize, usize)> {
    // Counting jobs print hundreds of millions of lines that end before a search would have got going.
    if let Some(word) = text.first_chunk().copied().map(u128::from_le_bytes) {
        let newline = first_place_of(b'\n', word);
        if newline < size_of_val(&word) {
            return Some((first_place_of(b'\t', word).min(newline), newline + 1));
        }
    }
    let key_bytes = memchr::memchr2(b'\t', b'\n', text)?;
    Some((key_bytes, key_bytes + rest_of_line(&text[key_bytes..])?))
}

/// The index of the lowest byte of `word` that is `byte`, or 16.
#[inline]
fn first_place_of(byte: u8, word: u128) -> usize {
    const ONES: u128 = u128::MAX / 0xff;
    let differences = word ^ (ONES * u128::from(byte));
    (differences.wrapping_sub(ONES) & !differences & (ONES << 7)).trailing_zeros() as usize / 8
}

/// The length of what follows a key, up to and including the newline.
#[inline]
fn rest_of_line(rest: &[u8]) -> Option<usize> {
    // Values are often a digit or two, and looking is cheaper than starting a search.
    let newline = rest.iter().take(4).position(|&byte| byte == b'\n').or_else(|| memchr::memchr(b'\n', rest))?;
    Some(newline + 1)
}
