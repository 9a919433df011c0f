//! An inverted index of one segment of the history: on which of its pages each user and each name occurs.
//!
//! A page is about a hundred scripts. So a poll for one name reads a page for each script that it finds, at worst.

use std::ops::Range;

use pactfs_job_api::scripts::ScriptFilter;
use pactfs_types::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::history::{HistorySegment, take_status};

const PAGE_BYTES: u64 = 32 << 10;
/// A posting's low bits are the number of its page. A segment has about 128, and the last would take any excess.
const PAGE_MASK: u32 = 0xff;
const PAGES_MAX: usize = PAGE_MASK as usize + 1;
/// A filter with more users or names than this is treated as if it had none.
const WORDS_MAX: usize = 256;
const USER_SEED: u64 = 0;
const NAME_SEED: u64 = 1;

/// It follows from the segment, and is made again if it is lost. Since format 8.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SegmentPages {
    /// Each is summed up as a segment is. Its `bytes` say where it ends.
    pages: Vec<HistorySegment>,
    /// Sorted. Each has 24 bits of the hash of a user or a name, and a page.
    postings: Vec<u32>,
}

impl SegmentPages {
    /// How much of the segment it covers.
    pub fn bytes(&self) -> u64 {
        self.start_of(self.pages.len())
    }

    fn start_of(&self, page: usize) -> u64 {
        page.checked_sub(1).map_or(0, |before| self.pages[before].bytes)
    }

    /// `records` follow on from what it covers.
    pub fn extended_by(mut self, mut records: &[u8]) -> Result<Self> {
        let end = self.bytes() + records.len() as u64;
        while !records.is_empty() {
            let (script, count) = (take_status(&mut records)?, self.pages.len());
            if count == 0 || (self.bytes() - self.start_of(count - 1) >= PAGE_BYTES && count < PAGES_MAX) {
                self.pages.push(HistorySegment::beginning_with(&script, count as u64));
            }
            let page = self.pages.last_mut().expect("just added");
            page.widen_to(&script);
            page.bytes = end - records.len() as u64;
            let words = [hash(&script.user, USER_SEED), hash(&script.spec.name, NAME_SEED)];
            self.postings.extend(words.map(|word| word | page.number as u32));
        }
        self.postings.sort_unstable();
        self.postings.dedup();
        self.postings.shrink_to_fit();
        Ok(self)
    }

    /// The ranges of the segment in which a script that passes the filter may be. The filter's ids must be sorted.
    pub fn ranges_for(&self, filter: &ScriptFilter) -> Vec<Range<u64>> {
        let (with_user, with_name) = (self.having(&filter.users, USER_SEED), self.having(&filter.names, NAME_SEED));
        let wanted =
            (0..self.pages.len()).filter(|&at| with_user[at] && with_name[at] && self.pages[at].may_have(filter));
        let wanted = Vec::from_iter(wanted);
        let runs = wanted.chunk_by(|a, b| a + 1 == *b);
        runs.map(|run| self.start_of(run[0])..self.start_of(run[0] + run.len())).collect()
    }

    /// For each page, whether it may have one of these words.
    fn having(&self, words: &[String], seed: u64) -> [bool; PAGES_MAX] {
        if !(1..=WORDS_MAX).contains(&words.len()) {
            return [true; PAGES_MAX];
        }
        let mut pages = [false; PAGES_MAX];
        for word in words.iter().map(|word| hash(word, seed)) {
            let from_word = &self.postings[self.postings.partition_point(|&posting| posting < word)..];
            let postings = from_word.iter().take_while(|&posting| posting & !PAGE_MASK == word);
            postings.for_each(|posting| pages[(posting & PAGE_MASK) as usize] = true);
        }
        pages
    }
}

fn hash(word: &str, seed: u64) -> u32 {
    xxh3_64_with_seed(word.as_bytes(), seed) as u32 & !PAGE_MASK
}
