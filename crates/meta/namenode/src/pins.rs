//! Snapshot pins for MVCC: the positions that someone may still read, and whose versions garbage collection must keep.
//!
//! A new pin is either of the newest position, or shares a position that is pinned at that moment. So a superseded
//! version that no pin can see will never be seen again, and can be dropped at leisure. With pins at 10 and 50, for
//! example, a version that lasted from 20 until 30 can go, although an older snapshot is still open.
//!
//! A *narrow* pin keeps the extents of some files only, so that a job holds its input and not everybody's deleted bytes. It
//! is made from a whole pin. A position that has only narrow pins left can never be pinned whole again.
//!
//! A new coordinator does not know its predecessors' pins. It holds an [`Inheritance`], which pins every position up to
//! the takeover, until each session that was open then has either said which snapshots it needs or ended.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use pactfs_namespace::Snapshot;
use pactfs_store::Store;
use pactfs_types::Position;
use pactfs_types::file_ranges::FileRanges;
use parking_lot::Mutex;

#[derive(Clone)]
pub(crate) struct Pins(Arc<PinsInner>);

struct PinsInner {
    store: Store,
    state: Mutex<PinnedPositions>,
}

type Holders = BTreeMap<Position, (Arc<Snapshot>, usize)>;

struct PinnedPositions {
    /// Each pinned position, with its count of pins.
    holders: Holders,
    /// The last newest one. It outlasts its pins, so that one query after another finds its cache warm.
    newest: Arc<Snapshot>,
    /// The same for narrow pins. Those of one position share a snapshot, which has the files of all.
    narrow: Holders,
    /// The position of the takeover, while the inheritance is held.
    inherited: Option<Position>,
    /// Versions superseded up to here have been offered for pruning once.
    offered: Position,
    /// Pins that have gone since, and may have been all that kept one of those versions.
    released: BTreeSet<Position>,
    inheritance_released: bool,
}

pub(crate) struct Pin {
    pins: Pins,
    pub snapshot: Arc<Snapshot>,
}

pub(crate) struct Inheritance(Pins);

/// The versions superseded after `after`, up to and including `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PruneRange {
    pub after: Position,
    pub through: Position,
}

impl Pins {
    pub fn inherit(store: &Store) -> (Self, Inheritance) {
        let takeover = store.applied();
        let state = PinnedPositions {
            holders: BTreeMap::new(),
            newest: Snapshot::new(store.clone(), takeover),
            narrow: BTreeMap::new(),
            inherited: Some(takeover),
            offered: takeover,
            released: BTreeSet::new(),
            inheritance_released: false,
        };
        let pins = Self(Arc::new(PinsInner { store: store.clone(), state: Mutex::new(state) }));
        (pins.clone(), Inheritance(pins))
    }

    /// Pins the last decided position, which holds every acknowledged commit.
    pub fn newest(&self) -> Pin {
        let mut state = self.0.state.lock();
        self.hold(&mut state, self.0.store.applied())
    }

    /// Pins `position` too, if it is pinned now.
    pub fn share(&self, position: Position) -> Option<Pin> {
        let mut state = self.0.state.lock();
        state.covers(position..position.next()).then(|| self.hold(&mut state, position))
    }

    /// Shares the narrow pins of `position`, if it has any.
    pub fn share_narrow(&self, position: Position) -> Option<Pin> {
        let mut state = self.0.state.lock();
        let (snapshot, holders) = state.narrow.get_mut(&position)?;
        *holders += 1;
        Some(Pin { pins: self.clone(), snapshot: snapshot.clone() })
    }

    /// Makes a narrow pin. Without a whole pin to make it from, it gets the files that are still kept there.
    pub fn narrow(&self, position: Position, files: &FileRanges) -> Option<Pin> {
        let Some(_whole) = self.share(position) else { return self.share_narrow(position) };
        let mut state = self.0.state.lock();
        let (files, holders) = match state.narrow.get(&position) {
            Some((others, holders)) => (files.union(others.kept_files().expect("it is narrow")), *holders),
            None => (files.clone(), 0),
        };
        let snapshot = Snapshot::keeping(self.0.store.clone(), position, Some(files));
        state.narrow.insert(position, (snapshot.clone(), holders + 1));
        Some(Pin { pins: self.clone(), snapshot })
    }

    fn hold(&self, state: &mut PinnedPositions, position: Position) -> Pin {
        if position > state.newest.position() {
            state.newest = Snapshot::new(self.0.store.clone(), position);
        }
        let first = || match state.newest.position() == position {
            true => (state.newest.clone(), 0),
            false => (Snapshot::new(self.0.store.clone(), position), 0),
        };
        let (snapshot, holders) = state.holders.entry(position).or_insert_with(first);
        *holders += 1;
        Pin { pins: self.clone(), snapshot: snapshot.clone() }
    }

