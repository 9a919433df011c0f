//! The one writer of all rows: it gathers changes into batches, and remembers each until the store has it.
//!
//! A change may rest on an earlier batch that is still in flight. That is safe because batches are decided in order:
//! if the earlier one is lost, so is this one. A sequencer serves one reign, and must not be used once the store has
//! applied a batch of another.

use std::cell::RefCell;
use std::collections::BTreeSet;

use pactfs_store::Store;
use pactfs_types::batch::RowValue;
use pactfs_types::batch::{Batch, Mutation};
use pactfs_types::op::{Kind, PAGE_MAX};
use pactfs_types::{FilesystemId, InodeId, Position};
use serde::Serialize;

use crate::authors::Authors;
use crate::commit::COMMIT_BYTES_MAX;
use crate::extent_cache::ExtentCache;
use crate::fates::Audience;
use crate::key::{Key, Table};
use crate::latest::{Lookout, RecentWrites};
use crate::rows::{Counters, Inode};
use crate::view::{Layer, Undo, View};

/// Owns the root folder, and is the name of a cluster's first administrator.
const ROOT_OWNER: &str = "admin";
/// What a mutation takes in a batch beyond its key and value, at most.
pub(crate) const MUTATION_OVERHEAD_BYTES: usize = 8;
/// Of one commit.
const USUAL_WRITES_MAX: usize = 160;

/// Where a commit stops dealing with extents itself.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// The most extents that one commit's truncations go through. They leave any more to a chore.
    pub cut_extents_max: usize,
    /// A transaction that writes more than this has its large copies staged.
    pub unstaged_bytes_max: usize,
    /// Of one round of staging, for which every other commit waits. A copy that has more is large, and borrows them.
    pub round_extents_max: usize,
}

impl Thresholds {
    pub const USUAL: Self =
        Self { cut_extents_max: 8192, unstaged_bytes_max: COMMIT_BYTES_MAX, round_extents_max: PAGE_MAX as usize };
    /// Lets tests take the paths of huge files with small ones.
    pub const LEAST: Self = Self { cut_extents_max: 0, unstaged_bytes_max: 0, round_extents_max: 1 };
}

pub struct Sequencer {
    draft: Draft,
    sealed_counters: Counters,
}

impl Sequencer {
    /// Continues from the last batch that the store has applied.
    pub fn new(store: Store) -> Self {
        let applied = store.applied();
        let counters = View::newest(&store).counters();
        let audience = Audience::of(View::newest(&store));
        let draft = Draft {
            store,
            layers: vec![Layer::new(applied.next())],
            forgotten: Vec::new(),
            last_forgot: applied,
            bytes: 0,
            undo: None,
            recent: RecentWrites::new(applied),
            authors: Authors::default(),
            extent_cache: RefCell::default(),
            audience,
            counters,
            now_ns: 0,
            thresholds: Thresholds::USUAL,
            changed_named_pins: BTreeSet::new(),
        };
        Self { draft, sealed_counters: counters }
    }

    /// The open batch. `now_ns` only stamps what changes; nothing is decided by it.
    pub fn draft(&mut self, now_ns: i64) -> &mut Draft {
        self.draft.now_ns = now_ns;
        &mut self.draft
    }

    pub fn lookout(&self) -> Lookout {
        Lookout { store: self.draft.store.clone(), recent: self.draft.recent.clone() }
    }

    /// See [`Draft::bytes`].
    pub fn open_bytes(&self) -> usize {
        self.draft.bytes
    }

    /// Closes the open batch, unless it is empty, and opens the next.
    pub fn seal(&mut self) -> Option<(Position, Batch)> {
        let draft = &mut self.draft;
        let counters = draft.counters;
        if counters != self.sealed_counters {
            draft.set(Key::new(Table::Counters), &counters);
            self.sealed_counters = counters;
        }
        if draft.is_empty() {
            return None;
        }
        let open = draft.layers.len() - 1;
        let forgets = draft.forgotten.drain(..).map(|(key, from)| Mutation::Forget { key: key.into(), from });
        let writes = draft.layers[open].rows.iter().map(|(key, value)| {
            let (versioned, key, value) = (key.is_versioned(), key.clone().into(), value.clone());
            if versioned { Mutation::Put { key, value } } else { Mutation::Set { key, value } }
        });
        let batch = Batch { mutations: forgets.chain(writes).collect() };
        let position = draft.position();
        draft.layers.push(Layer::new(position.next()));
        draft.bytes = 0;
        Some((position, batch))
    }

