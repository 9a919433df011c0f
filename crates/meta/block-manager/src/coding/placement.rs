//! Where fragments go: on twelve machines, at most two in a rack. A block then survives a rack and two more machines.
//!
//! A block is coded only if that can be had. Each fragment takes the least crowded place that there is, and moves on once there
//! is a better one. If the block's own copies have places that its fragments need, they move aside before any is made. Only if
//! they have nowhere to go does a fragment wait as a third in its rack, and they then make way, one for each proof.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::Block;
use pactfs_types::coding::{FRAGMENTS, PARITY_FRAGMENTS};
use pactfs_types::{BlockId, NodeName};
use rand::Rng;

use crate::bad_copies::BadCopies;
use crate::placement::draw;
use crate::registry::{Datanode, DatanodeTable, Takers};
use crate::relief::{Relief, ReliefTarget};
use crate::topology::{Confinement, Distance, FailureDomain, Sites};

const PER_RACK_MAX: usize = 2;

/// By how much a fragment breaks the rule. Sharing a machine is worse than any excess in a rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crowding {
    on_machine: usize,
    in_rack: usize,
}

impl Crowding {
    pub const NONE: Self = Self { on_machine: 0, in_rack: 0 };
    /// The most with which coding begins. With more, no copy might be able to make way.
    pub const THIRD_IN_RACK: Self = Self { on_machine: 0, in_rack: 1 };

    /// That of a fragment at `site`, given where the block's others are.
    pub fn at(site: FailureDomain, others: &[FailureDomain]) -> Self {
        let in_rack = || others.iter().filter(|other| other.rack == site.rack);
        let on_machine = in_rack().filter(|other| other.host == site.host).count();
        Self { on_machine, in_rack: (in_rack().count() + 1).saturating_sub(PER_RACK_MAX) }
    }

    /// Whether the block would still survive the loss of that rack, and of any two machines.
    pub fn is_bearable(self) -> bool {
        self.on_machine <= 1 && self.in_rack + PER_RACK_MAX <= PARITY_FRAGMENTS.into()
    }
}

pub fn each(takers: Takers<'_>) -> impl Iterator<Item = &Datanode> {
    (0..takers.count()).map(move |nth| takers.nth(nth))
}

/// The least that a fragment could have on any of the takers that `suits`.
pub fn least_crowding(
    registry: &DatanodeTable,
    others: &[FailureDomain],
    suits: impl Fn(&Datanode) -> bool,
) -> Option<Crowding> {
    let mut least = None;
    for crowding in each(registry.takers()).filter(|it| suits(it)).map(|it| Crowding::at(it.site, others)) {
        if *least.insert(least.map_or(crowding, |least: Crowding| least.min(crowding))) == Crowding::NONE {
            break;
        }
    }
    least
}

/// Whether twelve fragments could be on these datanodes with none crowded.
pub fn are_places_enough<'a>(datanodes: impl Iterator<Item = &'a Datanode>) -> bool {
    count_places(datanodes) == usize::from(FRAGMENTS)
}

/// How many fragments could, up to twelve.
fn count_places<'a>(datanodes: impl Iterator<Item = &'a Datanode>) -> usize {
    let mut machines = BTreeMap::<u64, BTreeSet<u64>>::new();
    let is_new_place = |it: &&Datanode| {
        let in_rack = machines.entry(it.site.rack).or_default();
        in_rack.len() < PER_RACK_MAX && in_rack.insert(it.site.host)
    };
    datanodes.filter(is_new_place).take(FRAGMENTS.into()).count()
}

/// The move of a copy that leaves one more place for fragments, if they lack some. The copies stay as far apart.
pub fn copy_to_move_aside(registry: &DatanodeTable, block: &Block, rng: &mut impl Rng) -> Option<Relief> {
    let holders = Vec::from_iter(block.holders().filter_map(|name| registry.get(name)));
    let is_among = |it: &Datanode, those: &[&Datanode]| those.iter().any(|that| that.name == it.name);
    let places_beside = |taken: &[&Datanode]| {
        count_places(each(registry.takers()).filter(|it| it.is_trusted() && !is_among(it, taken)))
    };
    let places = places_beside(&holders);
    if places == usize::from(FRAGMENTS) || !block.is_in_copies_alone() {
        return None;
    }
    holders.iter().find_map(|mover| {
        let rest = Vec::from_iter(holders.iter().copied().filter(|it| it.name != mover.name));
        let sites: Sites = rest.iter().map(|it| it.site).collect();
        let helps = |it: &Datanode| {
            it.is_trusted()
                && !is_among(it, &holders)
                && Distance::from(&sites, it.site) >= Distance::from(&sites, mover.site)
                && places_beside(&[&rest[..], &[it]].concat()) > places
        };
        let target = (places_beside(&rest) > places).then(|| draw(registry.takers(), helps, rng))??;
        Some(Relief { of: mover.name, to: ReliefTarget::Only(target.name) })
    })
}

