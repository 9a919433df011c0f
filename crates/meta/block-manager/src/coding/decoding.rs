//! Going back to copies when fragments are in the way.
//!
//! No datanode holds two pieces of a block, so twelve fragments may leave no place for a copy, or none in a second rack. One
//! fragment then gives up its place. The copy that takes it makes the block as safe as it was, and so the next may go.
//! The first goes only on a proof of all twelve, since four of the others may be corrupt without anybody knowing.
//! So may a copy be, and each later one goes only when a copy has just been read whole.

use pactfs_namespace::{Block, ListedFragment};
use pactfs_types::coding::PARITY_FRAGMENTS;
use pactfs_types::{BlockId, NodeName};

use super::placement::each;
use crate::bad_copies::BadCopies;
use crate::placement::{breadth_goal, lack};
use crate::registry::{Datanode, DatanodeTable};
use crate::topology::{Distance, Sites};

/// A block that is being decoded survives three losses, which is one more than three copies do. Fragments are neither given up
/// below this, nor rebuilt above it.
pub const DECODING_REDUNDANCY: u8 = PARITY_FRAGMENTS;

/// A block that is between its two forms, and has no place for its next piece.
pub enum Impasse {
    /// This fragment can make way for a copy, once one of those that the block has is read whole.
    GiveUpOnceRead(ListedFragment),
    /// The same, for a block that rests on its fragments alone.
    GiveUpOnceProved(ListedFragment),
    AwaitDatanodes,
}

pub fn impasse(registry: &DatanodeTable, bad_copies: &BadCopies, id: BlockId, block: &Block) -> Option<Impasse> {
    let is_free = |it: &Datanode| block.holders().all(|holder| holder != it.name);
    if !block.is_coded() || block.stays_coded() {
        // Its decoding may have been called off half way.
        let lacks_fragments = block.is_coded() && block.is_short() && !block.copies.is_empty();
        return (lacks_fragments && !each(registry.takers()).any(is_free)).then_some(Impasse::AwaitDatanodes);
    }
    let intact = bad_copies.intact(id, &block.copies);
    let staying = intact.iter().filter_map(|&name| registry.get(name)).filter(|it| it.stays());
    let sites: Sites = staying.map(|it| it.site).collect();
    let least = lack(&sites, block.wanted, breadth_goal(registry, &intact, block.wanted))?;
    let places = || each(registry.takers()).filter(|it| Distance::from(&sites, it.site) >= least);
    if places().any(is_free) {
        return None;
    }
    let can_spare = |leaver: NodeName| {
        let left_without = |rack: Option<u64>| {
            let counts = |it: &Datanode| it.may_be_counted_on() && it.stays() && Some(it.site.rack) != rack;
            block.redundancy(|name, nonce| {
                name != leaver && registry.is(name, counts) && bad_copies.is_intact(id, name, nonce)
            })
        };
        let mut racks = block.holders().filter_map(|name| registry.get(name)).map(|it| it.site.rack);
        left_without(None) >= DECODING_REDUNDANCY && racks.all(|rack| left_without(Some(rack)) > 0)
    };
    let held =
        places().filter_map(|place| Some((place, block.fragments().iter().find(|it| it.datanode == place.name)?)));
    // Parity goes first, since readers do not miss it.
    let best = held
        .filter(|(place, _)| can_spare(place.name))
        .max_by_key(|(place, fragment)| (Distance::from(&sites, place.site), fragment.number));
    let give_up = if intact.is_empty() { Impasse::GiveUpOnceProved } else { Impasse::GiveUpOnceRead };
    Some(best.map_or(Impasse::AwaitDatanodes, |(_, &fragment)| give_up(fragment)))
}
