//! Compressed streams that can only be read from their start: gzip, bzip2, xz and zstd.
//!
//! A file may hold several streams, as `cat` and parallel compressors make it, and zeros may follow each, as tapes and
//! `dd conv=sync` leave them. So each decoder here reads one stream, and then gives the file back.

use std::fmt;
use std::io::{self, Read};

use bzip2::bufread::BzDecoder;
use flate2::bufread::GzDecoder;
use liblzma::bufread::XzDecoder;

use super::stored::{STEP_BYTES, StoredBytes};
use crate::{Error, Result};

/// Four times what `xz -9` needs.
const XZ_MEMORY_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Packing {
    Gzip,
    Bzip2,
    Xz,
    Zstd,
}

impl Packing {
    /// The kind of compressed stream that `bytes` begins with, if any. Ten bytes are enough to tell.
    pub fn of(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [0x1f, 0x8b, ..] => Some(Self::Gzip),
            // Text may begin with "BZh" too, so the mark of the first block, or of the end, must follow.
            [b'B', b'Z', b'h', b'1'..=b'9', rest @ ..] => {
                (rest.starts_with(b"1AY&SY") || rest.starts_with(b"\x17rE8P\x90")).then_some(Self::Bzip2)
            }
            [0xfd, b'7', b'z', b'X', b'Z', ..] => Some(Self::Xz),
            // `pzstd` begins with a frame that is to be skipped.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Some(Self::Zstd),
            _ => None,
        }
    }
}

impl fmt::Display for Packing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Gzip => "gzip",
            Self::Bzip2 => "bzip2",
            Self::Xz => "xz",
            Self::Zstd => "zstd",
        })
    }
}

pub enum Stream<'a> {
    Gzip(GzDecoder<StoredBytes<'a>>),
    Bzip2(BzDecoder<StoredBytes<'a>>),
    Xz(XzDecoder<StoredBytes<'a>>),
    Zstd(zstd::Decoder<'static, StoredBytes<'a>>),
}

impl<'a> Stream<'a> {
    pub fn open(packing: Packing, stored: StoredBytes<'a>) -> Result<Self> {
        Ok(match packing {
            Packing::Gzip => Self::Gzip(GzDecoder::new(stored)),
            Packing::Bzip2 => Self::Bzip2(BzDecoder::new(stored)),
            Packing::Xz => {
                let state = liblzma::stream::Stream::new_stream_decoder(XZ_MEMORY_BYTES_MAX, 0);
                Self::Xz(XzDecoder::new_stream(stored, state.map_err(|why| Error::Read(why.into()))?))
            }
            Packing::Zstd => Self::Zstd(zstd::Decoder::with_buffer(stored).map_err(Error::Read)?.single_frame()),
        })
    }

    /// Appends some text, and returns false once the stream has ended.
    pub fn unpack_into(&mut self, text: &mut Vec<u8>) -> Result<bool> {
        fn step(decoder: impl Read, text: &mut Vec<u8>) -> io::Result<usize> {
            decoder.take(STEP_BYTES as u64).read_to_end(text)
        }
        let (packing, unpacked, stored) = match self {
            Self::Gzip(decoder) => (Packing::Gzip, step(&mut *decoder, text), decoder.get_mut()),
            Self::Bzip2(decoder) => (Packing::Bzip2, step(&mut *decoder, text), decoder.get_mut()),
            Self::Xz(decoder) => (Packing::Xz, step(&mut *decoder, text), decoder.get_mut()),
            Self::Zstd(decoder) => (Packing::Zstd, step(&mut *decoder, text), decoder.get_mut()),
        };
        match (unpacked, stored.failure.take()) {
            (_, Some(failure)) => Err(Error::Read(failure)),
            (Ok(bytes), None) => Ok(bytes == STEP_BYTES),
            // Only its words tell this of zstd.
            (Err(why), None) if why.to_string().contains("memory") => Err(Error::Malformed(format!(
                "the {packing} file needs too much memory to unpack; pack it anew with a window of at most 128 MiB, \
                 or unpack it in the command, with `format = \"bytes\"`"
            ))),
            (Err(why), None) => Err(Error::Malformed(format!("the {packing} file is truncated or damaged: {why}"))),
        }
    }

    pub fn into_rest(self) -> StoredBytes<'a> {
        match self {
            Self::Gzip(decoder) => decoder.into_inner(),
            Self::Bzip2(decoder) => decoder.into_inner(),
            Self::Xz(decoder) => decoder.into_inner(),
            Self::Zstd(decoder) => decoder.finish(),
        }
    }
}
