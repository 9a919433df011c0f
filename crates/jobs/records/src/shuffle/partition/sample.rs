//! Systematic sampling of maps' keys, from which the split points of a range partitioning are chosen.
//!
//! The more maps a job has, the fewer keys each reports, so all samples together grow only with the reduces.

use serde::{Deserialize, Serialize};

use super::{Partition, Partitioning, RunIndex, SAMPLE_BYTES_MAX, SHORT_KEY_BYTES, shared_bytes};
use crate::shuffle::key::Digit;

/// How many keys all maps together sample for each part. Even a random sample would make the parts even within about 6%.
const KEYS_PER_PART: usize = 256;
const ALL_SAMPLES_BYTES_MAX: usize = 64 << 20;
/// Every worker of a job is sent all of its split points, so a job with many reduces has shorter ones.
const ALL_SPLIT_POINTS_BYTES_MAX: usize = 2 << 20;
const ALL_KEYS_MAX: usize = 4 << 20;
const ONE_SAMPLE_BYTES_MAX: usize = 96 << 10;

/// Keys from evenly spaced places in one run, each of which stands for an equal share of its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeySample {
    run_bytes: u64,
    /// Each ends with a newline.
    keys: Vec<u8>,
}

impl KeySample {
    pub fn bytes(&self) -> usize {
        self.keys.len()
    }

    fn weighted_keys(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let keys = self.keys.split_inclusive(|&byte| byte == b'\n').map(|key| &key[..key.len() - 1]);
        let weight = self.run_bytes.div_ceil(keys.clone().count().max(1) as u64);
        keys.map(move |key| (key, weight))
    }
}

impl RunIndex {
    /// What map number `map` of `maps` reports of this run, for `parts` reduces. Empty for hash partitions.
    pub fn sample(&self, map: u32, maps: u32, parts: u32) -> KeySample {
        let (maps, indexed) = (maps.max(1) as usize, self.samples.len());
        if indexed == 0 {
            return KeySample::default();
        }
        let key_bytes = self.samples.iter().map(|sample| sample.key.len() + 1).sum::<usize>().div_ceil(indexed);
        let bytes_max = (ALL_SAMPLES_BYTES_MAX / maps).clamp(2, ONE_SAMPLE_BYTES_MAX);
        let wanted = (KEYS_PER_PART * parts as usize).min(ALL_KEYS_MAX / 2).div_ceil(maps);
        let mut count = wanted.min(bytes_max / key_bytes).clamp(1, indexed);
        // Each map starts elsewhere, or runs that are alike would all offer the same few keys.
        let phase = (f64::from(map) * GOLDEN_RATIO + 0.5).fract();
        let pick = |count: usize| {
            (0..count).map(move |nth| {
                let offset = ((nth as f64 + phase) / count as f64 * self.run_bytes() as f64) as u64;
                let after = self.samples.partition_point(|sample| sample.line_offset <= offset);
                let key = &self.samples[after.saturating_sub(1)].key;
                &key[..key.len().min(bytes_max - 1)]
            })
        };
        // The key of a long line is picked many times, so those that are picked can be far longer than the mean.
        while let bytes = pick(count).map(|key| key.len() + 1).sum::<usize>()
            && bytes > bytes_max
        {
            count = (count * bytes_max / bytes).max(1);
        }
        let keys = pick(count).flat_map(|key| key.iter().chain(b"\n")).copied().collect();
        KeySample { run_bytes: self.run_bytes(), keys }
    }
}

/// Its multiples fall more evenly between 0 and 1 than random numbers do.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

impl Partitioning {
    /// The partitions in order. Whatever the samples, they cover every key once; good samples only make them even. Hash
    /// partitioning does not look at them.
    pub fn partitions<'a>(self, samples: impl IntoIterator<Item = &'a KeySample>) -> Vec<Partition> {
        match self {
            Partitioning::Hash { parts } => (0..parts).map(|number| Partition::Hash { number }).collect(),
            Partitioning::Range { parts } => {
                let points = split_points(samples, parts);
                let starts = std::iter::once(Vec::new()).chain(points.iter().cloned());
                let ends = points.iter().cloned().map(Some).chain([None]);
                starts.zip(ends).map(|(from, until)| Partition::Range { from, until }).collect()
            }
        }
    }
}

impl Partition {
    /// How many times the mean the largest of these partitions has, going by the samples. It is 1 for hash partitions.
    pub fn imbalance<'a>(partitions: &[Self], samples: impl IntoIterator<Item = &'a KeySample>) -> f64 {
        let mut bytes = vec![0.0; partitions.len()];
        for (key, weight) in samples.into_iter().flat_map(KeySample::weighted_keys).take(ALL_KEYS_MAX) {
            let is_below = |it: &Self| matches!(it, Self::Range { until: Some(until), .. } if **until <= *key);
            bytes.get_mut(partitions.partition_point(is_below)).into_iter().for_each(|sum| *sum += weight as f64);
        }
        let (largest, total) = (bytes.iter().copied().fold(0.0, f64::max), bytes.iter().sum::<f64>());
        if total > 0.0 { largest * bytes.len() as f64 / total } else { 1.0 }
    }
}

/// `parts - 1` ascending keys that cut the runs' bytes evenly. A hot key repeats, leaving empty partitions.
fn split_points<'a>(samples: impl IntoIterator<Item = &'a KeySample>, parts: u32) -> Vec<Vec<u8>> {
    // A submitter can forge a sample, so nothing is assumed of how many keys there are, or how long.
    let keys = samples.into_iter().flat_map(KeySample::weighted_keys).take(ALL_KEYS_MAX);
    let key_bytes_max = (ALL_SPLIT_POINTS_BYTES_MAX / parts.max(1) as usize).clamp(SHORT_KEY_BYTES, SAMPLE_BYTES_MAX);
    let keys = keys.map(|(key, bytes)| (&key[..key.len().min(key_bytes_max)], bytes));
    // The keys lie all over the heap, and their digits spare most comparisons a visit.
    let mut weighted = Vec::from_iter(keys.map(|(key, bytes)| (Digit::new(key, key.len()), key, bytes)));
    weighted.sort_unstable();
    let total: u128 = weighted.iter().map(|&(.., bytes)| u128::from(bytes)).sum();
    let (mut next, mut passed) = (0, 0);
    let quantile = |part: u32| {
        while next + 1 < weighted.len() && passed * u128::from(parts) < total * u128::from(part) {
            passed += u128::from(weighted[next].2);
            next += 1;
        }
        let Some(&(_, key, _)) = weighted.get(next) else { return Vec::new() };
        // A long one is cut where it has passed the next lower key, so the points still ascend.
        let lower = weighted[..weighted.partition_point(|&(_, other, _)| other < key)].last();
        let needed = lower.map_or(0, |&(_, lower, _)| shared_bytes(lower, key) + 1);
        key[..key.len().min(needed.max(SHORT_KEY_BYTES))].to_vec()
    };
    (1..parts).map(quantile).collect()
}