    /// Shares the newest pin before `position`, whole or narrow. It knows nothing of those that the inheritance stands for.
    pub fn share_newest_before(&self, position: Position) -> Option<Pin> {
        let state = &mut *self.0.state.lock();
        let newest = [&mut state.holders, &mut state.narrow].map(|kind| kind.range_mut(..position).next_back());
        let (_, (snapshot, holders)) = newest.into_iter().flatten().max_by_key(|(position, _)| **position)?;
        *holders += 1;
        Some(Pin { pins: self.clone(), snapshot: snapshot.clone() })
    }

    /// The newest position that has been pinned for more than a moment, not counting one pin at `own`.
    pub fn newest_lasting_besides(&self, own: Position) -> Option<Position> {
        let state = self.0.state.lock();
        let mut lasting = state.holders.range(..state.offered);
        lasting.rfind(|(position, (_, holders))| **position != own || *holders > 1).map(|(position, _)| *position)
    }

    /// How many whole pins each position has, and the snapshots of the narrow ones.
    pub fn all(&self) -> (BTreeMap<Position, usize>, Vec<Arc<Snapshot>>) {
        let state = self.0.state.lock();
        let whole = state.holders.iter().map(|(position, (_, holders))| (*position, *holders));
        (whole.collect(), state.narrow.values().map(|(snapshot, _)| snapshot.clone()).collect())
    }

    /// Leaves in `versions` those that no pin can see. `life` is from where one was written to where it was superseded.
    pub fn retain_unseen<T>(
        &self,
        versions: &mut Vec<T>,
        life: impl Fn(&T) -> Range<Position>,
        key: impl Fn(&T) -> &[u8],
    ) {
        let state = self.0.state.lock();
        versions.retain(|version| !state.covers(life(version)));
        let narrow = state.narrow.clone();
        // Every transaction begins under this lock. A later narrow pin needs nothing that was found unseen here.
        drop(state);
        versions.retain(|it| !narrow.range(life(it)).any(|(_, (snapshot, _))| snapshot.needs_row(key(it))));
    }

    /// The versions superseded since the last call, and the older ones that a released pin may have set free. Those that a
    /// pin at `young` or later may see are left for a later call.
    pub fn worth_pruning(&self, young: Position) -> (PruneRange, Vec<PruneRange>) {
        let mut state = self.0.state.lock();
        let offered = state.offered;
        let mut freed: Vec<PruneRange> = Vec::new();
        if std::mem::take(&mut state.inheritance_released) {
            freed.push(PruneRange { after: Position(0), through: offered });
        }
        for after in std::mem::take(&mut state.released) {
            // A version that this pin could see, and that outlived the next pin, can be seen by that one too.
            let through = state.holders.range(after..offered).next().map_or(offered, |(&next, _)| next);
            if after < through && freed.last().is_none_or(|span| span.through < through) {
                freed.push(PruneRange { after, through });
            }
        }
        let oldest_young = state.holders.range(young.max(offered)..).next().map(|(&pinned, _)| pinned);
        state.offered = oldest_young.unwrap_or_else(|| self.0.store.applied());
        (PruneRange { after: offered, through: state.offered }, freed)
    }
}

impl PinnedPositions {
    fn covers(&self, positions: Range<Position>) -> bool {
        self.inherited.is_some_and(|takeover| positions.start <= takeover)
            || self.holders.range(positions).next().is_some()
    }
}

impl Pin {
    pub fn is_narrow(&self) -> bool {
        self.snapshot.kept_files().is_some()
    }

    pub fn position(&self) -> Position {
        self.snapshot.position()
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let (position, mut state) = (self.position(), self.pins.0.state.lock());
        let of_its_kind = if self.is_narrow() { &mut state.narrow } else { &mut state.holders };
        let (_, holders) = of_its_kind.get_mut(&position).expect("a pin is counted");
        *holders -= 1;
        if *holders == 0 {
            of_its_kind.remove(&position);
            if position < state.offered {
                state.released.insert(position);
            }
        }
    }
}

