//! Where a block's copies go, and which one goes when there are too many.
//!
//! Each copy is put as far from the others as the cluster allows: in another rack, or else on another host. Among
//! the datanodes that are far enough, two are drawn at random, and one of those is chosen in proportion to its free
//! space over its load. Always taking the better one would send every writer to the same place, since the figures
//! are a heartbeat old. The cost does not depend on the size of the cluster, unless nearly all of it is unsuitable.
//!
//! A large block is worth more care. Each of its copies goes to the machine with the least [backlog](crate::backlogs), of several
//! that are drawn so.
//!
//! The last of each disk is a reserve. A copy goes there only if its block needs that to span two racks or machines, or if
//! no other machine has room, since a block in three racks gains far less than one in a single rack loses.
//!
//! This is *copyset* placement: the other copies stay in the first one's group of a few dozen hosts. So a worker writes
//! to few datanodes, and two or three that fail together seldom share a block. Racks and free space come before groups.

use pactfs_types::config::COPIES_MIN;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Error, NodeName};
use rand::Rng;

use crate::registry::{Datanode, DatanodeTable, Takers};
use crate::topology::{Breadth, Distance, FailureDomain, Sites};

/// Primes above any number of datanodes, so that stepping by one of them visits every datanode once.
const STRIDES: [usize; 8] = [100_003, 230_003, 350_003, 470_021, 590_021, 710_009, 830_003, 950_009];
/// The load at which a datanode is half as likely to be chosen as an idle one.
const LOAD_HALVING: f64 = 16.0;
/// A copy of a large block goes to the least busy of so many.
const LARGE_BLOCK_CHOICES: usize = 8;
/// A new block stays within a group of this many to twice this many hosts, on average.
pub const GROUP_HOSTS_MIN: usize = 24;
/// A repair may use a wider one, since its speed is in proportion to the datanodes that fetch.
pub const REPAIR_GROUP_HOSTS_MIN: usize = 4 * GROUP_HOSTS_MIN;
/// By how much of its disk a datanode may be fuller than the mean, and still be preferred for its group.
const UNEVENNESS_MAX: f64 = 0.05;

/// The farthest that a new copy can be from copies in this many racks and on this many hosts.
pub fn attainable(registry: &DatanodeTable, (racks, hosts): (usize, usize)) -> Distance {
    match registry.breadth() {
        (all_racks, _) if all_racks > racks => Distance::OtherRack,
        (_, all_hosts) if all_hosts > hosts => Distance::SameRack,
        _ => Distance::SameHost,
    }
}

/// The farthest that a new copy is sure to be able to get from `others`.
pub fn attainable_from(registry: &DatanodeTable, others: &[FailureDomain]) -> Distance {
    let Breadth { racks, hosts } = Breadth::of(others);
    attainable(registry, (racks, hosts))
}

/// What the `wanted` copies of a block should span, which is on `holders` now: as much as they do, and two at least.
/// Datanodes that are down or full count towards what can be had, so no copy is given up in a hurry.
pub fn breadth_goal(registry: &DatanodeTable, holders: &[NodeName], wanted: u8) -> Breadth {
    let (now, all) = (breadth_of(registry, holders), registry.staying_breadth());
    let goal = |now: usize, all| now.max(COPIES_MIN.into()).min(wanted.into()).min(all);
    Breadth { racks: goal(now.racks, all.racks), hosts: goal(now.hosts, all.hosts) }
}

/// How far from the copies at `sites` the next must be. `None` if they are enough, and span the `goal`.
pub fn lack(sites: &Sites, wanted: u8, goal: Breadth) -> Option<Distance> {
    if sites.len() < wanted.into() { Some(Distance::SameHost) } else { Breadth::of(sites).lack(goal) }
}

/// What no copy may be given up to fall below.
pub fn breadth_floor(registry: &DatanodeTable, holders: &[NodeName], wanted: u8) -> Breadth {
    let (now, goal) = (breadth_of(registry, holders), breadth_goal(registry, holders, wanted));
    Breadth { racks: now.racks.min(goal.racks), hosts: now.hosts.min(goal.hosts) }
}

pub fn breadth_of(registry: &DatanodeTable, holders: &[NodeName]) -> Breadth {
    let holders = holders.iter().filter_map(|&name| registry.get(name)).filter(|it| !it.row.written_off);
    Breadth::of(&holders.map(|datanode| datanode.site).collect::<Sites>())
}

