//! How the scheduler's records are stored. Each begins with its format, since one of another may well decode, to
//! something else.

use bytes::Bytes;
use pactfs_net::formats;
use pactfs_types::{Error, Format, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const FIRST_FORMATS_TAG: &[u8] = b"jobs 5";
/// Of all later formats, and followed by the number.
const TAG: &[u8] = b"jobs/";

/// In the format in force.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    encode_in(formats::in_force(), value)
}

fn encode_in<T: Serialize + ?Sized>(format: Format, value: &T) -> Bytes {
    match format {
        Format::FIRST => [FIRST_FORMATS_TAG, &format.encode(value)].concat().into(),
        _ => [TAG, &format.0.to_le_bytes(), &format.encode(value)].concat().into(),
    }
}

pub fn decode<T: DeserializeOwned>(note: &[u8]) -> Result<T> {
    decode_with_format(note).map(|(_, record)| record)
}

pub fn decode_with_format<T: DeserializeOwned>(note: &[u8]) -> Result<(Format, T)> {
    let later = || {
        let (format, value) = note.strip_prefix(TAG)?.split_first_chunk()?;
        Some((Format(u16::from_le_bytes(*format)), value)).filter(|&(format, _)| format <= formats::known().newest)
    };
    let tagged = note.strip_prefix(FIRST_FORMATS_TAG).map(|value| (Format::FIRST, value)).or_else(later);
    tagged.and_then(|(format, value)| Some((format, format.decode(value).ok()?))).ok_or_else(|| {
        Error::corrupt("a record of the job system is unreadable, as when another version of pactfs wrote it")
    })
}
