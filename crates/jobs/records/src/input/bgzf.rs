//! Splitting block-compressed input. A BGZF file is a series of gzip members of at most 64 KiB that state their own
//! length, and it ends with an empty one.
//!
//! A split's text begins with the first block that starts inside it, found by searching for the block header. Twelve
//! of the header's bytes are fixed, so chance does not imitate one; text cannot either, since some of them are NUL.

use std::io::{BufRead, Read};

use flate2::bufread::GzDecoder;

use super::split::Split;
use super::stored::StoredBytes;
use crate::input::text::GZIP_MAGIC;
use crate::{Error, Result};

pub const HEADER_BYTES: usize = 18;
const BLOCK_BYTES_MAX: usize = 64 << 10;

/// Among the flags in a gzip header.
const HAS_EXTRA_FIELDS: u8 = 4;

/// The stored length of the block that `bytes` begins with, if it begins with one.
pub fn block_bytes(bytes: &[u8]) -> Option<usize> {
    match *bytes {
        [0x1f, 0x8b, 8, 4, _, _, _, _, _, _, 6, 0, b'B', b'C', 2, 0, low, high, ..] => {
            Some(usize::from(u16::from_le_bytes([low, high])) + 1)
        }
        _ => None,
    }
}

pub struct BgzfBlocks<'a> {
    stored: StoredBytes<'a>,
    split: Split,
    unpacked_bytes: u64,
    boundary: Option<u64>,
    /// The last block held text, so the file must not end here.
    more_is_due: bool,
}

impl<'a> BgzfBlocks<'a> {
    pub fn open(mut stored: StoredBytes<'a>, split: Split) -> Result<BgzfBlocks<'a>> {
        while stored.offset() < split.end {
            let available = stored.peek(HEADER_BYTES)?;
            if block_bytes(available).is_some() {
                break;
            }
            let to_next_candidate = memchr::memchr(0x1f, &available[1..]).map_or(available.len(), |found| found + 1);
            stored.consume(to_next_candidate);
        }
        let boundary = (stored.offset() >= split.end).then_some(0);
        Ok(BgzfBlocks { stored, split, unpacked_bytes: 0, boundary, more_is_due: false })
    }

    /// How much text comes before the next split's first block, once that block has been reached.
    pub fn boundary(&self) -> Option<u64> {
        self.boundary
    }

    /// Whether a BGZF stream has ended here, and plain gzip follows.
    pub fn is_at_plain_gzip(&mut self) -> Result<bool> {
        let next = self.stored.peek(HEADER_BYTES)?;
        // With extra fields it may be a damaged block.
        let is_plain = next.starts_with(&GZIP_MAGIC) && next.get(3).is_some_and(|flags| flags & HAS_EXTRA_FIELDS == 0);
        Ok(is_plain && !self.more_is_due)
    }

    pub fn into_rest(self) -> StoredBytes<'a> {
        self.stored
    }

    /// Appends the text of the next block that has any. In a whole file it stops at plain gzip.
    pub fn unpack_into(&mut self, text: &mut Vec<u8>) -> Result<()> {
        while self.stored.offset() < self.split.file_bytes {
            let offset = self.stored.offset();
            if offset >= self.split.end {
                self.boundary.get_or_insert(self.unpacked_bytes);
            }
            match self.is_at_plain_gzip()? {
                true if self.split.is_whole_file() => return Ok(()),
                true => {
                    return Err(Error::Malformed(format!(
                        "the file begins as BGZF, and so was split, but has plain gzip at byte {offset}; \
                         pack it anew with bgzip, or set `split` to more than its size"
                    )));
                }
                false => {}
            }
            let damaged = || Error::Malformed(format!("the BGZF file is truncated or damaged at byte {offset}"));
            let stored_bytes = block_bytes(self.stored.peek(HEADER_BYTES)?).ok_or_else(damaged)?;
            let block = self.stored.peek(stored_bytes)?.get(..stored_bytes).ok_or_else(damaged)?;
            let mut decoder = GzDecoder::new(block).take(BLOCK_BYTES_MAX as u64 + 1);
            let bytes = decoder.read_to_end(text).map_err(|_| damaged())?;
            if bytes > BLOCK_BYTES_MAX || !decoder.get_ref().get_ref().is_empty() {
                return Err(damaged());
            }
            self.stored.consume(stored_bytes);
            self.unpacked_bytes += bytes as u64;
            self.more_is_due = bytes > 0;
            if bytes > 0 {
                return Ok(());
            }
        }
        if self.more_is_due {
            return Err(Error::malformed("the BGZF file is truncated: its end-of-file block is missing"));
        }
        Ok(())
    }
}
