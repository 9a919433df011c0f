//! Failure domains: how far apart two datanodes are, and how widely several are spread.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

/// A host and its rack, in a form that is quick to compare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FailureDomain {
    pub rack: u64,
    pub host: u64,
}

impl FailureDomain {
    pub fn id_of(name: &str) -> u64 {
        FxBuildHasher.hash_one(name)
    }
}

pub type Sites = SmallVec<[FailureDomain; 8]>;

/// How far a copy is from the nearest of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    SameHost,
    SameRack,
    OtherRack,
}

impl Distance {
    pub const FARTHEST_FIRST: [Self; 3] = [Self::OtherRack, Self::SameRack, Self::SameHost];

    pub fn between(a: FailureDomain, b: FailureDomain) -> Self {
        match (a.rack == b.rack, a.host == b.host) {
            (false, _) => Self::OtherRack,
            (true, false) => Self::SameRack,
            (true, true) => Self::SameHost,
        }
    }

    pub fn from(others: &[FailureDomain], site: FailureDomain) -> Self {
        others.iter().map(|&other| Self::between(other, site)).min().unwrap_or(Self::OtherRack)
    }
}

/// The one failure domain that has all of something, though the cluster has others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confinement {
    Machine,
    Rack,
}

impl Confinement {
    pub fn words(self) -> &'static str {
        match self {
            Self::Machine => "on one machine",
            Self::Rack => "in one rack",
        }
    }
}

/// Over how many racks, and how many hosts, some sites are spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Breadth {
    pub racks: usize,
    pub hosts: usize,
}

impl Breadth {
    pub fn of(sites: &[FailureDomain]) -> Self {
        let apart = |least| (0..sites.len()).filter(|&nth| Distance::from(&sites[..nth], sites[nth]) >= least).count();
        Self { racks: apart(Distance::OtherRack), hosts: apart(Distance::SameRack) }
    }

    pub fn of_many(sites: impl Iterator<Item = FailureDomain> + Clone) -> Self {
        let racks = BTreeSet::from_iter(sites.clone().map(|site| site.rack)).len();
        Self { racks, hosts: BTreeSet::from_iter(sites.map(|site| (site.rack, site.host))).len() }
    }

    /// The farthest that two of the sites are apart.
    pub fn reach(self) -> Distance {
        match self {
            Self { racks: 2.., .. } => Distance::OtherRack,
            Self { hosts: 2.., .. } => Distance::SameRack,
            _ => Distance::SameHost,
        }
    }

    pub fn confinement(self, cluster: Self) -> Option<Confinement> {
        let machine = (self.hosts == 1 && cluster.hosts > 1).then_some(Confinement::Machine);
        machine.or((self.racks == 1 && cluster.racks > 1).then_some(Confinement::Rack))
    }

    /// How far from the others a new copy must be to bring this nearer to `goal`. `None` if it is there.
    pub fn lack(self, goal: Self) -> Option<Distance> {
        (self.hosts < goal.hosts)
            .then_some(Distance::SameRack)
            .or((self.racks < goal.racks).then_some(Distance::OtherRack))
    }
}
