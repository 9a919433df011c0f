//! The database's first row, which holds its format, its position and its origin.

use std::io;

use pactfs_types::Position;

use crate::damage::damage;

pub(crate) const HEADER_KEY: &[u8] = &[0];

/// It covers what the rows hold, too.
pub const FORMAT: u32 = 7;

/// Tells one filesystem from another. The store only keeps it. It is zeros until it has been set.
pub type Origin = [u64; 2];

pub(crate) fn decode_header(value: &[u8]) -> io::Result<(Position, Origin)> {
    match postcard::take_from_bytes(value).map_err(damage)? {
        (FORMAT, rest) => postcard::from_bytes(rest).map_err(damage),
        (format, _) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the database has format {format} and this program reads format {FORMAT}; run the release that wrote it"
            ),
        )),
    }
}
