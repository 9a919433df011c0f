//! Checksummed records, and the segment files that hold them.
//!
//! A record is its payload's length and a CRC-32, both little-endian `u32`, and then the payload. The sum also covers
//! where the record belongs, so intact bytes in the wrong place fail too. A segment is a record that names the format,
//! then one record for each splice, then zeros. The first record that fails its sum ends the segment.

use std::io;
use std::sync::Arc;

use pactfs_commit::Splice;
use pactfs_host::{Disk, FRAME_BYTES_MAX, File};
use pactfs_types::wire;

pub const FOLDER: &str = "log";
const HEADER_BYTES: usize = 8;
const FORMAT: &[u8] = b"pactfs log 5";
const _: () = assert!(pactfs_store::FORMAT == 7, "a young folder's rows are all in its log, so change that format too");
pub const SUFFIX: &str = ".segment";
/// Ends the name of a segment that did not match the store.
pub const ASIDE_SUFFIX: &str = ".aside";

/// Where a record is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordAddress {
    pub segment: u64,
    pub offset: u64,
}

fn sum(place: RecordAddress, payload: &[u8]) -> u32 {
    let mut sum = crc32fast::Hasher::new();
    [place.segment, place.offset, payload.len() as u64].iter().for_each(|word| sum.update(&word.to_le_bytes()));
    sum.update(payload);
    sum.finalize()
}

pub fn put_record(place: RecordAddress, payload: &[u8], onto: &mut Vec<u8>) {
    onto.extend((payload.len() as u32).to_le_bytes());
    onto.extend(sum(place, payload).to_le_bytes());
    onto.extend(payload);
}

/// The content of a segment that holds only `splice`.
pub fn whole_segment(number: u64, splice: &Splice) -> Vec<u8> {
    let mut content = Vec::new();
    for payload in [FORMAT, &wire::encode(splice)] {
        put_record(RecordAddress { segment: number, offset: content.len() as u64 }, payload, &mut content);
    }
    content
}

/// The payload of the record that `bytes` begin with, if it is intact.
pub fn parse_record(place: RecordAddress, bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (found_sum, rest) = rest.split_first_chunk()?;
    let payload = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (!payload.is_empty() && sum(place, payload) == u32::from_le_bytes(*found_sum)).then_some(payload)
}

/// After a failed fsync nobody knows what the disk holds, so it must never pass for a disk that is merely full.
pub fn sync(file: &dyn File) -> io::Result<()> {
    file.sync().map_err(io::Error::other)
}

pub fn segment_name(number: u64) -> String {
    file_name(number, SUFFIX)
}

pub fn file_name(number: u64, suffix: &str) -> String {
    format!("{FOLDER}/{number:012}{suffix}")
}

pub fn segment_numbers(disk: &dyn Disk, suffix: &str) -> io::Result<Vec<u64>> {
    Ok(disk.list(FOLDER)?.iter().filter_map(|name| name.strip_suffix(suffix)?.parse().ok()).collect())
}

/// Fails if a segment says that it is in another format. It writes nothing.
pub fn check_format(number: u64, file: &dyn File) -> io::Result<()> {
    let mut start = vec![0; file.size()?.min(512) as usize];
    file.read_at(0, &mut start)?;
    if parse_record(RecordAddress { segment: number, offset: 0 }, &start).is_some_and(|format| format != FORMAT) {
        let name = segment_name(number);
        return Err(io::Error::other(format!("{name} is in another format; run the pactfs that wrote it")));
    }
    Ok(())
}

/// Whether the disk itself holds every record up to `last`.
pub fn is_intact_through(file: &dyn File, last: RecordAddress) -> io::Result<bool> {
    file.forget_cached(0, file.size()?);
    let (content, mut place) = (file.read_all()?, RecordAddress { offset: 0, ..last });
    while let Some(payload) = parse_record(place, &content[place.offset as usize..]) {
        place.offset += (HEADER_BYTES + payload.len()) as u64;
    }
    Ok(place.offset > last.offset)
}

/// Passes each intact splice of a segment to `each`, up to the first that is not.
pub fn scan_segment(number: u64, file: &dyn File, each: impl FnMut(RecordAddress, Splice)) -> io::Result<()> {
    file.read_all().map(|content| scan_records(number, &content, each))
}

/// The same, for a segment's `content`.
pub fn scan_records(number: u64, content: &[u8], mut each: impl FnMut(RecordAddress, Splice)) {
    let mut place = RecordAddress { segment: number, offset: 0 };
    while let Some(payload) = parse_record(place, &content[place.offset as usize..]) {
        if place.offset > 0 {
            let Ok(splice) = wire::decode(payload) else { break };
            each(place, splice);
        }
        place.offset += (HEADER_BYTES + payload.len()) as u64;
    }
}

pub fn read_splice(file: &dyn File, place: RecordAddress) -> io::Result<Splice> {
    let mut length = [0; 4];
    file.read_at(place.offset, &mut length)?;
    let mut record = vec![0; HEADER_BYTES + (u32::from_le_bytes(length) as usize).min(FRAME_BYTES_MAX)];
    file.read_at(place.offset, &mut record)?;
    let splice = parse_record(place, &record).and_then(|payload| wire::decode(payload).ok());
    splice.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, format!("the log is damaged at {place:?}")))
}

/// The segment that is being added to. No segment is ever reopened for that: a torn record may be followed by an intact
/// one, which writing over the first could bring back to life.
pub struct OpenSegment {
    pub number: u64,
    pub file: Arc<dyn File>,
    /// How much of the file holds records. The rest is zeros.
    pub used_bytes: u64,
    pub file_bytes: u64,
}

impl OpenSegment {
    /// A crash leaves no file, or one without splices.
    pub fn create(disk: &dyn Disk, number: u64) -> io::Result<Self> {
        let file = disk.create(&segment_name(number))?;
        let mut header = Vec::new();
        put_record(RecordAddress { segment: number, offset: 0 }, FORMAT, &mut header);
        file.write_at(0, &header)?;
        disk.sync_folder(FOLDER).map_err(io::Error::other)?;
        Ok(Self { number, file, used_bytes: header.len() as u64, file_bytes: header.len() as u64 })
    }

    /// Makes room for `bytes` more. Writing over zeros changes no metadata, so most fsyncs need not wait for the
    /// filesystem's journal; and a full disk shows here, before any record is half written.
    pub fn reserve(&mut self, bytes: u64, step_bytes: u64) -> io::Result<()> {
        let missing = (self.used_bytes + bytes).saturating_sub(self.file_bytes).next_multiple_of(step_bytes);
        if missing > 0 {
            self.file.write_at(self.file_bytes, &vec![0; missing as usize])?;
            self.file_bytes += missing;
        }
        Ok(())
    }

    /// The records of `splices`, and where each will be if they are appended next.
    pub fn encode(&self, splices: &[&Splice]) -> (Vec<u8>, Vec<RecordAddress>) {
        let mut records = Vec::new();
        let put = |splice| {
            let place = RecordAddress { segment: self.number, offset: self.used_bytes + records.len() as u64 };
            put_record(place, &wire::encode(splice), &mut records);
            place
        };
        let places = splices.iter().map(put).collect();
        (records, places)
    }

    /// A crash leaves some prefix of the records, and none of them had been voted for.
    pub fn append(&mut self, records: &[u8]) -> io::Result<()> {
        self.file.write_at(self.used_bytes, records)?;
        self.used_bytes += records.len() as u64;
        sync(&*self.file)
    }
}
