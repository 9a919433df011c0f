//! Length-prefixed framing. A frame is the length of its body, a CRC-32 of that length and the body, and the body, which
//! is one record. A frame with no body is a segment's *seal*.

use pactfs_types::audit::{AuditEvent, AuditRecord};
use pactfs_types::wire;

pub(crate) const HEAD_BYTES: usize = 8;

pub(crate) fn encode(record: &AuditRecord) -> Vec<u8> {
    around(&wire::encode(record))
}

pub(crate) fn encode_all(records: &[AuditRecord]) -> Vec<u8> {
    Vec::from_iter(records.iter().map(encode)).concat()
}

pub(crate) fn gap(at_ms: u64, until_ms: u64, reason: &str) -> AuditRecord {
    AuditRecord { at_ms, event: AuditEvent::Gap { until_ms, reason: reason.to_owned() } }
}

pub(crate) fn seal() -> Vec<u8> {
    around(&[])
}

fn around(body: &[u8]) -> Vec<u8> {
    let length = u32::try_from(body.len()).expect("records are small").to_le_bytes();
    [&length, &checksum(length, body), body].concat()
}

/// It covers the length, so that the zeros of a torn write do not pass for a seal.
fn checksum(length: [u8; 4], body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&length);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

/// The size of the frame that `bytes` begin with, by its own word.
pub(crate) fn size(bytes: &[u8]) -> Option<usize> {
    Some(HEAD_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// Takes the first frame off `bytes` if it is an intact record.
pub(crate) fn take_record(bytes: &mut &[u8]) -> Option<AuditRecord> {
    let (frame, rest) = bytes.split_at_checked(size(bytes)?)?;
    let (head, body) = frame.split_at(HEAD_BYTES);
    let record = (head[4..] == checksum(*head.first_chunk()?, body)).then(|| wire::decode(body).ok())??;
    *bytes = rest;
    Some(record)
}

/// Takes all intact records off the start of `bytes`.
pub(crate) fn take_records(bytes: &mut &[u8]) -> Vec<AuditRecord> {
    std::iter::from_fn(|| take_record(bytes)).collect()
}
