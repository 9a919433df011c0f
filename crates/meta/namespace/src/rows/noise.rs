//! A fixed-width encoding for nonces and checksums. All of their bits are random, so the usual varint would take five
//! bytes for four, and a file has ten of them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Noise(#[serde(with = "self")] pub u32);

pub(crate) fn serialize<S: Serializer>(number: &u32, serializer: S) -> Result<S::Ok, S::Error> {
    number.to_le_bytes().serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    Deserialize::deserialize(deserializer).map(u32::from_le_bytes)
}

/// For each copy's datanode and nonce.
pub(crate) mod copies {
    use pactfs_types::NodeName;
    use serde::{Deserialize, Deserializer, Serializer};
    use smallvec::SmallVec;

    use super::Noise;

    type Of<T> = SmallVec<[(NodeName, T); 3]>;

    pub fn serialize<S: Serializer>(copies: &Of<u32>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(copies.iter().map(|(datanode, nonce)| (datanode, Noise(*nonce))))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Of<u32>, D::Error> {
        Ok(Of::deserialize(deserializer)?.into_iter().map(|(datanode, Noise(nonce))| (datanode, nonce)).collect())
    }
}
