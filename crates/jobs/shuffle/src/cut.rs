//! The unit of a shuffle fetch. A [`Cut`] is one partition's share of all the runs that one worker holds.
//!
//! Small cuts are inlined: the answer encloses the bytes, which saves a round trip. Otherwise it lists the byte ranges,
//! and the reduce fetches them as it merges.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default)]
pub(crate) struct Cut {
    pub segments: Vec<RunSegment>,
    /// The bytes of the [`SegmentSource::Enclosed`] segments, one after another.
    pub enclosed: Bytes,
}

/// Some bytes of a run. It is never empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunSegment {
    /// Its run's place in [`Holder::runs`](pactfs_job_api::runs::Holder::runs).
    pub run: u32,
    pub bytes: Range<u64>,
    pub source: SegmentSource,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SegmentSource {
    Enclosed,
    Holder,
    Filesystem,
}

/// The head of a message whose body has the enclosed bytes. A cut that could not be had is missing.
pub(crate) type CutList = Vec<Option<Vec<RunSegment>>>;

impl Cut {
    /// Whether it has all of its bytes with it.
    pub fn is_enclosed(&self) -> bool {
        self.segments.iter().all(|segment| segment.source == SegmentSource::Enclosed)
    }

    /// Leaves the bytes to be fetched from the holder, if there are more than `bytes_max`.
    pub fn within(mut self, bytes_max: u64) -> Self {
        if self.enclosed.len() as u64 > bytes_max {
            let enclosed = self.segments.iter_mut().filter(|segment| segment.source == SegmentSource::Enclosed);
            enclosed.for_each(|segment| segment.source = SegmentSource::Holder);
            self.enclosed = Bytes::new();
        }
        self
    }

    pub fn pack(cuts: impl IntoIterator<Item = Option<Self>>) -> (CutList, Bytes) {
        let split = |cut: Option<Self>| cut.map_or((None, Bytes::new()), |cut| (Some(cut.segments), cut.enclosed));
        let (list, bodies): (CutList, Vec<Bytes>) = cuts.into_iter().map(split).unzip();
        (list, join(bodies))
    }

    pub fn unpack(list: CutList, mut body: Bytes) -> Result<Vec<Option<Self>>, String> {
        let mut unpack = |segments: Vec<RunSegment>| {
            let enclosed = segments.iter().filter(|segment| segment.source == SegmentSource::Enclosed);
            let bytes = enclosed.fold(0, |sum: u64, segment| sum.saturating_add(length(&segment.bytes)));
            if bytes > body.len() as u64 {
                return Err("it sent too few bytes".to_owned());
            }
            Ok(Self { segments, enclosed: body.split_to(bytes as usize) })
        };
        list.into_iter().map(|segments| segments.map(&mut unpack).transpose()).collect()
    }
}

/// The pieces end to end. A lone piece is not copied.
pub(crate) fn join(mut pieces: Vec<Bytes>) -> Bytes {
    if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }
}

pub(crate) fn length(bytes: &Range<u64>) -> u64 {
    bytes.end.saturating_sub(bytes.start)
}
