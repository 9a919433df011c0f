//! Group commit with pipelining: many transactions share one batch, and several batches are replicated at once.
//!
//! Every change to a row is a short closure. The closures run one at a time, in the order of submission, on the *open
//! batch*, and none of them waits for anything. While earlier batches are on their way to the members' disks, the open
//! one fills. So batches grow with the load, and a lone commit waits for nobody. [`BatchPolicy`] says how far they
//! grow.
//!
//! # Example
//!
//! With the default settings a batch leaves at once while fewer than two are in flight.
//!
//! | event | in flight | open batch |
//! |---|---|---|
//! | commit A arrives | 41 (A) | empty |
//! | commit B arrives | 41 (A), 42 (B) | empty |
//! | commits C, D and E arrive | 41 (A), 42 (B) | C, D, E |
//! | batch 41 is decided, and A is answered | 42 (B), 43 (C, D, E) | empty |
//!
//! C, D and E share one round of messages and one fsync on each member. C was validated against the writes of A and B,
//! though neither was decided yet. That is safe because batches are decided in order: if 42 is lost in a failover, so
//! is 43.
//!
//! # When results are released
//!
//! A closure may have read a batch that is never decided, or may run on a coordinator that has been deposed without
//! knowing it. So its result is released only once its batch is decided. If that batch is empty, the result waits until
//! all earlier ones are decided and the reign has been confirmed.

mod batch_policy;
mod held_results;

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Either;
use futures::stream::{FuturesOrdered, StreamExt};
use pactfs_host::{BoxFuture, Host, Instant, Task};
use pactfs_namespace::{DecidedRows, Draft, ReadView, Sequencer};
use pactfs_replica::{Deposed, Leadership};
use pactfs_store::Store;
use pactfs_types::Position;
use pactfs_types::figures::Batching;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::batch_policy::BatchPolicy;
use self::held_results::{HeldResults, Release};
use crate::Config;
use crate::file_pins::FilePins;
use crate::pins::{Pin, Pins};

/// Past this many changes queued, requests that would add more are told to come back.
const BACKLOG_MAX: usize = 100_000;

struct QueuedChange {
    apply: Box<dyn FnOnce(&mut Draft) -> Release + Send>,
    alone: bool,
}

#[derive(Clone)]
pub(crate) struct Pipeline {
    pub decided_rows: DecidedRows,
    changes: mpsc::UnboundedSender<QueuedChange>,
    backlog: Arc<AtomicUsize>,
    figures: Arc<Mutex<Batching>>,
}

impl Pipeline {
    pub fn start(
        host: &Host,
        store: &Store,
        leadership: Leadership,
        pins: Pins,
        file_pins: Arc<FilePins>,
        config: Arc<Config>,
    ) -> (Self, Task) {
        let held = Arc::<HeldResults>::default();
        let while_held = Arc::downgrade(&held);
        leadership.on_decided(move |position| while_held.upgrade().iter().for_each(|it| it.release_through(position)));
        let figures = Arc::<Mutex<Batching>>::default();
        let (changes, queue) = mpsc::unbounded_channel();
        let backlog = Arc::new(AtomicUsize::new(0));
        let view = ReadView::newest(store);
        let named_pins = view.named_pins().map(|named| (named.name.clone(), share(&pins, view, &named))).collect();
        let mut batcher = Batcher {
            host: host.clone(),
            leadership,
            config,
            sequencer: Sequencer::new(store.clone()),
            backlog: backlog.clone(),
            releases: Vec::new(),
            held,
            in_flight: FuturesOrdered::new(),
            in_flight_bytes: 0,
            appended: store.applied(),
            pins,
            file_pins,
            named_pins,
            figures: figures.clone(),
            counted_until: host.now(),
        };
        batcher.sequencer.draft(0).thresholds = batcher.config.thresholds;
        batcher.sequencer.draft(0).coded_bytes_min = batcher.config.layout.block_bytes / pactfs_namespace::CODED_SHARE;
        let decided_rows = batcher.sequencer.decided_rows();
        (Self { decided_rows, changes, backlog, figures }, host.spawn(async move { _ = batcher.run(queue).await }))
    }

