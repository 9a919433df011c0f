//! The store's handle: reading, applying batches and flushing.
//!
//! Readers take no lock on the whole. They load the current [`LayerStack`], which freezing and flushing replace
//! atomically, as in read-copy-update.

use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use pactfs_host::{Disk, LocalDisk};
use pactfs_types::Position;
use pactfs_types::batch::Batch;
use parking_lot::Mutex;

use crate::base::Base;
use crate::engine::{BtreeEngine, Engine, FrozenEngine, ImageEngine, Opened, SuccessorFile};
use crate::key_range::KeyRange;
use crate::layer::Layer;
use crate::layer_stack::LayerStack;
use crate::version::{Key, Row, Superseded};

/// Reads are synchronous, may come from many threads at once, and never wait for a flush. A read at a position up to
/// [`Store::applied`] is exact. A read beyond it, or of rows written by `Set`, may see part of the batch being applied.
///
/// A read that the disk fails panics, and if the cause is damage the next open starts empty.
#[derive(Clone)]
pub struct Store(Arc<StoreInner>);

struct StoreInner {
    /// Its last layer takes the batches, and the others are frozen.
    stack: ArcSwap<LayerStack>,
    /// Held to apply a batch or to replace the stack, and never across I/O.
    writer: Mutex<()>,
    /// Held across a flush. Taken before `writer`.
    engine: Mutex<Box<dyn Engine>>,
    /// The checkpoints that still read from one of the engine's snapshots. Taken after `engine`, and before `writer`.
    attached: Mutex<Vec<Weak<ArcSwap<LayerStack>>>>,
    was_damaged: bool,
}