impl Drop for Inheritance {
    fn drop(&mut self) {
        let mut state = self.0.0.state.lock();
        (state.inherited, state.inheritance_released) = (None, true);
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::batch::Batch;

    use super::*;

    fn advance_to(store: &Store, position: u64) {
        (store.applied().0 + 1..=position).for_each(|next| store.apply(Position(next), &Batch::default()));
    }

    fn unseen(pins: &Pins, mut lives: Vec<(u64, u64)>) -> Vec<(u64, u64)> {
        pins.retain_unseen(&mut lives, |&(from, until)| Position(from)..Position(until), |_| &[]);
        lives
    }

    fn span(after: u64, through: u64) -> PruneRange {
        PruneRange { after: Position(after), through: Position(through) }
    }

    #[test]
    fn an_inheritance_keeps_what_came_before_the_takeover_and_nothing_later() {
        let store = Store::in_memory();
        advance_to(&store, 10);
        let (pins, inheritance) = Pins::inherit(&store);
        advance_to(&store, 20);
        assert_eq!(unseen(&pins, vec![(1, 2), (10, 15), (11, 15)]), [(11, 15)]);
        let _resumed = pins.share(Position(4)).unwrap();
        drop(inheritance);
        assert!(pins.share(Position(5)).is_none());
        assert_eq!(unseen(&pins, vec![(1, 4), (4, 5), (10, 15)]), [(1, 4), (10, 15)]);
        assert_eq!(pins.worth_pruning(Position::NEWEST), (span(10, 20), vec![span(0, 10)]));
    }

    #[test]
    fn narrow_pins_keep_the_extents_of_all_their_files_and_cannot_be_made_whole() {
        use pactfs_namespace::{Key, Table};
        let file = |index| pactfs_types::InodeId { index, ..Default::default() };
        let store = Store::in_memory();
        let (pins, _) = Pins::inherit(&store);
        advance_to(&store, 3);
        let whole = pins.newest();
        advance_to(&store, 9);
        let narrow = [1, 3].map(|index| pins.narrow(Position(3), &FileRanges::covering([file(index)])).unwrap());
        let extent = |index| Key::new(Table::Extent).with(file(index));
        let unseen = || {
            let mut keys = vec![extent(1), extent(2), extent(3), Key::new(Table::Inode).with(file(2))];
            pins.retain_unseen(&mut keys, |_| Position(2)..Position(5), |key| &key[..]);
            keys
        };
        assert!(unseen().is_empty());
        pins.worth_pruning(Position::NEWEST);
        drop(whole);
        assert!(unseen() == [extent(2)] && pins.share(Position(3)).is_none());
        assert_eq!(pins.worth_pruning(Position::NEWEST).1, [span(3, 9)]);
        drop(narrow);
        assert!(unseen().len() == 4 && pins.share_narrow(Position(3)).is_none());
        assert_eq!(pins.worth_pruning(Position::NEWEST).1, [span(3, 9)]);
    }

    #[test]
    fn the_newest_pin_before_a_position_may_be_narrow_and_is_held_while_it_is_shared() {
        let store = Store::in_memory();
        let (pins, _) = Pins::inherit(&store);
        let [_first, second] = [3, 5].map(|position| {
            advance_to(&store, position);
            pins.newest()
        });
        let narrow = pins.narrow(Position(5), &FileRanges::covering([])).unwrap();
        drop(second);
        let before = |position| pins.share_newest_before(Position(position)).map(|pin| pin.position().0);
        assert_eq!([3, 4, 5, 6].map(before), [None, Some(3), Some(3), Some(5)]);
        let shared = pins.share_newest_before(Position(6));
        drop(narrow);
        assert_eq!(before(6), Some(5));
        drop(shared);
        assert_eq!(before(6), Some(3));
    }

    #[test]
    fn a_young_pin_is_waited_for_and_an_old_one_is_not() {
        let store = Store::in_memory();
        let (pins, _) = Pins::inherit(&store);
        let [_old, young] = [3, 5].map(|position| {
            advance_to(&store, position);
            pins.newest()
        });
        advance_to(&store, 9);
        assert_eq!(pins.worth_pruning(Position(4)).0, span(0, 5));
        drop(young);
        assert_eq!(pins.worth_pruning(Position(4)), (span(5, 9), vec![]));
    }

    #[test]
    fn a_released_pin_frees_only_up_to_the_next() {
        let store = Store::in_memory();
        let (pins, _) = Pins::inherit(&store);
        let [a, b, _c, d] = [3, 5, 8, 9].map(|position| {
            advance_to(&store, position);
            pins.newest()
        });
        advance_to(&store, 12);
        pins.worth_pruning(Position::NEWEST);
        drop((a, b, d));
        assert_eq!(pins.worth_pruning(Position::NEWEST), (span(12, 12), vec![span(3, 8), span(9, 12)]));
    }
}
