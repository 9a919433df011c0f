//! How much of what they have removed or overwritten each user keeps, by pins that they could give up.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_store::Store;
use pactfs_types::Position;

use crate::rows::Inode;
use crate::rows::key::Key;
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;

const PAGE: usize = 4096;

/// By user, the bytes of the blocks that no file has now, and that their own pins show in their own files. Those pins are their
/// snapshots, their jobs', and the `transactions` given. It reads every superseded version.
pub fn hoarded_bytes(store: &Store, transactions: Vec<(String, Position)>) -> BTreeMap<String, u64> {
    let (view, end) = (ReadView::newest(store), store.applied());
    let named = view.named_pins().filter(|pin| pin.schedule.is_none());
    let mut by_user = BTreeMap::<String, BTreeSet<Position>>::new();
    for (user, position) in named.map(|pin| (pin.only_for.unwrap_or(pin.owner), pin.position)).chain(transactions) {
        by_user.entry(user).or_default().insert(position);
    }
    let pins = BTreeSet::from_iter(by_user.values().flatten().copied());
    let (mut hoards, mut counted) = (BTreeMap::<String, u64>::new(), BTreeSet::new());
    let mut versions = store.superseded(None, end, PAGE);
    while let Some(last) = versions.last().filter(|_| !pins.is_empty()) {
        for version in &versions {
            let life = version.from..version.until;
            let Some(&pin) = pins.range(life.clone()).next_back() else { continue };
            let Some(id) = ReadView::block_of(version) else { continue };
            let Some(block) = view.block(id).filter(|block| block.live_references() == 0) else { continue };
            let file = Inode::key(Key::from_bytes(&version.key).parts().take());
            let Some(Inode { owner, .. }) = Snapshot::new(store.clone(), pin).view().get(&file) else { continue };
            if by_user.get(&owner).is_some_and(|own| own.range(life).next().is_some()) && counted.insert(id) {
                *hoards.entry(owner).or_default() += u64::from(block.bytes);
            }
        }
        versions = store.superseded(Some((last.until, &last.key)), end, PAGE);
    }
    hoards
}