/// Whether two machines would still have the block, of which these have copies, if all in maintenance were switched off.
pub fn outlasts_maintenance<'a>(holders: impl Iterator<Item = &'a Datanode>) -> bool {
    let sites: Sites = holders.filter(|it| !it.is_in_maintenance() && !it.row.written_off).map(|it| it.site).collect();
    Breadth::of(&sites).hosts >= COPIES_MIN.into()
}

pub struct PlacementRequest<'a> {
    pub copies: u8,
    pub spares: usize,
    /// The writer's host, which gets the first copy if it can.
    pub near: Option<&'a str>,
    /// Datanodes that the writer had trouble with. They are named only if there are too few others.
    pub avoid: &'a [NodeName],
    /// For a large block, how busy each datanode's machine is.
    pub backlog: Option<&'a (dyn Fn(&Datanode) -> f64 + Sync)>,
}

impl PlacementRequest<'_> {
    fn draw<'a>(
        &self,
        takers: Takers<'a>,
        suitable: impl Fn(&Datanode) -> bool,
        rng: &mut impl Rng,
    ) -> Option<&'a Datanode> {
        let Some(backlog) = self.backlog else { return draw(takers, suitable, rng) };
        let drawn = std::iter::from_fn(|| draw(takers, &suitable, rng)).take(LARGE_BLOCK_CHOICES);
        drawn.map(|it| (backlog(it), it)).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, it)| it)
    }
}

/// Datanodes for a new block, in order of preference: the copies, and then the spares.
pub fn place(registry: &DatanodeTable, wish: &PlacementRequest, rng: &mut impl Rng) -> Result<Vec<NodeName>, Refusal> {
    check_takers(registry)?;
    let takers = registry.takers();
    let count = takers.count().min(usize::from(wish.copies) + wish.spares);
    let (mut chosen, mut sites) = (Vec::with_capacity(count), Sites::new());
    let mut group = None;
    while chosen.len() < count {
        // A spare may have to stand in for any copy, so spares keep apart from each other and not from the copies.
        if chosen.len() == usize::from(wish.copies) {
            sites.clear();
        }
        let unused = |datanode: &Datanode| !chosen.contains(&datanode.name);
        let welcome = |it: &Datanode| unused(it) && it.sickness().is_none() && !wish.avoid.contains(&it.name);
        let attainable = attainable_from(registry, &sites);
        let distances = Distance::FARTHEST_FIRST;
        let far = |least, datanode: &Datanode| Distance::from(&sites, datanode.site) >= least;
        let near = wish.near.filter(|_| chosen.is_empty()).map(FailureDomain::id_of);
        let roomy = |it: &Datanode| welcome(it) && !registry.is_crowded(it);
        let is_spread = || Breadth::of(&sites).racks >= COPIES_MIN.into();
        let next = near
            .and_then(|host| draw(takers.on_hosts(host..=host), roomy, rng))
            .or_else(|| {
                wish.draw(group?, |it| roomy(it) && far(attainable, it) && has_its_share_free(registry, it), rng)
            })
            .or_else(|| wish.draw(takers, |it| roomy(it) && far(attainable, it), rng))
            .or_else(|| is_spread().then(|| draw(takers, |it| roomy(it) && far(Distance::SameRack, it), rng))?)
            .or_else(|| draw(takers, |datanode| welcome(datanode) && far(attainable, datanode), rng))
            // The commit will insist on this distance between two copies, whatever the writer would like.
            .or_else(|| {
                draw(takers, |datanode| chosen.len() == 1 && unused(datanode) && far(attainable, datanode), rng)
            })
            .or_else(|| distances.iter().find_map(|&least| draw(takers, |it| welcome(it) && far(least, it), rng)))
            .or_else(|| draw(takers, unused, rng))
            .expect("there are more takers than were chosen");
        chosen.push(next.name);
        sites.push(next.site);
        group.get_or_insert_with(|| registry.takers_around(next.site.host, GROUP_HOSTS_MIN));
    }
    Ok(chosen)
}

/// Whether enough datanodes take copies for any block to be written.
pub fn check_takers(registry: &DatanodeTable) -> Result<(), Refusal> {
    let (places, needed) = match registry.needs_two_machines() {
        true => (registry.breadth().1, "2 machines"),
        false => (registry.takers().count(), "2 datanodes"),
    };
    if places >= COPIES_MIN.into() {
        return Ok(());
    }
    let in_service = registry.all().filter(|datanode| datanode.is_in_service());
    Err(if !registry.are_enough(in_service.clone()) {
        let count = usize::from(in_service.count() > 0);
        Refusal::Busy(format!(
            "a write needs {needed} in service, and there are {count}; start or undrain the others, or forget them"
        ))
    } else if let Some(dispute) = registry.all().find_map(Datanode::dispute) {
        Refusal::Busy(format!("a write needs {needed} that take copies, and {dispute}"))
    } else if registry.are_enough(registry.all().filter(|datanode| registry.would_take_copies(datanode))) {
        // Those that are down may be about to return, as when all restart and a full one reports first.
        Refusal::Busy(format!("a write needs {needed} with room, and those that had some are down or in maintenance"))
    } else {
        Error::datanodes_full().into()
    })
}

