//! Splitting block-compressed input. A BGZF file is a series of gzip members of at most 64 KiB that state their own
//! length, and it ends with an empty one.
//!
//! A split's text begins with the first block that starts inside it, found by searching for the block header. Twelve
//! of the header's bytes are fixed, so chance does not imitate one; text cannot either, since some of them are NUL.

use std::io::{BufRead, Read};

use flate2::bufread::GzDecoder;

use super::packing::Packing;
use super::split::Split;
use super::stored::StoredBytes;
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

/// What came next in the file.
pub enum Found {
    Text,
    EndOfFile,
    /// One that is not BGZF. Only a whole file may have that.
    OtherStream,
}

pub struct BgzfBlocks<'a> {
    stored: StoredBytes<'a>,
    split: Split,
    unpacked_bytes: u64,
    boundary: Option<u64>,
    /// The last block held text, so the file must not end here.
    more_is_due: bool,
    allow_missing_eof: bool,
}

impl<'a> BgzfBlocks<'a> {
    pub fn open(mut stored: StoredBytes<'a>, split: Split, allow_missing_eof: bool) -> Result<BgzfBlocks<'a>> {
        while stored.offset() < split.end {
            let available = stored.peek(HEADER_BYTES)?;
            if block_bytes(available).is_some() {
                break;
            }
            let to_next_candidate = memchr::memchr(0x1f, &available[1..]).map_or(available.len(), |found| found + 1);
            stored.consume(to_next_candidate);
        }
        let boundary = (stored.offset() >= split.end).then_some(0);
        Ok(BgzfBlocks { stored, split, unpacked_bytes: 0, boundary, more_is_due: false, allow_missing_eof })
    }

    /// How much text comes before the next split's first block, once that block has been reached.
    pub fn boundary(&self) -> Option<u64> {
        self.boundary
    }

    /// How the next stream is packed, if BGZF has ended here and another follows.
    fn other_stream(&mut self) -> Result<Option<Packing>> {
        let next = self.stored.peek(HEADER_BYTES)?;
        // With extra fields, gzip may be a damaged block.
        let is_plain = next.get(3).is_some_and(|flags| flags & HAS_EXTRA_FIELDS == 0);
        let packing = Packing::of(next).filter(|&packing| packing != Packing::Gzip || is_plain);
        Ok(packing.filter(|_| !self.more_is_due || self.allow_missing_eof))
    }

    pub fn into_rest(self) -> StoredBytes<'a> {
        self.stored
    }

    /// Appends the text of the next block that has any.
    pub fn unpack_into(&mut self, text: &mut Vec<u8>) -> Result<Found> {
        let damaged_at = |offset| Error::Malformed(format!("the BGZF file is truncated or damaged at byte {offset}"));
        loop {
            let block_end = self.stored.offset();
            self.stored.skip_padding()?;
            let offset = self.stored.offset();
            if offset == self.split.file_bytes {
                break;
            }
            // Zeros that do not follow an end-of-file block have taken the place of blocks.
            if offset > block_end && self.more_is_due {
                return Err(damaged_at(block_end));
            }
            if offset >= self.split.end {
                self.boundary.get_or_insert(self.unpacked_bytes);
            }
            match self.other_stream()? {
                Some(_) if self.split.is_whole_file() => return Ok(Found::OtherStream),
                Some(packing) => {
                    return Err(Error::Malformed(format!(
                        "the file begins as BGZF, and so was split, but has plain {packing} at byte {offset}; \
                         pack it anew with bgzip, or set `split` to more than its size"
                    )));
                }
                None => {}
            }
            let damaged = || damaged_at(offset);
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
                return Ok(Found::Text);
            }
        }
        if self.more_is_due && !self.allow_missing_eof {
            return Err(Error::malformed(
                "the BGZF file has no end-of-file block: either it is truncated, as when its writer was killed, or it \
                 comes from a sequencer that writes none; if you know it to be whole, set `allow_missing_eof = true`",
            ));
        }
        Ok(Found::EndOfFile)
    }
}
