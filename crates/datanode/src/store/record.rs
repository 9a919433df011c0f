//! What the store knows of a copy, and how a copy lies in its file: its bytes, then the sum of each chunk.

use std::io;
use std::ops::Range;

use pactfs_host::File;
use pactfs_types::CopyId;
use pactfs_types::checksum::{self, CHUNK_BYTES};
use pactfs_types::datanode::PART_BYTES;

/// Copies start on a page of their own. So writing one never rewrites another, and a hole frees all of its space.
pub const PAGE_BYTES: u64 = 4096;
const SUM_BYTES: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    pub copy: CopyId,
    pub checksum: u32,
    pub place: Place,
}

/// The room for one block of `bytes`. No place is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u32,
    pub slot: u32,
    pub page: u32,
    pub bytes: u32,
}

/// The disk space that a block of `bytes` takes.
pub fn footprint(bytes: u32) -> u64 {
    u64::from(bytes + bytes.div_ceil(CHUNK_BYTES) * SUM_BYTES).next_multiple_of(PAGE_BYTES)
}

impl Place {
    /// The stretch of the file that belongs to this place.
    pub fn span(&self) -> Range<u64> {
        let start = u64::from(self.page) * PAGE_BYTES;
        start..start + footprint(self.bytes)
    }

    pub fn write_data(&self, file: &dyn File, offset: u32, data: &[u8]) -> io::Result<()> {
        file.write_at(self.span().start + u64::from(offset), data)
    }

    pub fn write_sums(&self, file: &dyn File, sums: &[u32]) -> io::Result<()> {
        let encoded: Vec<u8> = sums.iter().flat_map(|sum| sum.to_le_bytes()).collect();
        file.write_at(self.sum_offset(0), &encoded)
    }

    fn sum_offset(&self, chunk: u32) -> u64 {
        self.span().start + u64::from(self.bytes + chunk * SUM_BYTES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Fail rather than wait for the disk.
    Cache,
    Disk,
}

impl Record {
    /// Adds whole chunks to `out` and returns their sums. Bytes that fail their sums are an error, and any error
    /// leaves `out` as it was.
    pub fn read(&self, file: &dyn File, range: Range<u32>, reach: Reach, out: &mut Vec<u8>) -> io::Result<Vec<u32>> {
        let read_onto = |offset, bytes: u32, out: &mut Vec<u8>| match reach {
            Reach::Cache => file.read_cached_onto(offset, bytes as usize, out),
            Reach::Disk => file.read_onto(offset, bytes as usize, out),
        };
        let bytes = range.end - range.start;
        let mut encoded = Vec::new();
        let sums_bytes = bytes.div_ceil(CHUNK_BYTES) * SUM_BYTES;
        read_onto(self.place.sum_offset(range.start / CHUNK_BYTES), sums_bytes, &mut encoded)?;
        let sums: Vec<u32> = encoded.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();

        let start = out.len();
        read_onto(self.place.span().start + u64::from(range.start), bytes, out)?;
        if !checksum::matches(self.copy.block, range.start, &out[start..], &sums) {
            out.truncate(start);
            return Err(mismatch());
        }
        Ok(sums)
    }

    /// Reads the whole copy, a part at a time.
    pub fn verify(&self, file: &dyn File) -> io::Result<()> {
        let (mut sums, mut part) = (Vec::new(), Vec::new());
        for offset in (0..self.place.bytes).step_by(PART_BYTES as usize) {
            part.clear();
            sums.extend(self.read(file, offset..self.place.bytes.min(offset + PART_BYTES), Reach::Disk, &mut part)?);
        }
        if checksum::block_sum(&sums) == self.checksum { Ok(()) } else { Err(mismatch()) }
    }
}

fn mismatch() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the bytes do not match their sums")
}
