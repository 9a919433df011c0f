//! A checkpoint of the segments' tables in one file, so that a start costs no seek for each segment.
//!
//! ```text
//!  │ crc │ segment │ copies │ the segment's size │ number, slot │ number, slot │ ... │ crc │ segment │ ...
//! ```
//!
//! It covers only segments that can gain no copy. Before one loses any, its entry is *struck out*: its CRC is durably zeroed.
//! The tables stay whole, so any part of the file may be lost.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use pactfs_host::{Disk, replace_file};

use super::record::CopyRecord;
use super::slot::{self, SLOT_BYTES};

/// Since format 4.
const FILE: &str = "summary";
const STRUCK_OUT: [u8; 4] = [0; 4];
const HEAD_BYTES: usize = 16;
const COPY_BYTES: usize = 4 + SLOT_BYTES;
/// The file is removed once all but one part in so many is struck out.
const WASTE_FACTOR_MAX: u64 = 16;

pub struct Entry {
    pub segment_bytes: u64,
    /// In the order in which they lie. There is at least one.
    pub records: Vec<CopyRecord>,
}

impl Entry {
    fn segment(&self) -> u32 {
        self.records[0].place.segment
    }

    fn encode(&self) -> Vec<u8> {
        let mut body = [self.segment(), self.records.len() as u32].map(u32::to_le_bytes).concat();
        body.extend(self.segment_bytes.to_le_bytes());
        for record in &self.records {
            body.extend(record.place.slot.to_le_bytes());
            body.extend(slot::encode(record));
        }
        body
    }

    /// Splits off the first one's CRC and body.
    fn split(content: &[u8]) -> Option<([u8; 4], &[u8], &[u8])> {
        let (sum, rest) = content.split_first_chunk()?;
        let copies = u32::from_le_bytes(*rest.get(4..)?.first_chunk()?) as usize;
        let (body, rest) = rest.split_at_checked(HEAD_BYTES + copies * COPY_BYTES)?;
        Some((*sum, body, rest))
    }

    fn decode(body: &[u8]) -> Option<Self> {
        let segment = u32::from_le_bytes(*body.first_chunk()?);
        let record = |copy: &[u8]| {
            Some(slot::decode(segment, u32::from_le_bytes(*copy.first_chunk()?), copy.last_chunk()?).ok()??.record)
        };
        let records: Vec<_> = body[HEAD_BYTES..].chunks(COPY_BYTES).map(record).collect::<Option<_>>()?;
        let segment_bytes = u64::from_le_bytes(*body[8..].first_chunk()?);
        (!records.is_empty()).then_some(Self { segment_bytes, records })
    }
}

/// It is never [`STRUCK_OUT`].
fn crc(body: &[u8]) -> [u8; 4] {
    crc32fast::hash(body).max(1).to_le_bytes()
}

/// What was read of the file.
#[derive(Default)]
pub struct Found {
    pub entries: BTreeMap<u32, Entry>,
    pub summary: Summary,
    /// If so, it may have entries that `summary` lacks.
    pub is_damaged: bool,
}

#[derive(Default)]
pub struct Summary {
    /// Where in the file each segment's entry is.
    places: BTreeMap<u32, Range<u64>>,
    file_bytes: u64,
}

impl Summary {
    pub fn read(disk: &dyn Disk) -> Found {
        let content = disk.open(FILE).and_then(|file| {
            // A killed process may have struck an entry out only in the page cache.
            if !disk.is_read_only() {
                file.sync()?;
            }
            file.forget_cached(0, file.size()?);
            file.read_all()
        });
        let content = match content {
            Ok(content) => content,
            Err(error) => return Found { is_damaged: error.kind() != io::ErrorKind::NotFound, ..Found::default() },
        };
        let (mut found, mut unread) = (Found::default(), &content[..]);
        let offset_of = |tail: &[u8]| (content.len() - tail.len()) as u64;
        found.summary.file_bytes = content.len() as u64;
        while let Some((sum, body, rest)) = Entry::split(unread) {
            match (sum == crc(body)).then(|| Entry::decode(body)).flatten() {
                Some(entry) => {
                    found.summary.places.insert(entry.segment(), offset_of(unread)..offset_of(rest));
                    found.entries.insert(entry.segment(), entry);
                }
                None => found.is_damaged |= sum != STRUCK_OUT,
            }
            unread = rest;
        }
        found.is_damaged |= !unread.is_empty();
        found
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// A crash leaves the old file or the new. After a failure, nobody knows which, so call [`Self::remove`].
    pub fn replace(&mut self, disk: &dyn Disk, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        let mut content = Vec::new();
        self.places.clear();
        for entry in entries {
            let (offset, body) = (content.len() as u64, entry.encode());
            content.extend(crc(&body));
            content.extend(body);
            self.places.insert(entry.segment(), offset..content.len() as u64);
        }
        self.file_bytes = content.len() as u64;
        replace_file(disk, FILE, &content)
    }

    pub fn remove(&mut self, disk: &dyn Disk) -> io::Result<()> {
        for name in [FILE, &format!("{FILE}.new")] {
            disk.remove(name)
                .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        }
        disk.sync_folder("").map(|()| self.places.clear())
    }

    pub fn strike_out(&mut self, disk: &dyn Disk, segment: u32) -> io::Result<()> {
        let Some(&Range { start: offset, .. }) = self.places.get(&segment) else { return Ok(()) };
        match disk.open(FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return self.remove(disk),
            file => file.and_then(|file| file.write_at(offset, &STRUCK_OUT).and_then(|()| file.sync()))?,
        }
        self.places.remove(&segment);
        let useful_bytes: u64 = self.places.values().map(|place| place.end - place.start).sum();
        if useful_bytes * WASTE_FACTOR_MAX < self.file_bytes { self.remove(disk) } else { Ok(()) }
    }
}
