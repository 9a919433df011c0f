//! The history of scripts: segments to which archived statuses are appended, and an index of what each holds.
//!
//! A segment is a series of records, each after its length as a `u32`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use bytes::BufMut;
use pactfs_job_api::record::{decode, encode};
use pactfs_job_api::scripts::{ScriptFilter, ScriptId, ScriptStatus};
use pactfs_types::{Error, Result};
use serde::{Deserialize, Serialize};

/// About 15,000 scripts.
const SEGMENT_BYTES: u64 = 4 << 20;
const SEGMENTS_MAX: usize = 2048;
/// A segment is pruned as a whole, so it spans only this part of the time for which history is kept.
const SEGMENTS_PER_HISTORY_MIN: u64 = 16;

/// Since format 4.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HistoryIndex {
    /// The oldest first.
    pub segments: VecDeque<HistorySegment>,
    next_number: u64,
}

/// Since format 4.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HistorySegment {
    pub number: u64,
    pub bytes: u64,
    /// Of its scripts and their arrays.
    ids: RangeInclusive<ScriptId>,
    first_submitted_ms: u64,
    ended_ms: RangeInclusive<u64>,
}

pub(crate) struct HistoryWrite {
    pub segment: u64,
    pub offset: u64,
    pub data: Vec<u8>,
}

impl HistoryIndex {
    /// Adds scripts, which are in the order of their ends, and drops the segments that are too old or too many. Returns what must
    /// be written for that.
    pub fn archive(&mut self, scripts: &[ScriptStatus], now_ms: u64, kept_ms: u64) -> Vec<HistoryWrite> {
        let mut writes = Vec::<HistoryWrite>::new();
        for script in scripts {
            let (record, segment) = (encode(script), self.segment_for(script, kept_ms / SEGMENTS_PER_HISTORY_MIN));
            if writes.last().is_none_or(|write| write.segment != segment.number) {
                writes.push(HistoryWrite { segment: segment.number, offset: segment.bytes, data: Vec::new() });
            }
            let write = writes.last_mut().expect("just added");
            write.data.put_u32_le(record.len() as u32);
            write.data.put(record);
            segment.bytes = write.offset + write.data.len() as u64;
        }
        let is_old = |segment: &HistorySegment| now_ms.saturating_sub(*segment.ended_ms.end()) > kept_ms;
        while self.segments.len() > SEGMENTS_MAX || self.segments.front().is_some_and(is_old) {
            self.segments.pop_front();
        }
        writes.retain(|write| write.segment >= self.first_number());
        writes
    }

    /// Earlier segments are no longer wanted.
    pub fn first_number(&self) -> u64 {
        self.segments.front().map_or(self.next_number, |segment| segment.number)
    }

    fn segment_for(&mut self, script: &ScriptStatus, span_ms: u64) -> &mut HistorySegment {
        let at_ms = script.ended_ms.unwrap_or_default();
        let is_full =
            |last: &HistorySegment| last.bytes >= SEGMENT_BYTES || at_ms.abs_diff(*last.ended_ms.start()) > span_ms;
        if self.segments.back().is_none_or(is_full) {
            self.segments.push_back(HistorySegment::beginning_with(script, self.next_number));
            self.next_number += 1;
        }
        let last = self.segments.back_mut().expect("just added");
        last.widen_to(script);
        last
    }
}

impl HistorySegment {
    pub(super) fn beginning_with(script: &ScriptStatus, number: u64) -> Self {
        let (ids, at_ms) = (script.reference().id..=script.id, script.ended_ms.unwrap_or_default());
        Self { number, bytes: 0, ids, first_submitted_ms: script.submitted_ms, ended_ms: at_ms..=at_ms }
    }

    pub(super) fn widen_to(&mut self, script: &ScriptStatus) {
        self.ids = script.reference().id.min(*self.ids.start())..=script.id.max(*self.ids.end());
        self.ended_ms = *self.ended_ms.start()..=script.ended_ms.unwrap_or_default().max(*self.ended_ms.end());
        self.first_submitted_ms = self.first_submitted_ms.min(script.submitted_ms);
    }

    /// The filter's ids must be sorted.
    pub fn may_have(&self, filter: &ScriptFilter) -> bool {
        let nearest = filter.ids.get(filter.ids.partition_point(|reference| reference.id < *self.ids.start()));
        (filter.ids.is_empty() || nearest.is_some_and(|reference| self.ids.contains(&reference.id)))
            && filter.since_ms.is_none_or(|since_ms| since_ms <= *self.ended_ms.end())
            && filter.until_ms.is_none_or(|until_ms| self.first_submitted_ms <= until_ms)
    }
}

pub(crate) fn statuses_in(mut records: &[u8]) -> Result<Vec<ScriptStatus>> {
    std::iter::from_fn(|| (!records.is_empty()).then(|| take_status(&mut records))).collect()
}

/// Decodes the first of the records, and leaves the rest.
pub(super) fn take_status(records: &mut &[u8]) -> Result<ScriptStatus> {
    let split = records
        .split_first_chunk()
        .and_then(|(bytes, rest)| rest.split_at_checked(u32::from_le_bytes(*bytes) as usize));
    let record;
    (record, *records) = split.ok_or_else(|| Error::corrupt("a segment of the history of scripts is cut short"))?;
    decode(record)
}
