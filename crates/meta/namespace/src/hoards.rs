//! How much of what they have removed or overwritten each user keeps, by pins that they could give up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_store::{Store, Superseded};
use pactfs_types::Position;

use crate::rows::Inode;
use crate::rows::key::Key;
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;

const PAGE: usize = 4096;

/// By user, the bytes of the blocks that no file has now, and that their own pins keep of their own files. Those pins are their
/// snapshots, their jobs', the `transactions` given, and the files that they have open. `readers` gives the users whose open files
/// keep a version, each with a position that shows it. It reads every superseded version.
pub fn hoarded_bytes(
    store: &Store,
    transactions: Vec<(String, Arc<Snapshot>)>,
    readers: impl Fn(&Superseded) -> BTreeMap<String, Position>,
) -> BTreeMap<String, u64> {
    let (view, end) = (ReadView::newest(store), store.applied());
    let named = view.named_pins().filter(|pin| pin.schedule.is_none()).map(|pin| {
        let snapshot = Snapshot::keeping(store.clone(), pin.position, view.kept_files(&pin.name));
        (pin.only_for.unwrap_or(pin.owner), snapshot)
    });
    let mut by_user = BTreeMap::<String, BTreeMap<Position, Vec<Arc<Snapshot>>>>::new();
    for (user, snapshot) in named.chain(transactions) {
        by_user.entry(user).or_default().entry(snapshot.position()).or_default().push(snapshot);
    }
    let pins = BTreeSet::from_iter(by_user.values().flat_map(BTreeMap::keys).copied());
    let (mut hoards, mut counted) = (BTreeMap::<String, u64>::new(), BTreeSet::new());
    let mut versions = store.superseded(None, end, PAGE);
    while let Some(last) = versions.last() {
        for version in &versions {
            let life = version.from..version.until;
            let Some(id) = ReadView::block_of(version) else { continue };
            let readers = readers(version);
            let Some(&pin) = pins.range(life.clone()).next_back().max(readers.values().max()) else { continue };
            let Some(block) = view.block(id).filter(|block| block.live_references() == 0) else { continue };
            let file = Inode::key(Key::from_bytes(&version.key).parts().take());
            let Some(Inode { owner, .. }) = Snapshot::new(store.clone(), pin).view().get(&file) else { continue };
            let mut own = by_user.get(&owner).into_iter().flat_map(|own| own.range(life.clone())).flat_map(|it| it.1);
            if (readers.contains_key(&owner) || own.any(|pin| pin.needs_row(&version.key))) && counted.insert(id) {
                *hoards.entry(owner).or_default() += u64::from(block.bytes);
            }
        }
        versions = store.superseded(Some((last.until, &last.key)), end, PAGE);
    }
    hoards
}
