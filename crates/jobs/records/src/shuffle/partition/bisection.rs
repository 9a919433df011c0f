//! Binary search in a run that is read a window at a time, for the exact bytes of a range partition.
//!
//! An index has at most 1,536 keys. With 1,000 reduces, the bytes that it names for one are 1.65 times that reduce's own, and
//! with 10,000 they are 7.5 times. So a holder finds the exact bytes before it has them sent.

use std::io;
use std::ops::Range;

use super::{Partition, RunIndex, first_line_from};
use crate::shuffle::key::key_of;

const WINDOW_BYTES: u64 = 16 << 10;
/// A gap of this size is read whole, since a further seek would cost more than its bytes.
const WHOLE_GAP_BYTES: u64 = 128 << 10;
/// Lines that are longer than a window end the search early. A gap that is then still larger than this is left in.
const WHOLE_GAP_BYTES_MAX: u64 = 4 << 20;

impl RunIndex {
    /// As [`Self::locate`], but without the lines of neighbouring partitions, unless the lines there are very long. `read`
    /// gives bytes of the run.
    pub fn locate_exactly<B: AsRef<[u8]>>(
        &self,
        partition: &Partition,
        read: impl Fn(Range<u64>) -> io::Result<B>,
    ) -> io::Result<Range<u64>> {
        let located = self.locate(partition);
        let (Partition::Range { from, until }, false) = (partition, located.is_empty()) else { return Ok(located) };
        let search = |key| narrow(self.gap_around(key), key, &read);
        let end = until.as_deref().map(search).transpose()?.map_or(located.end, |gap| gap.end);
        Ok(search(from)?.start.min(end)..end)
    }
}

/// Shrinks a gap to the offset of the first line whose key is at least `key`, or as far towards that as it can.
fn narrow<B: AsRef<[u8]>>(
    mut gap: Range<u64>,
    key: &[u8],
    read: impl Fn(Range<u64>) -> io::Result<B>,
) -> io::Result<Range<u64>> {
    while gap.end - gap.start > WHOLE_GAP_BYTES {
        let middle = gap.start.midpoint(gap.end);
        let window = read(middle..middle + WINDOW_BYTES)?;
        let window = window.as_ref();
        // As much of the line as `key` is long decides the comparison.
        let Some(line) = memchr::memchr(b'\n', window).map(|at| at + 1).filter(|at| at + key.len() <= window.len())
        else {
            break;
        };
        *(if key_of(&window[line..]) < key { &mut gap.start } else { &mut gap.end }) = middle + line as u64;
    }
    if gap.is_empty() || gap.end - gap.start > WHOLE_GAP_BYTES_MAX {
        return Ok(gap);
    }
    let offset = gap.start + first_line_from(read(gap)?.as_ref(), key) as u64;
    Ok(offset..offset)
}
