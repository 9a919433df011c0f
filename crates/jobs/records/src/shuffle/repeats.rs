//! Hash-based duplicate elimination: lines that repeat are counted, so a map that prints `word 1` keeps and sorts each
//! word about once.
//!
//! A table remembers, by a hash of the key, the last line that was kept. All lines of a key meet in one place there, so
//! if a line equals the one in its place, that is the latest of its key, and counting it keeps the sort stable.
//! Two keys that share a place only cost time: their lines are kept again.

use super::key::{WORD_BYTES, begin_alike, first_word};
use super::line::{LineSpan, Scan};

const PLACES_FIRST: usize = 8 << 10;
/// More would keep fewer lines twice, but miss the cache more.
const PLACES_MAX: usize = 128 << 10;
const PLACES_PER_LINE: usize = 8;
/// Whether repeats are common is asked after each this many lines.
const GROUP_LINES: usize = 1 << 10;
const SOUGHT_AT_ONCE: usize = GROUP_LINES / 8;
/// By this many lines, one in [`LINES_PER_REPEAT`] must have been a repeat. Of fewer lines, less is asked in proportion.
const TRIAL_LINES: usize = 8 << 10;
const LINES_PER_REPEAT: usize = 8;

/// A line, and what the table said of it before the lines just ahead of it were added.
#[derive(Clone, Copy, Default)]
struct Sought {
    line: LineSpan,
    place: u32,
    latest: u32,
    is_repeat: bool,
}

#[derive(Default)]
pub struct Repeats {
    /// Numbers of lines. An unused place names line 0, which no line of that place can equal.
    /// Its length is a power of two, once it has any.
    table: Vec<u32>,
    found: usize,
}

impl Repeats {
    pub fn found(&self) -> usize {
        self.found
    }

    /// Adds each line of `scan` to `lines`, or else to the count of the one there that it repeats.
    pub fn sift(&mut self, scan: &mut Scan, lines: &mut Vec<LineSpan>) {
        while self.are_common(lines.len()) && self.sift_group(scan, lines) == GROUP_LINES {}
        lines.extend(scan);
    }

    /// Once this is false it stays so, since no more are found. It must: the table does not know the lines since.
    fn are_common(&self, kept_lines: usize) -> bool {
        let seen = kept_lines + self.found;
        seen < GROUP_LINES || self.found >= seen * seen.min(TRIAL_LINES) / TRIAL_LINES / LINES_PER_REPEAT
    }

    /// Returns how many lines it took.
    fn sift_group(&mut self, scan: &mut Scan, lines: &mut Vec<LineSpan>) -> usize {
        if self.table.is_empty() {
            self.table = vec![0; PLACES_FIRST];
        } else if lines.len() * PLACES_PER_LINE > self.table.len() && self.table.len() < PLACES_MAX {
            // Each line is then in both of the places that it might belong in, and is never sought in the wrong one.
            self.table.extend_from_within(..);
        }
        let (text, table, kept_before, mut taken) = (scan.text, &mut self.table[..], lines.len(), 0);
        let (mut sought, mut rest) = ([Sought::default(); SOUGHT_AT_ONCE], *scan);
        while taken < GROUP_LINES {
            let mut count = 0;
            for (sought, line) in sought.iter_mut().zip(&mut rest) {
                (sought.line, sought.place) = (line, (hash_of_key(line, text) & (table.len() - 1)) as u32);
                sought.latest = table[sought.place as usize];
                count += 1;
            }
            let repeats = |line: LineSpan, kept: Option<&LineSpan>| {
                kept.is_some_and(|kept| begin_alike(kept.onward(text), line.onward(text), line.bytes as usize))
            };
            // This changes nothing that it reads, so the cache misses of many lines overlap.
            sought[..count].iter_mut().for_each(|it| it.is_repeat = repeats(it.line, lines.get(it.latest as usize)));
            for &Sought { line, place, latest, is_repeat } in &sought[..count] {
                let now = table[place as usize];
                let is_repeat = if now == latest { is_repeat } else { repeats(line, lines.get(now as usize)) };
                if is_repeat {
                    lines[now as usize].count += 1;
                } else {
                    table[place as usize] = lines.len() as u32;
                    lines.push(line);
                }
            }
            taken += count;
            if count < SOUGHT_AT_ONCE {
                break;
            }
        }
        *scan = rest;
        self.found += taken - (lines.len() - kept_before);
        taken
    }
}

#[inline(always)]
fn hash_of_key(line: LineSpan, text: &[u8]) -> usize {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    if line.key_bytes as usize > WORD_BYTES {
        return xxhash_rust::xxh3::xxh3_64(line.key(text)) as usize;
    }
    let word = u128::from_le_bytes(first_word(line.onward(text), line.key_bytes as usize));
    let product = u128::from(word as u64 ^ ODD) * u128::from((word >> 64) as u64 ^ ODD.reverse_bits());
    (product as u64 ^ (product >> 64) as u64) as usize
}