impl Store {
    /// Opens the store in `folder`, making both if need be. The folder is the store's alone.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        Self::over(BtreeEngine::open(Arc::new(LocalDisk::claim(folder.as_ref(), "store")?))?)
    }

    /// A store with no threads, that rewrites the one file `store.image` at each flush: for the simulator and tests.
    pub fn on_disk_model(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Self::over(ImageEngine::open(disk)?)
    }

    pub fn in_memory() -> Self {
        Self::over(ImageEngine::in_memory()).expect("memory does not fail")
    }

    pub fn over(Opened { engine, was_damaged }: Opened) -> io::Result<Self> {
        let stack = ArcSwap::from_pointee(unchanged(Base::open(engine.snapshot())?));
        let (writer, attached) = Default::default();
        Ok(Self(Arc::new(StoreInner { stack, writer, engine: Mutex::new(engine), attached, was_damaged })))
    }

    /// Whether opening found the database damaged, and so started it afresh at position 0.
    pub fn was_damaged(&self) -> bool {
        self.0.was_damaged
    }

    /// The row as the snapshot `at` sees it.
    pub fn get(&self, key: &[u8], at: Position) -> Option<Row> {
        self.0.stack.load().get(key, at).map(|version| version.into_row())
    }

    /// The first `limit` rows in `range` that the snapshot `at` sees. Fewer means that there are no more.
    pub fn scan<K: AsRef<[u8]>>(&self, range: impl RangeBounds<K>, at: Position, limit: usize) -> Vec<(Key, Row)> {
        let span = KeyRange::new(range);
        self.0.stack.load().scan(span, at, limit).take(limit).map(|(key, version)| (key, version.into_row())).collect()
    }

    /// Superseded versions in the order of `(until, key)`, beginning after the given pair.
    ///
    /// Fewer than `limit` means that there are no more up to `until_at_most`. Resume from there: a call costs a
    /// look-up for each unflushed `Put` that it passes, whether or not that superseded anything.
    pub fn superseded(
        &self,
        after: Option<(Position, &[u8])>,
        until_at_most: Position,
        limit: usize,
    ) -> Vec<Superseded> {
        self.0.stack.load().superseded(after, until_at_most).take(limit).collect()
    }

    /// Applies the next decided batch, in memory.
    pub fn apply(&self, position: Position, batch: &Batch) {
        let _writer = self.0.writer.lock();
        let stack = self.0.stack.load();
        assert_eq!(position, stack.position().next(), "batches must be applied in order");
        stack.layers.last().expect("a store has a layer for new batches").apply(position, batch);
    }

    /// Waits out any [`Store::apply`] in progress. Readers at `NEWEST` see a batch's rows appear one by one; after
    /// this, they see all of any batch of which they had seen a part.
    pub fn finish_applying(&self) {
        drop(self.0.writer.lock());
    }

    pub fn applied(&self) -> Position {
        self.0.stack.load().position()
    }

    /// The position that a restart would find. The log must keep every batch after it.
    pub fn flushed(&self) -> Position {
        self.0.stack.load().base.position()
    }

    /// Roughly the memory that unflushed batches hold. Only the caller bounds it, by flushing.
    pub fn unflushed_bytes(&self) -> u64 {
        self.0.stack.load().layers.iter().map(|layer| layer.bytes()).sum()
    }

    /// Roughly the room that removals have left within the database, whose file does not shrink.
    pub fn reusable_bytes(&self) -> u64 {
        self.0.stack.load().base.reusable_bytes()
    }

    /// Makes every batch applied so far durable, and returns the last one's position. Blocks.
    ///
    /// After an error, such as a full disk, all is still in memory and the call can be repeated.
    pub fn flush(&self) -> io::Result<Position> {
        let mut engine = self.0.engine.lock();
        // Layers left by a failed flush go first, so that failing again and again does not pile up more.
        self.flush_frozen(&mut **engine)?;
        self.freeze();
        self.flush_frozen(&mut **engine)?;
        Ok(self.flushed())
    }

    fn flush_frozen(&self, engine: &mut dyn Engine) -> io::Result<()> {
        // Not in the loop's head, where the stack would be held to the end, and `retire_stack` would wait for ourselves.
        let layers = self.0.stack.load().layers.len();
        for _ in 1..layers {
            let (base, layer) = {
                let stack = self.0.stack.load();
                (stack.base.clone(), stack.layers[0].clone())
            };
            self.detach_checkpoints(engine);
            // A crash here leaves the engine at the layer's start or its end, with a header that says which.
            engine.write(&base.edits_for(&layer))?;
            let base = Arc::new(Base::new(engine.snapshot(), layer.position()));
            self.retire_stack(|stack| LayerStack { base, layers: stack.layers[1..].to_vec() });
        }
        Ok(())
    }

    /// A stack that will never change what it holds, though [`Store::detach_checkpoints`] may change how it holds it.
    pub(crate) fn freeze_for_checkpoint(&self) -> Arc<ArcSwap<LayerStack>> {
        let mut attached = self.0.attached.lock();
        let stack = Arc::new(ArcSwap::from_pointee(self.freeze()));
        attached.retain(|stack| stack.strong_count() > 0);
        attached.push(Arc::downgrade(&stack));
        stack
    }

    /// Moves checkpoints from the engine's snapshots, which make its file grow, onto a frozen copy of that file. Doing
    /// so before each write spares a new checkpoint the wait for a flush, and finds none that the engine has passed.
    fn detach_checkpoints(&self, engine: &mut dyn Engine) {
        let attached = std::mem::take(&mut *self.0.attached.lock());
        let stacks: Vec<_> = attached.iter().filter_map(Weak::upgrade).collect();
        if stacks.is_empty() {
            return;
        }
        match engine.freeze().and_then(|frozen| Base::open(frozen.snapshot())).map(Arc::new) {
            Ok(base) => stacks.iter().for_each(|stack| stack.store(Arc::new(stack.load().rebased(base.clone())))),
            Err(error) => tracing::warn!(%error, "cannot freeze the database, which will grow until a checkpoint ends"),
        }
    }

    /// Sends later batches to a new layer, and returns a stack of those so far that will never change.
    fn freeze(&self) -> LayerStack {
        let _writer = self.0.writer.lock();
        let stack = self.0.stack.load();
        let layers: Vec<_> = stack.layers.iter().filter(|layer| layer.bytes() > 0).cloned().collect();
        let fresh = Arc::new(Layer::after(stack.position()));
        self.0.stack.store(Arc::new(LayerStack { base: stack.base.clone(), layers: [&layers[..], &[fresh]].concat() }));
        LayerStack { base: stack.base.clone(), layers }
    }

    /// Freeing a layer and a cache takes many milliseconds, which would fall on whichever reader let go of them last.
    /// So we give readers a moment to leave, and free the old stack here.
    fn retire_stack(&self, next: impl FnOnce(&LayerStack) -> LayerStack) {
        let retired = {
            let _writer = self.0.writer.lock();
            self.0.stack.swap(Arc::new(next(&self.0.stack.load_full())))
        };
        for _ in (0..100).take_while(|_| Arc::strong_count(&retired) > 1) {
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Durably empties the store, back to position 0. Blocks.
    pub fn wipe(&self) -> io::Result<()> {
        self.replace_engine(self.successor_engine()?)
    }

    /// An empty engine beside the present one, which it can later replace.
    pub(crate) fn successor_engine(&self) -> io::Result<Box<dyn Engine>> {
        self.0.engine.lock().successor()
    }

    pub(crate) fn successor_file(&self) -> io::Result<Box<dyn SuccessorFile>> {
        self.0.engine.lock().successor_file()
    }

    pub(crate) fn frozen_engine(&self) -> io::Result<Box<dyn FrozenEngine>> {
        self.0.engine.lock().freeze()
    }

    pub(crate) fn replace_engine(&self, mut successor: Box<dyn Engine>) -> io::Result<()> {
        let mut engine = self.0.engine.lock();
        let base = Base::open(successor.snapshot())?;
        successor.succeed()?;
        *engine = successor;
        self.retire_stack(|_| unchanged(base));
        // Those are of the old file, which is written no more.
        self.0.attached.lock().clear();
        Ok(())
    }
}

fn unchanged(base: Base) -> LayerStack {
    LayerStack { layers: vec![Arc::new(Layer::after(base.position()))], base: Arc::new(base) }
}
