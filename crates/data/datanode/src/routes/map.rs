//! The routes themselves: a de Bruijn graph over groups of machines, which every datanode computes from the same list.
//!
//! Machines are sorted by rack and name, and cut into groups of up to eight. In each group one machine *owns* a given piece.
//! A machine asks the owner in its own group, and an owner asks the owner in the next group towards the piece's holder.
//! From group `g` the next is always `2g` or `2g + 1`, modulo the number of groups.
//!
//! So a machine asks at most 23 others, whatever the block, and each link carries about one file each way. The longest route
//! has two hops more than the binary logarithm of the number of groups.

use std::ops::Range;

const GROUP_MACHINES_MAX: usize = 8;

/// Machines are known by their places in the sorted list.
#[derive(Clone, Copy)]
pub struct RouteMap {
    machines: usize,
    groups: usize,
}

impl RouteMap {
    pub fn new(machines: usize) -> Self {
        Self { machines, groups: machines.div_ceil(GROUP_MACHINES_MAX) }
    }

    /// The machines that `from` asks for a piece that `holder` has, in the order in which to try them. Each comes with
    /// the hops that it needs to reach the holder. They end where `from` had better ask the holder itself.
    ///
    /// `turn` picks the owners, and differs from one piece to the next. With `is_owner`, `from` skips its own group.
    pub fn upstream(self, from: usize, is_owner: bool, holder: usize, turn: usize) -> Vec<(usize, u8)> {
        let (path, mut found) = (self.path(self.group_of(from), self.group_of(holder)), Vec::new());
        for (step, &group) in path.iter().enumerate().skip(usize::from(is_owner)) {
            let owners = self.owners(group, turn).take_while(|&owner| step > 0 || owner != from);
            found.extend(owners.map(|owner| (owner, (path.len() - step) as u8)));
        }
        found
    }

    pub fn are_in_one_group(self, one: usize, other: usize) -> bool {
        self.group_of(one) == self.group_of(other)
    }

    fn group_of(self, machine: usize) -> usize {
        machine * self.groups / self.machines
    }

    fn members(self, group: usize) -> Range<usize> {
        (group * self.machines).div_ceil(self.groups)..((group + 1) * self.machines).div_ceil(self.groups)
    }

    /// The owner, and then its substitutes. They rotate, so that the pieces of a failed owner go to all others in equal shares.
    fn owners(self, group: usize, turn: usize) -> impl Iterator<Item = usize> {
        let members = self.members(group);
        let count = members.len();
        let substitutes = (0..count - 1).map(move |nth| turn % count + 1 + (turn / count + nth) % (count - 1));
        std::iter::once(turn).chain(substitutes).map(move |place| members.start + place % count)
    }

    /// A shortest path, with both of its ends. After `n` hops from `g` one can be in any of the `2^n` groups from `g * 2^n` on.
    fn path(self, from: usize, to: usize) -> Vec<usize> {
        let beyond = |hops: u32| (to + self.groups - (from << hops) % self.groups) % self.groups;
        let hops = (0..).find(|&hops| beyond(hops) < 1 << hops).expect("the reach doubles with each hop");
        (0..=hops).map(|made| ((from << made) + (beyond(hops) >> (hops - made))) % self.groups).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Every machine reads 448 pieces of each holder, while those that are `dead` do nothing. Gives the pieces that each machine
    /// has sent, and whom each has asked.
    fn broadcast(machines: usize, holders: &[usize], dead: &[usize]) -> (Vec<usize>, Vec<BTreeSet<usize>>) {
        let map = RouteMap::new(machines);
        let (mut sent, mut asked) = (vec![0; machines], vec![BTreeSet::new(); machines]);
        for (&holder, turn) in holders.iter().flat_map(|holder| (0..448).map(move |turn| (holder, turn))) {
            let can_own = |machine: &usize| *machine != holder && !dead.contains(machine);
            for machine in (0..machines).filter(can_own) {
                let mut upstream = map.upstream(machine, false, holder, turn).into_iter();
                let (source, hops) = upstream.find(|(owner, _)| can_own(owner)).unwrap_or((holder, 0));
                assert!(u32::from(hops) <= 1 + map.groups.next_power_of_two().ilog2());
                sent[source] += 1;
                asked[machine].insert(source);
            }
        }
        (sent, asked)
    }

    #[test]
    fn no_machine_sends_much_more_than_one_file_or_asks_more_than_23_others_and_the_holders() {
        for machines in [2, 7, 8, 9, 17, 100, 500] {
            let holders = [0, machines / 3, machines - 1];
            let (sent, asked) = broadcast(machines, &holders, &[]);
            assert!(sent.iter().all(|&pieces| pieces <= 3 * 448 * 5 / 4), "{machines} machines: {sent:?}");
            assert!(asked.iter().all(|peers| peers.iter().filter(|it| !holders.contains(it)).count() <= 23));
        }
    }

    #[test]
    fn the_work_of_dead_machines_is_spread_and_a_dead_group_is_passed_over() {
        let dead = Vec::from_iter((16..24).chain([41, 42, 77]));
        let (sent, _) = broadcast(128, &[3, 60, 100], &dead);
        assert!(sent.iter().all(|&pieces| pieces <= 3 * 448 * 3 / 2), "{sent:?}");
    }
}
