//! Log compaction for scripts' bodies. A segment's file stays whole while any script in it may yet run. So when most of a file is
//! dead, a checkpoint copies the rest to a new one.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::events::BodyPlace;

/// By one checkpoint, which holds them in memory.
const MOVED_BYTES_MAX: u64 = 128 << 20;
/// Less is not worth freeing.
const DEAD_BYTES_MIN: u64 = 64 << 10;

/// From old places to new.
pub(crate) type BodyMoves = FxHashMap<BodyPlace, BodyPlace>;

/// The `needed` bodies of each segment that is to be emptied. `file_bytes` has the size of each segment's file.
pub(crate) fn bodies_to_move(
    needed: impl Iterator<Item = BodyPlace>,
    file_bytes: &BTreeMap<u64, u64>,
) -> Vec<Vec<BodyPlace>> {
    let mut by_segment = BTreeMap::<u64, Vec<BodyPlace>>::new();
    needed.for_each(|place| by_segment.entry(place.segment).or_default().push(place));
    let mut room_bytes = MOVED_BYTES_MAX;
    by_segment.retain(|segment, places| {
        let live_bytes: u64 = places.iter().map(|place| place.bytes).sum();
        let dead_bytes = file_bytes.get(segment).map_or(0, |bytes| bytes.saturating_sub(live_bytes));
        let is_moved = dead_bytes > live_bytes.max(DEAD_BYTES_MIN) && live_bytes <= room_bytes;
        room_bytes -= if is_moved { live_bytes } else { 0 };
        is_moved
    });
    by_segment.into_values().collect()
}
