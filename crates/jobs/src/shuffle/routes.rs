//! Which bytes each reduce reads, and from whom.
//!
//! Range split points are a function of all the runs' indexes, so every scheduler, and so every attempt, uses the same
//! ones. A recomputed run has the same bytes, so only its holder changes.

use std::ops::Range;
use std::sync::Arc;

use pactfs_records::{Partition, Partitioning, RunIndex};
use pactfs_types::NodeName;
use serde::{Deserialize, Serialize};

/// So few that the next samples of each stay in the cache, and so many that a thread is worth starting for them.
const RUNS_PER_SHEAF: usize = 128;
const THREADS_MAX: usize = 4;

/// What the scheduler works out once all maps have won.
#[cfg_attr(test, derive(Debug, PartialEq))]
pub struct Routes {
    /// By reduce.
    partitions: Vec<Partition>,
    /// In the order of their maps.
    sheaves: Vec<Sheaf>,
}

/// The segments of some consecutive runs: first those of reduce 0, and so on.
#[cfg_attr(test, derive(Debug, PartialEq))]
struct Sheaf {
    segments: Vec<Segment>,
    /// Where each reduce's begin, and where the last one's end.
    bounds: Vec<usize>,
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
    /// `runs` are in the order of their maps. All searching is done here, outside the board's lock. It blocks.
    pub fn new(partitioning: Partitioning, mut runs: Vec<RunIndex>) -> Self {
        let partitions = partitioning.partitions(&runs);
        let bind = |first_map: usize, runs: &mut [RunIndex]| {
            let sheaves = (first_map..).step_by(RUNS_PER_SHEAF).zip(runs.chunks_mut(RUNS_PER_SHEAF));
            Vec::from_iter(sheaves.map(|(first_map, runs)| Sheaf::bind(first_map as u32, runs, &partitions)))
        };
        let runs_each = runs.len().div_ceil(THREADS_MAX).max(RUNS_PER_SHEAF);
        let sheaves = std::thread::scope(|scope| {
            let shares = (0..).step_by(runs_each).zip(runs.chunks_mut(runs_each));
            let threads = Vec::from_iter(shares.map(|(first_map, runs)| scope.spawn(move || bind(first_map, runs))));
            threads.into_iter().flat_map(|thread| thread.join().expect("a panic stops the node")).collect()
        });
        Self { partitions, sheaves }
    }

    pub fn input(&self, reduce: u32, holders: Arc<[Holder]>) -> ReduceInput {
        let segments = Vec::from_iter(self.sheaves.iter().map(|sheaf| sheaf.of(reduce as usize))).concat();
        ReduceInput { partition: self.partitions[reduce as usize].clone(), segments, holders }
    }
}

impl Sheaf {
    /// Frees the indexes too, which is a good part of the work.
    fn bind(first_map: u32, runs: &mut [RunIndex], partitions: &[Partition]) -> Self {
        let runs = Vec::from_iter(runs.iter_mut().map(std::mem::take));
        let mut walks = Vec::from_iter(runs.iter().map(|run| run.locate_all(partitions)));
        let (mut segments, mut bounds) = (Vec::with_capacity(runs.len() * partitions.len()), vec![0]);
        for _ in partitions {
            let next =
                (first_map..).zip(&mut walks).filter_map(|(map, walk)| Some(Segment { map, bytes: walk.next()? }));
            segments.extend(next.filter(|segment| segment.length() > 0));
            bounds.push(segments.len());
        }
        segments.shrink_to_fit();
        Self { segments, bounds }
    }

    fn of(&self, reduce: usize) -> &[Segment] {
        &self.segments[self.bounds[reduce]..self.bounds[reduce + 1]]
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

    #[test]
    fn a_reduce_gets_its_bytes_of_every_run_in_order_however_the_work_was_divided() {
        for maps in [0, 1, RUNS_PER_SHEAF + 1, (THREADS_MAX + 1) * RUNS_PER_SHEAF + 3] {
            let run = |map: usize| if map % 7 == 3 { RunIndex::default() } else { index(&format!("{map}\n")) };
            let runs = Vec::from_iter((0..maps).map(run));
            let routes = Routes::new(PARTITIONING, runs.clone());
            for (reduce, partition) in (0..).zip(PARTITIONING.partitions(&runs)) {
                let all = (0..).zip(&runs).map(|(map, run)| Segment { map, bytes: run.locate(&partition) });
                assert_eq!(
                    routes.input(reduce, Arc::default()).segments,
                    Vec::from_iter(all.filter(|it| it.length() > 0))
                );
            }
        }
    }
}
