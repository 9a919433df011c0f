//! One partition's share of one holder's runs: the bytes themselves if they are few, and otherwise where they are.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default)]
pub(super) struct Cut {
    pub segments: Vec<Segment>,
    /// The bytes of the [`Source::Enclosed`] segments, one after another.
    pub enclosed: Bytes,
}

/// Some bytes of a run. It is never empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Segment {
    /// Its run's place in [`Holder::runs`](super::Holder::runs).
    pub run: u32,
    pub bytes: Range<u64>,
    pub source: Source,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Source {
    Enclosed,
    Shelf,
    Filesystem,
}

/// The head of a message whose body has the enclosed bytes. A cut that could not be had is missing.
pub(super) type CutList = Vec<Option<Vec<Segment>>>;

impl Cut {
    /// Leaves the bytes to be fetched from the holder, if there are more than `bytes_max`.
    pub fn within(mut self, bytes_max: u64) -> Self {
        if self.enclosed.len() as u64 > bytes_max {
            let enclosed = self.segments.iter_mut().filter(|segment| segment.source == Source::Enclosed);
            enclosed.for_each(|segment| segment.source = Source::Shelf);
            self.enclosed = Bytes::new();
        }
        self
    }

    pub fn pack(cuts: impl IntoIterator<Item = Option<Self>>) -> (CutList, Bytes) {
        let split = |cut: Option<Self>| cut.map_or((None, Bytes::new()), |cut| (Some(cut.segments), cut.enclosed));
        let (list, mut bodies): (CutList, Vec<Bytes>) = cuts.into_iter().map(split).unzip();
        (list, if bodies.len() == 1 { bodies.remove(0) } else { bodies.concat().into() })
    }

    pub fn unpack(list: CutList, mut body: Bytes) -> Result<Vec<Option<Self>>, String> {
        let mut unpack = |segments: Vec<Segment>| {
            let enclosed = segments.iter().filter(|segment| segment.source == Source::Enclosed);
            let bytes = enclosed.fold(0, |sum: u64, segment| sum.saturating_add(length(&segment.bytes)));
            if bytes > body.len() as u64 {
                return Err("it sent too few bytes".to_owned());
            }
            Ok(Self { segments, enclosed: body.split_to(bytes as usize) })
        };
        list.into_iter().map(|segments| segments.map(&mut unpack).transpose()).collect()
    }
}

pub(super) fn length(bytes: &Range<u64>) -> u64 {
    bytes.end.saturating_sub(bytes.start)
}
