//! The store's handle, and the few steps that replace one view with the next.

use std::io;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use pactfs_host::{Disk, LocalDisk};
use pactfs_types::Position;
use pactfs_types::batch::Batch;
use parking_lot::Mutex;

use crate::base::Base;
use crate::engine::{BtreeEngine, Engine, EngineSnapshot, ImageEngine, Opened, Scrub, is_damage};
use crate::header::Origin;
use crate::layer::Layer;
use crate::layout;
use crate::span::KeyRange;
use crate::version::{Key, Row, Superseded};
use crate::view::LayerStack;

/// Reads are synchronous, may come from many threads at once, and never wait for a flush. A read at a position up to
/// [`Store::applied`] is exact. A read beyond it, or of rows written by `Set`, may see part of the batch being applied.
///
/// A read that the disk fails panics, and if the cause is damage the next open sets the database aside and starts empty.
#[derive(Clone)]
pub struct Store(Arc<Shared>, Arc<Stop>);

/// What a handle reads once it has been stopped.
type Stop = OnceLock<Arc<LayerStack>>;

/// How far a damaged database had got, and one of its rows.
pub struct Relic {
    pub position: Position,
    pub origin: Origin,
    pub row: Option<Row>,
}

struct Shared {
    /// Its last layer takes the batches, and the others are frozen.
    view: ArcSwap<LayerStack>,
    /// Held to apply a batch or to replace the view, and never across I/O.
    writer: Mutex<()>,
    /// Held across a flush. Taken before `writer`.
    engine: Mutex<Box<dyn Engine>>,
    /// The views of the checkpoints that are yet to be detached. Taken after `engine`, and before `writer`.
    attached: Mutex<Vec<Weak<ArcSwap<LayerStack>>>>,
    was_damaged: bool,
    origin: Mutex<Origin>,
}

