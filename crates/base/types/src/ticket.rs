//! Signed capabilities and acknowledgements: tickets, with which the coordinator lets a client use datanodes, and
//! receipts, with which datanodes vouch for copies.
//!
//! Both are signed with keyed BLAKE3, since only nodes ever check them and a public-key signature would cost
//! hundreds of times more. Clients hold none of the keys.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::checksum::BlockSum;
use crate::history::{CommitMark, HistoryMark};
use crate::{BlockId, CopyId, Incarnation, InodeId, NodeName, Position, Reign, wire};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(#[serde(with = "hex")] pub [u8; 32]);

impl Key {
    /// The key of one datanode's receipts, from the namenodes' master key. No datanode can sign for another.
    pub fn for_receipts_of(&self, datanode: NodeName) -> Self {
        match datanode.adder() {
            Some(adder) => self.for_receipts_of(adder).for_added_disk(datanode),
            None => self.derive(&format!("receipts of {datanode}")),
        }
    }

    /// The same key, from that of the disk's [adder](NodeName::adder). So a new disk needs no new file.
    pub fn for_added_disk(&self, disk: NodeName) -> Self {
        self.derive(&format!("receipts of disk {disk}"))
    }

    /// The key of all tickets, from the namenodes' master key. Every datanode holds it.
    pub fn for_tickets(&self) -> Self {
        self.derive("tickets")
    }

    /// The two keys with which datanodes tag blocks, from that of all tickets.
    pub fn for_block_sums(&self) -> [Self; 2] {
        ["block sums: universal hash", "block sums: pseudorandom function"].map(|purpose| self.derive(purpose))
    }

    fn derive(&self, purpose: &str) -> Self {
        Self(blake3::keyed_hash(&self.0, purpose.as_bytes()).into())
    }

    pub fn sign<T: Claim>(&self, claim: T) -> Signed<T> {
        Signed { mac: self.mac(&claim), claim }
    }

    /// The claim, if this key signed it.
    pub fn verify<'a, T: Claim>(&self, signed: &'a Signed<T>) -> Option<&'a T> {
        // One comparison of two integers, so the time taken does not tell how many bytes matched.
        (u128::from_le_bytes(self.mac(&signed.claim)) == u128::from_le_bytes(signed.mac)).then_some(&signed.claim)
    }

    fn mac<T: Claim>(&self, claim: &T) -> [u8; 16] {
        let hash = blake3::keyed_hash(&self.0, &wire::encode(&(T::KIND, claim)));
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

/// Something that can be signed. `KIND` keeps a signature for one kind of claim from passing for another.
pub trait Claim: Serialize {
    const KIND: &'static str;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// Unchecked: servers reach it through [`Key::verify`].
    pub claim: T,
    pub mac: [u8; 16],
}

/// When a ticket holds. Times are on the clock of that reign's coordinator, never on a datanode's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Validity {
    pub reign: Reign,
    pub issued_ms: u64,
}

/// How long after it was issued a ticket is accepted.
pub const TICKET_LIFE_MS: u64 = 10_000;

/// Names the identity for which a ticket was issued, so that a stolen ticket is of no use to anyone else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bearer([u8; 8]);

impl Bearer {
    pub fn of(identity: &crate::Identity) -> Self {
        let hash = blake3::hash(&wire::encode(&(identity.role, &identity.name)));
        Self(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Lets its bearer store one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteTicket {
    pub block: BlockId,
    /// In order of preference: the copies wanted, then spares to take the place of any that fail.
    pub datanodes: Vec<NodeName>,
    pub bearer: Bearer,
    pub validity: Validity,
    /// The datanode keeps it, so that namenodes which are rolled back cannot take the block for garbage.
    pub mark: Option<HistoryMark>,
    /// Whether the format in force lets the block have a [keyed](crate::checksum::SumKind::Keyed) sum.
    pub allows_keyed_sum: bool,
}

/// The most ranges in one [`ReadTicket`]. A ticket goes with every read of any of them, so it must stay small.
pub const TICKET_RANGES_MAX: usize = 32;

/// Lets its bearer read some bytes of one block. The rest may be another file's, or have been overwritten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadTicket {
    pub block: BlockId,
    pub ranges: Vec<Range<u32>>,
    pub bearer: Bearer,
    pub validity: Validity,
}

/// Names a file's *base*: its extents, without the patches that lie over them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseId {
    pub file: InodeId,
    /// The last batch that changed those extents.
    pub changed: Position,
}

/// Says that a range of a block is an extent of a base. It names no bearer and lets nobody read, so one copy serves all of a
/// client's users and transactions. A reader shows it with a [`PagesTicket`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentProof {
    pub base: BaseId,
    /// Namenodes that were rolled back may give the same id to another base, but only in another reign.
    pub reign: Reign,
    pub file_offset: u64,
    pub block: BlockId,
    pub range: Range<u32>,
}

/// Lets its bearer read those bytes of a base that lie in `range`, and in no page that a patch has changed. So it shows
/// nothing that the bearer's snapshot has overwritten or cut off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PagesTicket {
    pub base: BaseId,
    /// By offsets in the file. It begins with a page.
    pub range: Range<u64>,
    pub page_bytes: u64,
    /// The range's page `n` is patched if bit `n % 8` of byte `n / 8` is set. Pages beyond these are clean.
    pub patched: Bytes,
    pub bearer: Bearer,
    pub validity: Validity,
}

impl PagesTicket {
    /// The parts of `wanted` that it shows of that extent, in order. All are by offsets in the block.
    pub fn readable(&self, extent: &ExtentProof, wanted: Range<u32>) -> Vec<Range<u32>> {
        let in_file = |at: u32| {
            extent.file_offset + u64::from(at.clamp(extent.range.start, extent.range.end) - extent.range.start)
        };
        let in_block = |at: u64| extent.range.start + (at - extent.file_offset) as u32;
        let (mut at, end) = (in_file(wanted.start).max(self.range.start), in_file(wanted.end).min(self.range.end));
        let mut parts = Vec::<Range<u32>>::new();
        while at < end && (extent.base, extent.reign) == (self.base, self.validity.reign) {
            let page = (at - self.range.start) / self.page_bytes;
            let bits = self.patched.get((page / 8) as usize);
            let next = if bits.is_some() { end.min(self.range.start + (page + 1) * self.page_bytes) } else { end };
            match parts.last_mut() {
                _ if bits.is_some_and(|bits| bits >> (page % 8) & 1 == 1) => {}
                Some(last) if last.end == in_block(at) => last.end = in_block(next),
                _ => parts.push(in_block(at)..in_block(next)),
            }
            at = next;
        }
        parts
    }
}

/// A datanode's word, given after fsync, that it holds a copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub copy: CopyId,
    pub bytes: u32,
    pub checksum: BlockSum,
    pub datanode: NodeName,
    pub incarnation: Incarnation,
}

/// That a process serves a disk. It is signed with the key of that disk's receipts. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    pub disk: NodeName,
    /// As its certificate names it.
    pub process: NodeName,
}

/// Since format 4.
impl Claim for Custody {
    const KIND: &'static str = "custody";
}

/// Since format 7.
impl Claim for CommitMark {
    const KIND: &'static str = "commit";
}

impl Claim for WriteTicket {
    const KIND: &'static str = "write";
}

impl Claim for ReadTicket {
    const KIND: &'static str = "read";
}

impl Claim for ExtentProof {
    const KIND: &'static str = "extent";
}

impl Claim for PagesTicket {
    const KIND: &'static str = "pages";
}

impl Claim for Receipt {
    const KIND: &'static str = "receipt";
}