    /// Queues `change` now. It runs even if the returned future is dropped.
    pub fn submit<T, F>(&self, change: F) -> impl Future<Output = Result<T, Deposed>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut Draft) -> T + Send + 'static,
    {
        self.queue(change, false)
    }

    /// Like [`Self::submit`], but `change` runs when the store holds all changes before it. It holds up everyone
    /// else for one round of commit, and is how a transaction of one request that keeps losing comes to win.
    pub fn submit_alone<T, F>(&self, change: F) -> impl Future<Output = Result<T, Deposed>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut Draft) -> T + Send + 'static,
    {
        self.queue(change, true)
    }

    pub fn is_overloaded(&self) -> bool {
        self.backlog.load(Ordering::Relaxed) > BACKLOG_MAX
    }

    pub fn figures(&self) -> Batching {
        Batching { queued_changes: self.backlog.load(Ordering::Relaxed) as u64, ..*self.figures.lock() }
    }

    fn queue<T, F>(&self, change: F, alone: bool) -> impl Future<Output = Result<T, Deposed>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut Draft) -> T + Send + 'static,
    {
        let (release, released) = oneshot::channel();
        let apply = Box::new(move |draft: &mut Draft| -> Release {
            let result = change(draft);
            Box::new(move || _ = release.send(result))
        });
        self.backlog.fetch_add(1, Ordering::Relaxed);
        _ = self.changes.send(QueuedChange { apply, alone });
        released.map(|result| result.map_err(|_| Deposed))
    }
}

struct Batcher {
    host: Host,
    leadership: Leadership,
    config: Arc<Config>,
    sequencer: Sequencer,
    backlog: Arc<AtomicUsize>,
    /// One for each change in the open batch.
    releases: Vec<Release>,
    held: Arc<HeldResults>,
    in_flight: FuturesOrdered<BoxFuture<'static, Result<Decided, Deposed>>>,
    in_flight_bytes: usize,
    appended: Position,
    pins: Pins,
    file_pins: Arc<FilePins>,
    /// As of the last sealed batch.
    named_pins: BTreeMap<String, Pin>,
    figures: Arc<Mutex<Batching>>,
    counted_until: Instant,
}

struct Decided {
    position: Position,
    bytes: usize,
    left_at: Instant,
    /// Named snapshots that this batch deletes or replaces. Readers could find them until now.
    _outlived: Vec<Pin>,
}

impl Batcher {
    async fn run(&mut self, mut queue: mpsc::UnboundedReceiver<QueuedChange>) -> Result<(), Deposed> {
        loop {
            let has_room = self.sequencer.open_bytes() < self.config.batch_bytes;
            let is_ready = !has_room || self.releases.len() >= self.config.batch_changes;
            let news = tokio::select! {
                biased;
                Some(decided) = self.in_flight.next() => Either::Left(decided?),
                change = queue.recv(), if has_room => Either::Right(change.ok_or(Deposed)?),
            };
            let waited_us = self.lap_us();
            self.figures.lock().window_full_us += if is_ready { waited_us } else { 0 };
            match news {
                Either::Left(decided) => self.settle(decided),
                Either::Right(change) => self.apply(change).await?,
            }
            // All of them, since every read of the sequencer's looks through each batch that is not settled.
            while let Some(Some(decided)) = self.in_flight.next().now_or_never() {
                self.settle(decided?);
            }
            let waiting = self.releases.len() + queue.len();
            let policy = BatchPolicy::plan(&self.config, waiting, self.in_flight.len(), self.in_flight_bytes);
            // Taking only what is queued already keeps a steady stream of changes from holding the batch open.
            for _ in 0..queue.len() {
                if self.sequencer.open_bytes() >= self.config.batch_bytes || self.is_due(policy) {
                    break;
                }
                let Ok(change) = queue.try_recv() else { break };
                self.apply(change).await?;
            }
            if policy.is_eager || self.is_due(policy) {
                self.seal();
            }
            self.count_lap(|figures| &mut figures.sequencing_us);
        }
    }

