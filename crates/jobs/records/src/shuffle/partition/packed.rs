//! Delta encoding of a run's index, as it is sent and stored. Its offsets and keys ascend, so each is given by how it
//! differs from the last.
//!
//! A submitter can forge one. Any values unpack to some index, which may not [suit](RunIndex::suits) its job.

use std::mem::replace;

use serde::{Deserialize, Serialize};

use super::{IndexedKey, RunIndex, SAMPLE_BYTES_MAX, SAMPLES_MAX, shared_bytes};
use crate::shuffle::partition::Section;

#[derive(Serialize, Deserialize)]
pub(super) struct PackedIndex {
    section_bytes: Vec<u64>,
    samples: Vec<SampleDelta>,
}

/// From one sample to the next.
#[derive(Serialize, Deserialize)]
struct SampleDelta {
    shared_key_bytes: u8,
    rest_of_key: Vec<u8>,
    gap_bytes: u64,
}

impl From<RunIndex> for PackedIndex {
    fn from(index: RunIndex) -> Self {
        let (mut last_end, mut last) = (0, IndexedKey { key: Vec::new(), line_offset: 0 });
        let mut section_bytes = vec![0; index.section_count];
        for Section { number, end } in index.sections {
            section_bytes[number as usize] = end.wrapping_sub(replace(&mut last_end, end));
        }
        let samples = index.samples.into_iter().map(|sample| {
            let shared = shared_bytes(&sample.key, &last.key).min(u8::MAX.into());
            let step = SampleDelta {
                shared_key_bytes: shared as u8,
                rest_of_key: sample.key[shared..].to_vec(),
                gap_bytes: sample.line_offset.wrapping_sub(last.line_offset),
            };
            last = sample;
            step
        });
        Self { section_bytes, samples: samples.collect() }
    }
}

impl From<PackedIndex> for RunIndex {
    fn from(packed: PackedIndex) -> Self {
        let (mut end, mut last) = (0u64, IndexedKey { key: Vec::new(), line_offset: 0 });
        let section_ends = packed.section_bytes.into_iter().map(|bytes| {
            end = end.wrapping_add(bytes);
            end
        });
        let samples = packed.samples.into_iter().take(SAMPLES_MAX as usize).map(|step| {
            last.key.truncate(step.shared_key_bytes.into());
            last.key.extend(step.rest_of_key.iter().take(SAMPLE_BYTES_MAX - last.key.len()));
            last.line_offset = last.line_offset.wrapping_add(step.gap_bytes);
            last.clone()
        });
        let mut key_bytes = 0;
        let samples = samples.take_while(|sample| {
            key_bytes += sample.key.len();
            key_bytes <= super::ALL_SAMPLES_BYTES_MAX
        });
        Self::new(section_ends, samples.collect())
    }
}
