//! Signing a [`FileMap`], and taking from it the two-part permit for one read.
//!
//! A map travels with only the signatures of its proofs and tickets. Both sides build the signed claims with the functions here.

use serde::{Deserialize, Serialize};

use crate::answer::{BaseLayout, Extent, FileMap};
use crate::ticket::{BaseId, Bearer, ExtentProof, Key, PagesTicket, Signed, Validity};
use crate::{BlockId, Reign};

/// The most extents in one answer.
pub const MAP_EXTENTS_MAX: u32 = 2048;
/// A [small](MapWanted::from) map's bitmap may have this many bytes for each extent that it may have. That is half of their size.
pub const SMALL_BITMAP_BYTES_PER_EXTENT: usize = 32;
/// One ticket has so many bytes of the bitmap, which stand for 8 MiB or more. A ticket goes with every read, so it must stay small.
const TICKET_BITMAP_BYTES: usize = 256;

/// Which map a reader asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapWanted {
    /// If this is the file's base, its layout is left out.
    pub known: Option<BaseId>,
    pub extents_max: u32,
    /// The layout is to begin at this offset, and go as far as `extents_max` lets it. With none, the map is wanted only if it is
    /// small: its whole layout fits, and so does its [bitmap](SMALL_BITMAP_BYTES_PER_EXTENT).
    pub from: Option<u64>,
}

impl FileMap {
    /// Lets `bearer` read what the snapshot shows of the base.
    pub fn sign(&mut self, key: &Key, bearer: Bearer, validity: Validity) {
        self.terms = Some((bearer, validity));
        let count = self.patched.len().div_ceil(TICKET_BITMAP_BYTES).max(1);
        self.ticket_macs = (0..count).filter_map(|number| Some(key.sign(self.claim(number)?).mac)).collect();
        if let Some(BaseLayout { extents, blocks, proof_macs, .. }) = &mut self.layout {
            let claim = |extent: &Extent| claim_of(self.base, validity.reign, extent, blocks[extent.block as usize].id);
            *proof_macs = extents.iter().map(|extent| key.sign(claim(extent)).mac).collect();
        }
    }

    /// The ticket whose range holds this offset, if that is within the file.
    pub fn ticket_at(&self, offset: u64) -> Option<Signed<PagesTicket>> {
        let number = offset.checked_div(self.stretch_bytes())? as usize;
        let claim = self.claim(number).filter(|claim| claim.range.contains(&offset))?;
        Some(Signed { claim, mac: *self.ticket_macs.get(number)? })
    }

    /// How much of the file one ticket is for.
    fn stretch_bytes(&self) -> u64 {
        if self.patched.is_empty() { self.size } else { self.page_bytes.saturating_mul(8 * TICKET_BITMAP_BYTES as u64) }
    }

    fn claim(&self, number: usize) -> Option<PagesTicket> {
        let (&Self { base, page_bytes, size, .. }, (bearer, validity)) = (self, self.terms?);
        let start = self.stretch_bytes().checked_mul(number as u64)?;
        let range = start..size.min(start.saturating_add(self.stretch_bytes()));
        let [first, end] =
            [number, number + 1].map(|it| it.saturating_mul(TICKET_BITMAP_BYTES).min(self.patched.len()));
        Some(PagesTicket { base, range, page_bytes, patched: self.patched.slice(first..end), bearer, validity })
    }
}

impl BaseLayout {
    /// The extent that holds this offset of the file, and its proof. The layout is that of `base`, and was signed in `reign`.
    pub fn extent_at(&self, offset: u64, base: BaseId, reign: Reign) -> Option<(Extent, Signed<ExtentProof>)> {
        let place = self.extents.partition_point(|extent| extent.file_offset <= offset).checked_sub(1)?;
        let extent = Some(self.extents[place]).filter(|it| offset - it.file_offset < u64::from(it.bytes))?;
        let claim = claim_of(base, reign, &extent, self.blocks.get(extent.block as usize)?.id);
        Some((extent, Signed { claim, mac: *self.proof_macs.get(place)? }))
    }
}

fn claim_of(base: BaseId, reign: Reign, extent: &Extent, block: BlockId) -> ExtentProof {
    let range = extent.block_offset..extent.block_offset.saturating_add(extent.bytes);
    ExtentProof { base, reign, file_offset: extent.file_offset, block, range }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, InodeId, Position, Role, TxnId};

    #[test]
    fn each_stretch_has_a_ticket_that_hides_its_own_patched_pages() {
        const STRETCH: u64 = 8 << 20;
        let (key, base) = (Key([1; 32]), BaseId { file: InodeId::ROOT, changed: Position(1) });
        let mut patched = vec![0; 2 * TICKET_BITMAP_BYTES + 1];
        (patched[0], patched[TICKET_BITMAP_BYTES]) = (0b01, 0b10);
        let (size, patched, ticket_macs) = (2 * STRETCH + 100, patched.into(), Vec::new());
        let mut map = FileMap { base, size, page_bytes: 4096, patched, layout: None, terms: None, ticket_macs };
        map.sign(&key, Bearer::of(&Identity::new(Role::User, "ada")), Validity { reign: Reign(1), issued_ms: 0 });

        let whole = Extent { file_offset: 0, bytes: 64 << 20, block: 0, block_offset: 0 };
        let proof = claim_of(base, Reign(1), &whole, BlockId { txn: TxnId::default(), index: 0 });
        let shown = |start: u64| {
            let (ticket, start) = (map.ticket_at(start)?, start as u32);
            let parts = key.verify(&ticket)?.readable(&proof, start..start + 10_000);
            Some(Vec::from_iter(parts.into_iter().map(|part| (part.start - start, part.end - start))))
        };
        assert_eq!(shown(0), Some(vec![(4096, 10_000)]));
        assert_eq!(shown(STRETCH - 10), Some(vec![(0, 10)]));
        assert_eq!(shown(STRETCH), Some(vec![(0, 4096), (8192, 10_000)]));
        assert_eq!(shown(2 * STRETCH), Some(vec![(0, 100)]));
        assert_eq!(shown(size), None);
    }
}