/// Why no block can be coded just now, if that is so.
pub fn obstacle(registry: &DatanodeTable, copies: u8) -> Option<String> {
    let ((racks, hosts), datanodes, needed) = (registry.breadth(), registry.takers().count(), FRAGMENTS + copies);
    if !are_places_enough(each(registry.takers())) {
        return Some(format!(
            "twelve fragments need twelve machines, at most two in a rack, and those that are up and have room are \
             {hosts} machines in {racks} racks"
        ));
    }
    (datanodes < needed.into()).then(|| {
        format!(
            "a block's copies and its twelve fragments need {needed} datanodes, and {datanodes} are up and have room"
        )
    })
}

/// Of the fragments on datanodes that `counts`, each that is crowded where it is, with the sites of the others.
fn crowded(
    registry: &DatanodeTable,
    block: &Block,
    counts: fn(&Datanode) -> bool,
) -> impl Iterator<Item = (Crowding, Vec<FailureDomain>)> {
    let holders = block.fragments().iter().filter_map(|it| registry.get(it.datanode)).filter(|it| counts(it));
    let sites = Vec::from_iter(holders.map(|datanode| datanode.site));
    (0..sites.len()).filter_map(move |nth| {
        let mut others = sites.clone();
        let crowding = Crowding::at(others.swap_remove(nth), &others);
        (crowding > Crowding::NONE).then_some((crowding, others))
    })
}

/// Fragments that are to be moved count too, since a drain may be called off.
pub fn is_crowded(registry: &DatanodeTable, block: &Block) -> bool {
    crowded(registry, block, |_| true).next().is_some()
}

/// Whether some datanode that takes copies would be a better place for one of its fragments.
pub fn could_be_less_crowded(registry: &DatanodeTable, block: &Block) -> bool {
    let is_free = |it: &Datanode| block.holders().all(|holder| holder != it.name);
    crowded(registry, block, Datanode::stays)
        .any(|(now, others)| least_crowding(registry, &others, is_free).is_some_and(|least| least < now))
}

/// A datanode whose copy of a coded block takes a place that a crowded fragment needs, if the block would survive the loss of
/// any rack and two more machines without that copy.
pub fn copy_in_the_way(
    registry: &DatanodeTable,
    bad_copies: &BadCopies,
    id: BlockId,
    block: &Block,
) -> Option<NodeName> {
    let is_better = |place: &Datanode| {
        crowded(registry, block, Datanode::stays).any(|(now, others)| Crowding::at(place.site, &others) < now)
    };
    let can_spare = |leaver: NodeName| {
        let holders = block.holders().filter(|&name| name != leaver).filter_map(|name| registry.get(name));
        let left = Vec::from_iter(holders.filter(|it| it.may_be_counted_on() && it.stays()));
        let survives = |rack: u64, machines: [FailureDomain; 2]| {
            let is_spared = |it: &Datanode| it.site.rack != rack && !machines.contains(&it.site);
            bad_copies.redundancy(id, block, |name| left.iter().any(|it| it.name == name && is_spared(it))) > 0
        };
        let racks = BTreeSet::from_iter(left.iter().map(|it| it.site.rack));
        let mut pairs = left.iter().enumerate().flat_map(|(nth, a)| left[nth..].iter().map(|b| [a.site, b.site]));
        !left.is_empty() && pairs.all(|machines| racks.iter().all(|&rack| survives(rack, machines)))
    };
    let mut with_copies = each(registry.takers()).filter(|it| block.copies.iter().any(|copy| copy.0 == it.name));
    with_copies.find(|it| it.is_trusted() && is_better(it) && can_spare(it.name)).map(|it| it.name)
}

/// Whether the loss of one machine or rack would leave too few fragments of a block that has all twelve.
pub fn confinement(registry: &DatanodeTable, block: &Block) -> Option<Confinement> {
    let site = |name| registry.get(name).map(|datanode| datanode.site);
    let is_fatal = |shares: fn(FailureDomain, FailureDomain) -> bool| {
        let is_lost_with = |lost| block.redundancy(|name, _| site(name).is_some_and(|it| !shares(it, lost))) == 0;
        !block.is_short() && block.holders().filter_map(site).any(is_lost_with)
    };
    let is_in_one_rack = registry.staying_breadth().racks > 1 && is_fatal(|a, b| a.rack == b.rack);
    is_fatal(|a, b| a == b).then_some(Confinement::Machine).or(is_in_one_rack.then_some(Confinement::Rack))
}
