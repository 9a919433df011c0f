//! The checksums that S3 clients send with a body: MD5, and one of five that they may choose.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use crc_fast::CrcAlgorithm;
use http::HeaderMap;
use s3s::checksum::ChecksumHasher;
use s3s::{S3Result, dto, s3_error};

use crate::headers::text;
use crate::md5::Md5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64nvme,
    Sha1,
    Sha256,
}

/// The field of one of `s3s`'s structures that holds this algorithm's checksum.
macro_rules! checksum_field {
    ($holder:expr, $algorithm:expr) => {
        match $algorithm {
            $crate::checksums::Algorithm::Crc32 => &mut $holder.checksum_crc32,
            $crate::checksums::Algorithm::Crc32c => &mut $holder.checksum_crc32c,
            $crate::checksums::Algorithm::Crc64nvme => &mut $holder.checksum_crc64nvme,
            $crate::checksums::Algorithm::Sha1 => &mut $holder.checksum_sha1,
            $crate::checksums::Algorithm::Sha256 => &mut $holder.checksum_sha256,
        }
    };
}
pub(crate) use checksum_field;

const HEADER_PREFIX: &str = "x-amz-checksum-";

impl Algorithm {
    pub const ALL: [Self; 5] = [Self::Crc32, Self::Crc32c, Self::Crc64nvme, Self::Sha1, Self::Sha256];

    pub fn header(self) -> &'static str {
        match self {
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn named(name: &str) -> S3Result<Self> {
        let found = Self::ALL.into_iter().find(|it| it.header()[HEADER_PREFIX.len()..].eq_ignore_ascii_case(name));
        found.ok_or_else(|| s3_error!(NotImplemented, "the checksums are CRC32, CRC32C, CRC64NVME, SHA1 and SHA256"))
    }

    /// The one whose checksum a request brings, in a header or after its body, or that it asks for.
    pub fn of_request(headers: &HeaderMap) -> S3Result<Option<Self>> {
        let names = headers.keys().map(|name| name.as_str()).chain(text(headers, "x-amz-trailer"));
        let named = names.filter_map(|name| name.strip_prefix(HEADER_PREFIX));
        let named = named.filter(|name| !matches!(*name, "algorithm" | "mode" | "type"));
        let mut all = named.chain(text(headers, "x-amz-sdk-checksum-algorithm")).map(Self::named);
        let first = all.next().transpose()?;
        match all.all(|other| other.ok() == first) {
            true => Ok(first),
            false => Err(s3_error!(InvalidRequest, "a request may have only one kind of checksum")),
        }
    }

    fn crc(self) -> Option<CrcAlgorithm> {
        match self {
            Self::Crc32 => Some(CrcAlgorithm::Crc32IsoHdlc),
            Self::Crc32c => Some(CrcAlgorithm::Crc32Iscsi),
            Self::Crc64nvme => Some(CrcAlgorithm::Crc64Nvme),
            Self::Sha1 | Self::Sha256 => None,
        }
    }

    /// The checksum of a whole object, from the checksum and the size of each part. Only a CRC has one.
    pub fn of_whole(self, parts: &[(&str, u64)]) -> Option<String> {
        let (crc, mut whole, mut width) = (self.crc()?, 0, 0);
        for (part, size) in parts {
            let part = BASE64.decode(part).ok().filter(|part| part.len() <= 8)?;
            let number = part.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
            (whole, width) = (crc_fast::checksum_combine(crc, whole, number, *size), part.len());
        }
        Some(BASE64.encode(&whole.to_be_bytes()[8 - width..]))
    }

    /// S3's composite checksum: that of the parts' checksums, and their number.
    pub fn of_checksums(self, parts: &[(&str, u64)]) -> Option<String> {
        let mut hasher = Hasher::new(Some(self));
        for (part, _) in parts {
            hasher.update(&BASE64.decode(part).ok()?);
        }
        Some(format!("{}-{}", hasher.finish().checksum?.1, parts.len()))
    }
}

pub struct Hasher {
    md5: Md5,
    algorithm: Option<Algorithm>,
    chosen: ChecksumHasher,
}

pub struct Digests {
    pub md5: [u8; 16],
    /// In base 64.
    pub checksum: Option<(Algorithm, String)>,
}

impl Hasher {
    pub fn new(algorithm: Option<Algorithm>) -> Self {
        let is = |wanted| algorithm == Some(wanted);
        let chosen = ChecksumHasher {
            crc32: is(Algorithm::Crc32).then(Default::default),
            crc32c: is(Algorithm::Crc32c).then(Default::default),
            crc64nvme: is(Algorithm::Crc64nvme).then(Default::default),
            sha1: is(Algorithm::Sha1).then(Default::default),
            sha256: is(Algorithm::Sha256).then(Default::default),
        };
        Self { md5: Md5::new(), algorithm, chosen }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.md5.update(bytes);
        self.chosen.update(bytes);
    }

    pub fn finish(self) -> Digests {
        let mut sums: dto::Checksum = self.chosen.finalize();
        let checksum = self.algorithm.and_then(|it| Some((it, checksum_field!(sums, it).take()?)));
        Digests { md5: self.md5.finish(), checksum }
    }
}

impl Digests {
    /// Compares them with what the request's headers and trailers state.
    pub fn check(&self, headers: &HeaderMap, trailers: &HeaderMap) -> S3Result<()> {
        if let Some(stated) = text(headers, "content-md5") {
            let stated = BASE64.decode(stated).ok().filter(|it| it.len() == self.md5.len());
            if stated.ok_or_else(|| s3_error!(InvalidDigest, "Content-MD5 is no MD5 in base 64"))? != self.md5 {
                return Err(s3_error!(BadDigest, "the body does not have the MD5 that Content-MD5 states"));
            }
        }
        let Some((algorithm, actual)) = &self.checksum else { return Ok(()) };
        match text(headers, algorithm.header()).or(text(trailers, algorithm.header())) {
            Some(stated) if stated != actual => {
                Err(s3_error!(BadDigest, "the body does not have the checksum that {} states", algorithm.header()))
            }
            None if headers.contains_key("x-amz-trailer") => Err(s3_error!(IncompleteBody, "the trailer is missing")),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_crcs_of_parts_combine_into_that_of_the_whole() {
        let sum = |algorithm, bytes: &[u8]| {
            let mut hasher = Hasher::new(Some(algorithm));
            hasher.update(bytes);
            hasher.finish().checksum.unwrap().1
        };
        for algorithm in [Algorithm::Crc32, Algorithm::Crc32c, Algorithm::Crc64nvme] {
            let parts = [&b"first "[..], b"", b"second"].map(|part| (sum(algorithm, part), part.len() as u64));
            let parts = parts.each_ref().map(|(sum, size)| (sum.as_str(), *size));
            assert_eq!(algorithm.of_whole(&parts), Some(sum(algorithm, b"first second")), "{algorithm:?}");
        }
    }
}
