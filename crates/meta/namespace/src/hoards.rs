//! Whose removed and overwritten bytes are kept by pins that nothing will shed.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_store::Store;
use pactfs_types::Position;

use crate::rows::Inode;
use crate::rows::key::Key;
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;

const PAGE: usize = 4096;

/// By the owner of their files, the bytes of the blocks that no file has now, and that any of `pins` shows which is not a
/// scheduled snapshot. It reads every superseded version.
pub fn hoarded_bytes(store: &Store, mut pins: BTreeMap<Position, usize>) -> BTreeMap<String, u64> {
    let (view, end) = (ReadView::newest(store), store.applied());
    for scheduled in view.scheduled_snapshots() {
        pins.entry(scheduled.position).and_modify(|count| *count = count.saturating_sub(1));
    }
    pins.retain(|_, count| *count > 0);
    let (mut hoards, mut counted) = (BTreeMap::<String, u64>::new(), BTreeSet::new());
    let mut versions = store.superseded(None, end, PAGE);
    while let Some(last) = versions.last().filter(|_| !pins.is_empty()) {
        for version in &versions {
            let Some((&pin, _)) = pins.range(version.from..version.until).next() else { continue };
            let Some(id) = ReadView::block_of(version) else { continue };
            let Some(block) = view.block(id).filter(|block| block.live_references() == 0) else { continue };
            let file = Inode::key(Key::from_bytes(&version.key).parts().take());
            let Some(Inode { owner, .. }) = Snapshot::new(store.clone(), pin).view().get(&file) else { continue };
            if counted.insert(id) {
                *hoards.entry(owner).or_default() += u64::from(block.bytes);
            }
        }
        versions = store.superseded(Some((last.until, &last.key)), end, PAGE);
    }
    hoards
}