    /// Counts the time since the last lap towards one of the figures.
    fn count_lap(&mut self, figure: fn(&mut Batching) -> &mut u64) {
        let lap_us = self.lap_us();
        *figure(&mut self.figures.lock()) += lap_us;
    }

    fn lap_us(&mut self) -> u64 {
        let now = self.host.now();
        (now - mem::replace(&mut self.counted_until, now)).as_micros() as u64
    }

    fn is_due(&self, policy: BatchPolicy) -> bool {
        policy.is_due(self.releases.len(), self.sequencer.open_bytes())
    }

    fn draft(&mut self) -> &mut Draft {
        self.sequencer.draft(self.host.wall_clock().as_nanos() as i64)
    }

    async fn apply(&mut self, change: QueuedChange) -> Result<(), Deposed> {
        if change.alone {
            self.count_lap(|figures| &mut figures.sequencing_us);
            self.settle_down_to(self.config.replica.unapplied_bytes_max).await?;
            self.seal();
            self.settle_down_to(0).await?;
            self.count_lap(|figures| &mut figures.alone_us);
        }
        // No batch of ours can be appended any more.
        if self.leadership.is_deposed() {
            return Err(Deposed);
        }
        self.backlog.fetch_sub(1, Ordering::Relaxed);
        let release = (change.apply)(self.draft());
        self.releases.push(release);
        Ok(())
    }

    fn seal(&mut self) {
        if self.releases.is_empty() {
            return;
        }
        let (releases, leadership) = (mem::take(&mut self.releases), self.leadership.clone());
        let bytes = self.sequencer.open_bytes().max(1);
        let changed = self.draft().take_changed_named_pins();
        let outlived = changed.into_iter().filter_map(|name| self.repin(name)).collect();
        let Some((position, batch)) = self.sequencer.seal() else {
            let appended = self.appended;
            return self.host.detach(async move {
                if leadership.decided(appended).await.is_ok() && leadership.confirm().await.is_ok() {
                    releases.into_iter().for_each(|release| release());
                }
            });
        };
        let changes = releases.len() as u64;
        self.held.hold(position, releases);
        self.appended = leadership.append(batch);
        assert!(self.appended == position || leadership.is_deposed(), "batch {position} went to {}", self.appended);
        let (mut figures, left_at) = (self.figures.lock(), self.host.now());
        figures.batches += 1;
        figures.changes += changes;
        figures.bytes += bytes as u64;
        self.in_flight_bytes += bytes;
        self.in_flight.push_back(Box::pin(async move {
            leadership.decided(position).await.map(|()| Decided { position, bytes, left_at, _outlived: outlived })
        }));
    }

    /// Waits until at most so many bytes are in flight. Every batch counts for some.
    async fn settle_down_to(&mut self, bytes: usize) -> Result<(), Deposed> {
        while self.in_flight_bytes > bytes {
            let decided = self.in_flight.next().await.expect("those bytes are in a batch")?;
            self.settle(decided);
        }
        Ok(())
    }

    fn settle(&mut self, decided: Decided) {
        self.in_flight_bytes -= decided.bytes;
        self.file_pins.note_changes(decided.position, self.sequencer.changed_inodes(decided.position));
        self.sequencer.decided(decided.position);
        self.figures.lock().in_flight_us += (self.host.now() - decided.left_at).as_micros() as u64;
    }

    /// Pins what the open batch leaves under a snapshot's name, and returns the pin that this replaces. A new snapshot
    /// is still pinned by the transaction that names it, whose result has not been released.
    fn repin(&mut self, name: String) -> Option<Pin> {
        let (pins, view) = (self.pins.clone(), self.draft().view());
        match view.named_pin(&name).map(|named| share(&pins, view, &named)) {
            Some(pin) => self.named_pins.insert(name, pin),
            None => self.named_pins.remove(&name),
        }
    }
}

fn share(pins: &Pins, view: ReadView<'_>, named: &pactfs_types::op::NamedSnapshot) -> Pin {
    let pin = match view.kept_files(&named.name) {
        Some(files) => pins.narrow(named.position, &files),
        None => pins.share(named.position),
    };
    pin.expect("a named snapshot is pinned")
}
