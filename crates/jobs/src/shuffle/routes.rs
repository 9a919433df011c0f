//! Which bytes each reduce reads, and from whom.
//!
//! Range split points are a function of all the runs' indexes, so every scheduler, and so every attempt, uses the same
//! ones. A recomputed run has the same bytes, so only its holder changes.

use std::ops::Range;
use std::sync::Arc;

use pactfs_records::{Partition, Partitioning, RunIndex};
use pactfs_types::NodeName;
use serde::{Deserialize, Serialize};

/// What the scheduler works out once all maps have won.
#[cfg_attr(test, derive(Debug, PartialEq))]
pub struct Routes {
    /// By reduce.
    shares: Vec<(Partition, Vec<Segment>)>,
}

/// A worker, and the maps whose runs it has on its shelf.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    pub name: NodeName,
    pub addr: Arc<str>,
    pub maps: Vec<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReduceInput {
    pub(super) partition: Partition,
    /// In the order of their maps. None is empty.
    pub(super) segments: Vec<Segment>,
    /// Of all of the job's shelved runs, even those with nothing for this reduce. Any other run is saved.
    pub holders: Arc<[Holder]>,
}

/// Some bytes of a map's run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Segment {
    pub map: u32,
    pub bytes: Range<u64>,
}

impl Routes {
    /// `runs` are in the order of their maps. All searching is done here, outside the board's lock, and one run at a
    /// time, while its index is in the cache.
    pub fn new(partitioning: Partitioning, runs: Vec<RunIndex>) -> Self {
        let mut shares = Vec::from_iter(partitioning.partitions(&runs).into_iter().map(|it| (it, Vec::new())));
        for (map, run) in (0..).zip(runs) {
            for (partition, segments) in &mut shares {
                segments.extend(Some(Segment { map, bytes: run.locate(partition) }).filter(|it| it.length() > 0));
            }
        }
        shares.iter_mut().for_each(|(_, segments)| segments.shrink_to_fit());
        Self { shares }
    }

    pub fn input(&self, reduce: u32, holders: Arc<[Holder]>) -> ReduceInput {
        let (partition, segments) = self.shares[reduce as usize].clone();
        ReduceInput { partition, segments, holders }
    }
}

impl ReduceInput {
    pub fn runs_named(&self) -> usize {
        self.segments.len() + self.holders.iter().map(|holder| holder.maps.len()).sum::<usize>()
    }
}

impl Segment {
    pub fn length(&self) -> u64 {
        self.bytes.end.saturating_sub(self.bytes.start)
    }

    pub fn first(&self, bytes: u64) -> Self {
        Self { map: self.map, bytes: self.bytes.start..self.bytes.start + self.length().min(bytes) }
    }
}

#[cfg(test)]
mod tests {
    use pactfs_records::{Budget, Sorter};

    use super::*;

    const PARTITIONING: Partitioning = Partitioning::Range { parts: 4 };

    fn index(first_line: &str) -> RunIndex {
        let mut sorter = Sorter::new(PARTITIONING, Budget { memory_bytes: 1 << 20, scratch: "unused".into() });
        sorter.push(first_line.as_bytes()).unwrap();
        (1000..2000).for_each(|key| sorter.push(format!("{key}\n").as_bytes()).unwrap());
        sorter.finish(&mut Vec::new()).unwrap()
    }

    /// Routes once kept the indexes, and searched all of them for each reduce under the board's lock. On 128 machines a
    /// large sort held it until the standby took over.
    #[test]
    fn routes_keep_only_the_answers_and_so_have_nothing_left_to_search() {
        let [one, other] = ["0001\n", "0002\n"].map(index);
        assert_ne!(one, other);
        assert_eq!(Routes::new(PARTITIONING, vec![one]), Routes::new(PARTITIONING, vec![other]));
    }
}