    /// The store has applied every batch up to `position`.
    pub fn decided(&mut self, position: Position) {
        assert!(position < self.draft.position(), "batch {position} was decided before it was sealed");
        let decided = self.draft.layers.partition_point(|layer| layer.position <= position);
        self.draft.layers.drain(..decided);
    }
}

/// The open batch, over the newest rows. Writing a row again replaces what this batch wrote before.
pub struct Draft {
    pub(crate) store: Store,
    /// The batches in flight, and last the open one.
    layers: Vec<Layer>,
    /// The versions that the open batch drops.
    forgotten: Vec<(Key, Position)>,
    /// No later batch drops any.
    pub(crate) last_forgot: Position,
    bytes: usize,
    /// While a change may yet be taken back: what each of its writes replaced in the open batch.
    undo: Option<Undo>,
    pub(crate) recent: RecentWrites,
    pub(crate) authors: Authors,
    pub(crate) extent_cache: RefCell<ExtentCache>,
    pub(crate) audience: Audience,
    pub(crate) counters: Counters,
    pub(crate) now_ns: i64,
    pub thresholds: Thresholds,
    pub(crate) changed_named_pins: BTreeSet<String>,
}

impl Draft {
    /// The newest rows, batches in flight and this one included.
    pub fn view(&self) -> View<'_> {
        View::newest(&self.store).under(&self.layers).guided_by(&self.recent)
    }

    /// The position that this batch will have.
    pub fn position(&self) -> Position {
        self.layers.last().expect("a batch is always open").position
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// About the size of this batch so far, and never less.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The names of the pins that commits have made or deleted since the last call.
    pub fn take_changed_named_pins(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.changed_named_pins)
    }

    pub fn set<T: Serialize + ?Sized>(&mut self, key: Key, value: &T) {
        self.write(key, Some(RowValue::encoding(value)));
    }

    pub fn remove(&mut self, key: Key) {
        self.write(key, None);
    }

    /// Makes an empty filesystem, unless there is one. Returns the id of the one that there is now.
    pub fn format(&mut self, id: FilesystemId, copies: u8) -> FilesystemId {
        if let Some(existing) = self.view().filesystem() {
            return existing;
        }
        let (owner, group) = (ROOT_OWNER.to_owned(), ROOT_OWNER.to_owned());
        let root = Inode {
            kind: Kind::Dir,
            mode: 0o1777,
            owner,
            group,
            copies,
            target: None,
            created_ns: self.now_ns,
            parent: None,
        };
        self.set(Inode::key(InodeId::ROOT), &root);
        self.set(Key::new(Table::Filesystem), &id);
        id
    }

    pub(crate) fn write(&mut self, key: Key, value: Option<RowValue>) {
        let position = self.position();
        self.recent.note(&key, position);
        let size = |value: &Option<RowValue>| value.as_ref().map_or(0, |value| value.len());
        let key_bytes = key.len() + MUTATION_OVERHEAD_BYTES;
        self.bytes += key_bytes + size(&value);
        let open = self.layers.last_mut().expect("a batch is always open");
        let replaced = open.rows.insert(key.clone(), value);
        self.bytes -= replaced.as_ref().map_or(0, |replaced| key_bytes + size(replaced));
        if let Some(undo) = &mut self.undo {
            undo.push((key, replaced));
        }
    }

    /// Makes a change, but takes it back and returns false if it grew the batch by more than `limit` bytes.
    pub(crate) fn change_within(&mut self, limit: usize, change: impl FnOnce(&mut Self)) -> bool {
        let (bytes, counters) = (self.bytes, self.counters);
        self.undo = Some(Vec::with_capacity(USUAL_WRITES_MAX));
        change(self);
        let undo = self.undo.take().expect("such changes do not nest");
        let fits = self.bytes <= bytes + limit;
        if !fits {
            self.layers.last_mut().expect("a batch is always open").restore(undo);
            (self.bytes, self.counters) = (bytes, counters);
            self.extent_cache.take();
        }
        fits
    }

    pub(crate) fn drop_version(&mut self, key: Key, from: Position) {
        self.bytes += key.len() + 2 * MUTATION_OVERHEAD_BYTES;
        self.forgotten.push((key, from));
    }
}
