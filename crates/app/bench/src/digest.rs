//! Multiset hashing: summaries of lines, by which gigabytes of output are compared with what they should be.

use std::iter::Sum;
use std::ops::AddAssign;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The same for the same lines in any order, and different if one is changed, missing or there twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LineDigest {
    lines: u64,
    sum: u64,
}

impl LineDigest {
    /// The digest of one line, without its newline.
    pub fn of(line: &[u8]) -> Self {
        Self { lines: 1, sum: xxh3_64(line) }
    }
}

impl AddAssign for LineDigest {
    fn add_assign(&mut self, other: Self) {
        self.lines += other.lines;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

impl Sum for LineDigest {
    fn sum<I: Iterator<Item = Self>>(digests: I) -> Self {
        let mut total = Self::default();
        digests.for_each(|digest| total += digest);
        total
    }
}

/// The lines of `text`, without their newlines.
pub(crate) fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    memchr::memchr_iter(b'\n', text).map(move |end| &text[std::mem::replace(&mut start, end + 1)..end])
}

pub(crate) fn key_of(line: &[u8]) -> &[u8] {
    &line[..memchr::memchr(b'\t', line).unwrap_or(line.len())]
}

/// What one output file holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub digest: LineDigest,
    /// The first and last key, if the lines are sorted by key.
    keys: Option<(Vec<u8>, Vec<u8>)>,
}

impl Summary {
    pub fn of(text: &[u8]) -> Result<Self> {
        ensure!(text.is_empty() || text.ends_with(b"\n"), "a file ends in the middle of a line");
        let sorted = lines(text).map(key_of).is_sorted();
        let ends = lines(text).next().zip(lines(text).last()).filter(|_| sorted);
        let keys = ends.map(|(first, last)| (key_of(first).to_vec(), key_of(last).to_vec()));
        Ok(Self { digest: lines(text).map(LineDigest::of).sum(), keys })
    }

    pub fn is_sorted(&self) -> bool {
        self.keys.is_some()
    }
}

/// Whether the parts, one after another, are sorted as a whole.
pub(crate) fn sorted_as_a_whole(parts: &[Summary]) -> bool {
    let ends = parts.iter().flat_map(|part| &part.keys).flat_map(|(first, last)| [first, last]);
    parts.iter().all(Summary::is_sorted) && ends.is_sorted()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_outputs_are_told_from_right_ones() {
        let summary = |text: &str| Summary::of(text.as_bytes()).unwrap();
        let right = summary("a\t1\nb\t2\n");
        assert_eq!(summary("b\t2\na\t1\n").digest, right.digest);
        for wrong in ["a\t1\n", "a\t1\nb\t3\n", "a\t1\nb\t2\nb\t2\n"] {
            assert_ne!(summary(wrong).digest, right.digest);
        }
        assert_eq!(Summary::of(b"a\t1\nb").err().unwrap().to_string(), "a file ends in the middle of a line");
        assert!(sorted_as_a_whole(&[summary("a\nb\n"), summary("b\nc\n")]));
        assert!(!sorted_as_a_whole(&[summary("a\nc\n"), summary("b\n")]));
        assert!(!sorted_as_a_whole(&[summary("b\na\n")]));
    }
}