/// A group may have busier writers than the others, or fewer hosts in some rack.
pub fn has_its_share_free(registry: &DatanodeTable, datanode: &Datanode) -> bool {
    datanode.gauges.fullness() <= registry.mean_fullness() + UNEVENNESS_MAX
}

/// One of the `takers` that are `suitable`.
pub fn draw<'a>(takers: Takers<'a>, suitable: impl Fn(&Datanode) -> bool, rng: &mut impl Rng) -> Option<&'a Datanode> {
    let count = takers.count();
    let mut any = || {
        let (start, stride) = (rng.random_range(0..count.max(1)), STRIDES[rng.random_range(0..STRIDES.len())]);
        (0..count).map(|step| takers.nth((start + step * stride) % count)).find(|datanode| suitable(datanode))
    };
    let (first, second) = (any()?, any()?);
    let weight = |it: &Datanode| it.gauges.free_bytes as f64 / (f64::from(it.gauges.load) + LOAD_HALVING);
    Some(if rng.random::<f64>() * (weight(first) + weight(second)) < weight(first) { first } else { second })
}

/// Which of `holders` should give up its copy, if `wanted` copies that can be trusted would remain without it,
/// and those are spread as widely.
///
/// A draining or doubtful datanode goes first, then whichever leaves the rest most widely spread, then the one that
/// is named as `relieving`, then the fullest.
pub fn surplus(
    registry: &DatanodeTable,
    holders: &[NodeName],
    wanted: u8,
    relieving: Option<NodeName>,
) -> Option<NodeName> {
    let stays = |name| {
        registry.get(name).filter(|datanode| datanode.is_trusted() && datanode.stays() && !datanode.is_in_maintenance())
    };
    let floor = breadth_floor(registry, holders, wanted);
    let merit = |&leaver: &NodeName| {
        let rest: Sites =
            holders.iter().filter(|&&name| name != leaver).filter_map(|&name| Some(stays(name)?.site)).collect();
        if Breadth::of(&rest).lack(floor).is_some() {
            return None;
        }
        let fullness = registry.get(leaver).map_or(0, |datanode| (datanode.gauges.fullness() * 1e9) as u64);
        let merit = (rest.len(), Breadth::of(&rest), relieving == Some(leaver), fullness);
        (rest.len() >= wanted.into()).then_some((merit, leaver))
    };
    holders.iter().filter_map(merit).max().map(|(_, leaver)| leaver)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use pactfs_types::ErrorKind;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::registry::Presence;

    const THREE: PlacementRequest = PlacementRequest { copies: 3, spares: 2, near: None, avoid: &[], backlog: None };

    fn names(words: &str) -> Vec<NodeName> {
        words.split_whitespace().map(|word| word.parse().unwrap()).collect()
    }

    fn placements(registry: &DatanodeTable, wish: &PlacementRequest) -> Vec<Vec<NodeName>> {
        let mut rng = SmallRng::seed_from_u64(1);
        (0..3000).map(|_| place(registry, wish, &mut rng).unwrap()).collect()
    }

    fn spread(registry: &DatanodeTable, datanodes: &[NodeName]) -> (usize, usize) {
        let Breadth { racks, hosts } = breadth_of(registry, datanodes);
        (racks, hosts)
    }

    fn shares(placements: &[Vec<NodeName>], copies: usize) -> BTreeMap<String, usize> {
        let mut shares = BTreeMap::new();
        for name in placements.iter().flat_map(|placement| &placement[..copies]) {
            *shares.entry(name.to_string()).or_default() += 1;
        }
        shares
    }

    #[test]
    fn a_sick_datanode_comes_last_even_on_the_writers_host() {
        let mut registry = DatanodeTable::of("dn0@r/a dn1@r/b dn2@r/c dn3@r/d");
        for (name, ms) in [("dn0", 90), ("dn1", 2), ("dn2", 2), ("dn3", 2)] {
            let mut gauges = registry.get(name.parse().unwrap()).unwrap().gauges;
            gauges.vitals.write_time = Some(std::time::Duration::from_millis(ms));
            registry.heard(name.parse().unwrap(), gauges);
        }
        let config = crate::Config { silence_max: std::time::Duration::from_secs(60), ..Default::default() };
        (0..30).for_each(|_| registry.tick(&config));
        let wish = PlacementRequest { copies: 3, spares: 2, near: Some("a"), avoid: &[], backlog: None };
        let placed = place(&registry, &wish, &mut rand::rng()).unwrap();
        assert_eq!(&*placed[3], "dn0");
    }

    #[test]
    fn strides_are_prime() {
        assert!(STRIDES.iter().all(|stride| (2..1000).all(|divisor| stride % divisor != 0)));
    }

    #[test]
    fn copies_go_to_different_racks_and_evenly_over_a_large_cluster() {
        let registry = DatanodeTable::of(&(0..100).map(|n| format!("dn{n}@r{}/h{n} ", n % 10)).collect::<String>());
        let placements = placements(&registry, &THREE);
        for placement in &placements {
            assert_eq!(placement.iter().collect::<BTreeSet<_>>().len(), 5);
            assert_eq!(spread(&registry, &placement[..3]), (3, 3));
        }
        let shares = shares(&placements, 3);
        assert!(shares.len() == 100 && shares.values().all(|share| (55..130).contains(share)), "{shares:?}");
    }

    fn cluster(datanodes: usize, racks: usize) -> DatanodeTable {
        DatanodeTable::of(&(0..datanodes).map(|n| format!("dn{n}@r{}/node{n} ", n % racks)).collect::<String>())
    }

    #[test]
    fn a_worker_writes_to_its_group_and_anybody_else_to_all_groups() {
        let registry = cluster(500, 16);
        let anywhere = placements(&registry, &THREE);
        assert_eq!(shares(&anywhere, 3).len(), 500);
        let pairs = anywhere.iter().map(|it| (it[0].min(it[1]), it[0].max(it[1])));
        let host = |name| registry.get(name).unwrap().site.host;
        assert!(pairs.into_iter().all(|(one, other)| host(one) >> 60 == host(other) >> 60));

        for writer in (0..500).step_by(25) {
            let placements = placements(&registry, &PlacementRequest { near: Some(&format!("node{writer}")), ..THREE });
            assert!(placements.iter().all(|placement| spread(&registry, &placement[..3]) == (3, 3)));
            let peers = shares(&placements, 5).len();
            assert!((16..48).contains(&peers), "node{writer} writes to {peers} datanodes");
        }
    }

    #[test]
    fn a_group_that_fills_up_sends_copies_to_the_others() {
        let mut registry = cluster(200, 3);
        let wish = PlacementRequest { near: Some("node0"), ..THREE };
        let group = shares(&placements(&registry, &wish), 3);
        group.keys().for_each(|name| registry.edit(name, |it| it.gauges.used_bytes = it.gauges.free_bytes / 4));
        registry.tick(&Default::default());
        let others = placements(&registry, &wish).into_iter().flat_map(|placement| [placement[1], placement[2]]);
        assert!(others.filter(|name| group.contains_key(&**name)).count() < 1200);
    }

    #[test]
    fn a_lone_datanode_in_the_second_rack_is_always_found_even_if_the_writer_dislikes_it() {
        let crowd: String = (0..50).map(|n| format!("dn{n}@big/h{} ", n / 2)).collect();
        let registry = DatanodeTable::of(&format!("{crowd} lone@small/far"));
        for avoid in [names(""), names("lone")] {
            for placement in placements(&registry, &PlacementRequest { avoid: &avoid, ..THREE }) {
                assert_eq!(spread(&registry, &placement[..2]), (2, 2));
                assert_eq!(spread(&registry, &placement[..3]), (2, 3));
            }
        }
    }

    #[test]
    fn the_first_copy_is_near_the_writer_and_avoided_datanodes_come_last() {
        let registry = DatanodeTable::of("a@r/h1 b@r/h2 c@r/h3 d@r/h4");
        for placement in placements(&registry, &PlacementRequest { near: Some("h3"), avoid: &names("a"), ..THREE }) {
            assert_eq!((&*placement[0], &*placement[3]), ("c", "a"));
        }
    }

    #[test]
    fn down_draining_and_full_datanodes_get_nothing() {
        let mut registry = DatanodeTable::of("a@r/h b@r/h down@r/h draining@r/h full@r/h");
        registry.edit("down", |it| it.presence = Presence::Down);
        registry.edit("draining", |it| it.row.draining = true);
        registry.edit("full", |it| it.gauges.free_bytes = 10);
        assert!(placements(&registry, &THREE).iter().flatten().all(|name| ["a", "b"].contains(&&**name)));

        let mut rng = SmallRng::seed_from_u64(1);
        registry.edit("b", |it| it.presence = Presence::Down);
        assert!(matches!(place(&registry, &THREE, &mut rng), Err(Refusal::Busy(_))), "those with room may return");
        ["b", "down"].into_iter().for_each(|name| registry.edit(name, |it| it.row.written_off = true));
        let refusal = place(&registry, &THREE, &mut rng);
        assert!(matches!(refusal, Err(Refusal::Failed(Error { kind: ErrorKind::NoSpace, .. }))));
        registry.edit("full", |it| it.presence = Presence::Down);
        assert!(matches!(place(&registry, &THREE, &mut rng), Err(Refusal::Busy(_))));
    }

    #[test]
    fn roomy_and_idle_datanodes_get_more() {
        let mut registry = DatanodeTable::of("a@r/h b@r/h c@r/h d@r/h busy@r/h tight@r/h");
        registry.edit("busy", |it| it.gauges.load = 200);
        registry.edit("tight", |it| it.gauges.free_bytes /= 10);
        let shares = shares(&placements(&registry, &THREE), 2);
        assert!(shares["busy"] < shares["a"] / 2 && shares["tight"] < shares["a"] / 2, "{shares:?}");
    }

    #[test]
    fn large_blocks_that_all_write_at_once_go_evenly_to_the_machines_that_keep_up() {
        let (mut registry, mut rng) = (cluster(40, 16), SmallRng::seed_from_u64(1));
        registry.edit("dn7", |it| it.gauges.load = 20);
        let (mut backlogs, now, mut placements) =
            (crate::backlogs::Backlogs::default(), Default::default(), Vec::new());
        for writer in (0..40).cycle().take(120) {
            let (near, backlog) = (format!("node{writer}"), |it: &Datanode| backlogs.at(&registry, it, now));
            let wish = PlacementRequest { near: Some(&near), backlog: Some(&backlog), ..THREE };
            let placed = place(&registry, &wish, &mut rng).unwrap();
            assert_eq!(spread(&registry, &placed[..3]), (3, 3));
            placed[1..3].iter().for_each(|&name| backlogs.note_given(registry.get(name).unwrap(), now));
            placements.push(placed);
        }
        let mut shares = shares(&placements, 3);
        assert_eq!(shares.remove("dn7"), Some(3), "it takes only its own writer's copies");
        assert!(shares.values().all(|share| (7..=11).contains(share)), "{shares:?}");
    }

    #[test]
    fn nearly_full_racks_get_only_the_copy_that_takes_a_block_into_a_second_rack() {
        let mut registry = DatanodeTable::of("a@1/a b@2/b c@3/c x@new/x y@new/y z@new/z");
        ["a", "b", "c"].into_iter().for_each(|name| registry.edit(name, |it| it.gauges.used_bytes = 20 << 40));
        for near in [None, Some("a")] {
            for placement in placements(&registry, &PlacementRequest { near, ..THREE }) {
                assert_eq!(spread(&registry, &placement[..2]), (2, 2));
                assert_eq!(placement[..3].iter().filter(|name| names("a b c").contains(name)).count(), 1);
            }
        }
    }

    #[test]
    fn a_surplus_copy_goes_only_if_enough_trusted_ones_remain() {
        let mut registry = DatanodeTable::of("a@r1/h1 b@r1/h2 c@r2/h3");
        let holders = names("a b c");
        let leaver = |registry: &DatanodeTable, wanted, relieving: &str| {
            surplus(registry, &holders, wanted, relieving.parse().ok()).map(|name| name.to_string())
        };
        registry.edit("a", |it| it.gauges.used_bytes = 1 << 39);
        assert_eq!(leaver(&registry, 3, ""), None);
        assert_eq!(leaver(&registry, 2, "").unwrap(), "a", "the fullest");
        assert_eq!(leaver(&registry, 2, "b").unwrap(), "b");
        assert_eq!(leaver(&registry, 2, "c").unwrap(), "a", "the second rack is kept");
        registry.edit("c", |it| it.row.draining = true);
        assert_eq!(leaver(&registry, 2, "").unwrap(), "c");
        registry.edit("b", |it| it.row.inventoried = false);
        assert_eq!(leaver(&registry, 2, ""), None, "b may have come back empty");
    }
}