impl Store {
    /// Opens the store in `folder`, making both if need be. The folder is the store's alone.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let disk = Arc::new(LocalDisk::reserve(folder.as_ref(), "store")?);
        let opened = BtreeEngine::open(disk.clone())?;
        disk.write_label()?;
        Self::over(opened)
    }

    /// A store with no threads, that rewrites the one file `store.image` at each flush: for the simulator and tests.
    pub fn on_disk_model(disk: Arc<dyn Disk>) -> io::Result<Self> {
        Self::over(ImageEngine::open(disk)?)
    }

    pub fn in_memory() -> Self {
        Self::over(ImageEngine::in_memory()).expect("memory does not fail")
    }

    pub fn over(Opened { engine, was_damaged }: Opened) -> io::Result<Self> {
        let (base, origin) = Base::open(engine.snapshot())?;
        let (view, origin) = (ArcSwap::from_pointee(unchanged(base)), Mutex::new(origin));
        let (writer, attached) = Default::default();
        let shared = Shared { view, writer, engine: Mutex::new(engine), attached, was_damaged, origin };
        Ok(Self(Arc::new(shared), Arc::default()))
    }

    pub fn origin(&self) -> Origin {
        *self.0.origin.lock()
    }

    /// Says whose the batches, or the checkpoint, that follow are. It is written with them.
    pub fn set_origin(&self, origin: Origin) {
        *self.0.origin.lock() = origin;
    }

    /// A handle for readers, that can be stopped while this one goes on.
    pub fn follower(&self) -> Self {
        Self(self.0.clone(), Arc::default())
    }

    /// Keeps every batch that is applied from now on, and any import, from this follower and its clones, even in the
    /// middle of a read. It does no I/O. They then hold on to memory and disk as a checkpoint does, so drop them soon.
    pub fn stop_following(&self) {
        {
            let _writer = self.0.writer.lock();
            _ = self.1.set(self.0.view.load_full());
        }
        self.freeze();
    }

    fn read<T>(&self, read: impl FnOnce(&LayerStack) -> T) -> T {
        // In this order, so that a view which is taken after the stop is never read.
        let view = self.0.view.load();
        read(self.1.get().unwrap_or(&view))
    }

    /// Whether, when it was opened, a damaged database had been set aside. This one then began afresh at position 0.
    pub fn was_damaged(&self) -> bool {
        self.0.was_damaged
    }

    /// What each database that was set aside still tells, with its first row in `range`, or `None` if those pages are
    /// damaged. It leaves out those that are kept for good. Blocks.
    pub fn peek_damaged(&self, range: impl RangeBounds<Vec<u8>>) -> io::Result<Vec<Option<Relic>>> {
        let span = layout::current_span(&KeyRange::new(range));
        let peek = |snapshot: io::Result<Arc<dyn EngineSnapshot>>| {
            let snapshot = snapshot?;
            let (base, origin) = Base::open(snapshot.clone())?;
            let first = snapshot.scan(span.clone()).next().transpose()?;
            let row = first.map(|(_, value)| layout::decode_version(&value)).transpose()?.map(|it| it.into_row());
            Ok(Relic { position: base.position(), origin, row })
        };
        let relics = self.0.engine.lock().peek_damaged()?.into_iter().map(peek);
        relics
            .map(|it: io::Result<_>| if it.as_ref().is_err_and(is_damage) { Ok(None) } else { it.map(Some) })
            .collect()
    }

    /// Keeps for good what has been set aside so far. Blocks.
    pub fn keep_damaged(&self) -> io::Result<()> {
        self.0.engine.lock().keep_damaged()
    }

    /// Deletes what was set aside, but for what is kept for good, and returns whether any is. Blocks.
    pub fn discard_damaged(&self) -> io::Result<bool> {
        self.0.engine.lock().discard_damaged()
    }

    /// Reads the next few MiB of the database from the disk, past every cache, and says where to go on, if anywhere.
    /// Blocks. An error stops nothing: until somebody needs the bad page, the store is as good as before.
    pub fn scrub(&self, scrub: Scrub) -> io::Result<Option<Scrub>> {
        let snapshot = self.0.view.load().base.snapshot().clone();
        snapshot.scrub(scrub)
    }

    /// The serial number of the oldest read that is waiting for the disk. If that stays the same, the disk hangs.
    pub fn oldest_read(&self) -> Option<u64> {
        self.0.view.load().base.snapshot().oldest_read()
    }

    /// The same for writes and syncs.
    pub fn oldest_write(&self) -> Option<u64> {
        self.0.view.load().base.snapshot().oldest_write()
    }

    /// Whether a restart would find the database that we are writing to. Blocks.
    pub fn is_in_place(&self) -> bool {
        let snapshot = self.0.view.load().base.snapshot().clone();
        // A successor takes the file's name a moment before it takes the view.
        snapshot.is_in_place() || self.0.engine.lock().snapshot().is_in_place()
    }

    /// A place for a cache of what readers work out from the rows. It starts afresh when an import or a wipe replaces them.
    /// All callers must ask for the same type.
    pub fn derived<T: Default + Send + Sync + 'static>(&self) -> Arc<T> {
        let derived = self.read(|view| view.derived.get_or_init(|| Arc::new(T::default())).clone());
        derived.downcast().expect("a store has one type of cache")
    }

    /// The row as the snapshot `at` sees it.
    pub fn get(&self, key: &[u8], at: Position) -> Option<Row> {
        self.read(|view| view.get(key, at)).map(|version| version.into_row())
    }

    /// The first `limit` rows in `range` that the snapshot `at` sees. Fewer means that there are no more.
    pub fn scan<K: AsRef<[u8]>>(&self, range: impl RangeBounds<K>, at: Position, limit: usize) -> Vec<(Key, Row)> {
        let span = KeyRange::new(range);
        self.read(|view| view.scan(span, at, limit).take(limit).map(|(key, it)| (key, it.into_row())).collect())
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
        self.read(|view| view.superseded(after, until_at_most).take(limit).collect())
    }

    /// Applies the next decided batch, in memory.
    pub fn apply(&self, position: Position, batch: &Batch) {
        let _writer = self.0.writer.lock();
        let view = self.0.view.load();
        assert_eq!(position, view.position().next(), "batches must be applied in order");
        view.layers.last().expect("a store has a layer for new batches").apply(position, batch);
    }

    /// Waits out any [`Store::apply`] in progress. Readers at `NEWEST` see a batch's rows appear one by one; after
    /// this, they see all of any batch of which they had seen a part.
    pub fn finish_applying(&self) {
        drop(self.0.writer.lock());
    }

    pub fn applied(&self) -> Position {
        self.read(LayerStack::position)
    }

    /// The position that a restart would find. The log must keep every batch after it.
    pub fn flushed(&self) -> Position {
        self.0.view.load().base.position()
    }

    /// Roughly the memory that unflushed batches hold. Only the caller bounds it, by flushing.
    pub fn unflushed_bytes(&self) -> u64 {
        self.0.view.load().layers.iter().map(|layer| layer.bytes()).sum()
    }

    /// Roughly the room that removals have left within the database, whose file does not shrink.
    pub fn reusable_bytes(&self) -> u64 {
        self.0.view.load().base.reusable_bytes()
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
        // Not in the loop's head, where the view would be held to the end, and `retire_stack` would wait for ourselves.
        let layers = self.0.view.load().layers.len();
        for _ in 1..layers {
            self.detach_flushed(engine);
            let (base, layer) = {
                let view = self.0.view.load();
                (view.base.clone(), view.layers[0].clone())
            };
            // A crash here leaves the engine at the layer's start or its end, with a header that says which.
            engine.write(&base.edits_for(&layer, self.origin()))?;
            let base = Arc::new(Base::new(engine.snapshot(), layer.position()));
            self.retire_stack(|view| view.regrouped(base, view.layers[1..].to_vec()));
        }
        Ok(())
    }

    /// Whether every row is in the layout of format 4.
    pub fn is_packed(&self) -> bool {
        self.0.view.load().base.snapshot().is_packed()
    }

    /// Converts up to about `bytes` of rows to that layout, or none while a checkpoint is held. From the first call on,
    /// earlier releases refuse the store. Blocks. After an error, such as a full disk, the call can be repeated.
    pub fn pack(&self, bytes: usize) -> io::Result<()> {
        let mut engine = self.0.engine.lock();
        // A flush that failed may have left the engine ahead of the base.
        self.flush_frozen(&mut **engine)?;
        self.detach_flushed(&mut **engine);
        engine.pack(bytes)?;
        let base = Arc::new(Base::new(engine.snapshot(), self.flushed()));
        self.retire_stack(|view| view.regrouped(base, view.layers.clone()));
        Ok(())
    }

    /// Flushes as far as the checkpoints reach, after which they can give [packs](crate::Checkpoint::packs). Blocks.
    pub fn flush_checkpoints(&self) -> io::Result<()> {
        let mut engine = self.0.engine.lock();
        self.flush_frozen(&mut **engine)?;
        self.detach_flushed(&mut **engine);
        Ok(())
    }

    /// The contents so far. A flush may put another view of the same contents in the cell.
    pub(crate) fn checkpoint_view(&self) -> Arc<ArcSwap<LayerStack>> {
        let mut attached = self.0.attached.lock();
        let view = Arc::new(ArcSwap::from_pointee(self.freeze()));
        attached.retain(|view| view.strong_count() > 0);
        attached.push(Arc::downgrade(&view));
        view
    }

    /// A checkpoint ends a layer, so the engine passes through exactly its position. There we move it onto a frozen copy,
    /// where it holds no layers, and keeps no page of the database from being used again.
    fn detach_flushed(&self, engine: &mut dyn Engine) {
        let live = self.0.view.load().base.clone();
        let is_due = |view: &mut Weak<ArcSwap<LayerStack>>| {
            view.upgrade().is_some_and(|view| view.load().position() == live.position())
        };
        let due: Vec<_> = self.0.attached.lock().extract_if(.., is_due).filter_map(|view| view.upgrade()).collect();
        if due.is_empty() {
            return;
        }
        let frozen = engine.freeze().and_then(|frozen| frozen.map(Base::open).transpose());
        let base =
            match frozen.inspect_err(|error| tracing::warn!(%error, "cannot freeze the database for a checkpoint")) {
                // A flush that failed may have left the file ahead.
                Ok(Some((frozen, _))) if frozen.position() == live.position() => Arc::new(frozen),
                _ => live,
            };
        let detached = Arc::new(LayerStack { base, layers: Vec::new(), derived: Arc::default() });
        due.iter().for_each(|view| view.store(detached.clone()));
    }

    /// Sends later batches to a new layer, and returns a view of those so far that will never change.
    pub(crate) fn freeze(&self) -> LayerStack {
        let _writer = self.0.writer.lock();
        let view = self.0.view.load();
        let layers: Vec<_> = view.layers.iter().filter(|layer| layer.bytes() > 0).cloned().collect();
        let fresh = Arc::new(Layer::after(view.position()));
        self.0.view.store(Arc::new(view.regrouped(view.base.clone(), [&layers[..], &[fresh]].concat())));
        view.regrouped(view.base.clone(), layers)
    }

    /// Freeing a layer and a cache takes many milliseconds, which would fall on whichever reader let go of them last.
    /// So we give readers a moment to leave, and free the old view here.
    fn retire_stack(&self, next: impl FnOnce(&LayerStack) -> LayerStack) {
        let retired = {
            let _writer = self.0.writer.lock();
            self.0.view.swap(Arc::new(next(&self.0.view.load_full())))
        };
        for _ in (0..100).take_while(|_| Arc::strong_count(&retired) > 1) {
            std::thread::sleep(Duration::from_micros(100));
        }
    }

    /// Durably empties the store, back to position 0. Blocks.
    pub fn wipe(&self) -> io::Result<()> {
        self.replace_engine(self.successor()?)
    }

    /// An empty engine beside the present one, which may take its place.
    pub(crate) fn successor(&self) -> io::Result<Box<dyn Engine>> {
        self.0.engine.lock().successor()
    }

    pub(crate) fn replace_engine(&self, mut successor: Box<dyn Engine>) -> io::Result<()> {
        let mut engine = self.0.engine.lock();
        let (base, _) = Base::open(successor.snapshot())?;
        successor.succeed()?;
        *engine = successor;
        self.retire_stack(|_| unchanged(base));
        // In the new engine their positions may hold something else.
        self.0.attached.lock().clear();
        Ok(())
    }
}

fn unchanged(base: Base) -> LayerStack {
    LayerStack { layers: vec![Arc::new(Layer::after(base.position()))], base: Arc::new(base), derived: Arc::default() }
}
