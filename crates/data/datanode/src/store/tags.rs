//! The tags of [keyed](SumKind::Keyed) block sums: a hash-then-PRF message authentication code, from GMAC and keyed BLAKE3.
//!
//! GMAC serves only as a universal hash, which takes a third of the time of BLAKE3. Its nonce is fixed, so one output would help a
//! writer to find its key. None leaves [`TagKey::tag_part`]. docs/internals/block-sums.md has the argument.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use pactfs_types::checksum::{BlockSum, Chunk, PartSum, SumKind};
use pactfs_types::ticket::Key;
use pactfs_types::{BlockId, wire};

/// The same on all datanodes, until the cluster's secrets are replaced.
pub struct TagKey {
    universal_hash: LessSafeKey,
    prf: Key,
}

impl TagKey {
    pub fn new(ticket_key: &Key) -> Self {
        let [hash_key, prf] = ticket_key.for_block_sums();
        Self {
            universal_hash: LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &hash_key.0).expect("it has 256 bits")),
            prf,
        }
    }

    /// Completes the `sum` of a part that has these chunks, if that is of a kind that has a tag.
    pub fn tag_part(&self, kind: SumKind, sum: PartSum, block: BlockId, table: &[Chunk], stored: &[u8]) -> PartSum {
        if kind == SumKind::Plain {
            return sum;
        }
        let nonce = Nonce::assume_unique_for_key([0; _]);
        let hash = self.universal_hash.seal_in_place_separate_tag(nonce, Aad::from(stored), &mut []);
        let hash = hash.expect("a part is far within GMAC's limit");
        sum.with_tag(self.prf(&wire::encode(&("part", block, table)), hash.as_ref()))
    }

    /// The sum of a block of `bytes`, from the completed sums of all its parts.
    pub fn block_sum(&self, kind: SumKind, block: BlockId, bytes: u32, parts: &[PartSum]) -> BlockSum {
        let sum = kind.block_sum(parts.iter().copied());
        if kind == SumKind::Plain {
            return sum;
        }
        let parts = Vec::from_iter(parts.iter().flat_map(|part| part.0));
        sum.with_tag(self.prf(&wire::encode(&("block", block, bytes)), &parts))
    }

    /// `context` must tell its own length, as every encoded value does.
    fn prf<const N: usize>(&self, context: &[u8], input: &[u8]) -> [u8; N] {
        let hash = blake3::Hasher::new_keyed(&self.prf.0).update(context).update(input).finalize();
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}
