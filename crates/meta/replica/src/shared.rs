//! The state machine behind its lock, and the queues that its effects fill. Nothing waits while holding that lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use pactfs_commit::{Effect, Event, LogWrite, Mark, Message, NamenodeMachine};
use pactfs_host::Host;
use pactfs_store::Store;
use pactfs_types::{NodeName, Position};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Config;
use crate::brake::WriteThrottle;
use crate::findings::Findings;
use crate::following::{ConfirmedRead, Following, VersionsLock};
use crate::log::DiskLog;
use crate::peers::Peers;
use crate::rounds::{Confirmation, Rounds};
use crate::shortcut::Shortcut;
use crate::tenure::Tenure;
use crate::watchdog::Watchdog;

pub struct ReplicaState {
    pub host: Host,
    pub config: Config,
    pub peers: Arc<Peers>,
    pub log: DiskLog,
    pub store: Store,
    /// The batches that a view must hold before what was [set aside](crate::aside) may go.
    pub set_aside: Vec<Mark>,
    core: Mutex<Core>,
    /// The version of the list of namenodes that is on our disk.
    pub stored_list_version: AtomicU64,
    pub shortcut: Shortcut,
    pub wake_writer: Notify,
    pub wake_applier: Notify,
    pub wake_flusher: Notify,
    /// Wakes [`ReplicaState::until`]: batches have been applied, the store has been flushed, or a reign has begun.
    pub progress: Notify,
    /// Held while the store is replaced or frozen, so that a checkpoint is always paired with its own log's mark.
    pub store_lock: tokio::sync::Mutex<()>,
    /// Held through a flush, which would take any room that is being made for something else.
    pub flush_lock: tokio::sync::Mutex<()>,
    pub compare_lock: tokio::sync::Mutex<()>,
    pub versions: VersionsLock,
    pub spent: Spent,
}

/// See [`pactfs_types::figures::Replicating`].
#[derive(Default)]
pub struct Spent {
    pub logging_us: AtomicU64,
    pub applying_us: AtomicU64,
    pub braked_us: AtomicU64,
    pub flushing_us: AtomicU64,
}

pub struct Core {
    pub node: NamenodeMachine,
    pub writes: Vec<LogWrite>,
    pub decided: VecDeque<(Position, Bytes)>,
    /// The size of `decided`, plus what the applier has taken from it and not finished.
    pub unapplied_bytes: usize,
    /// Catching up has no room to go on until the store has been flushed this far.
    pub awaited_flush: Position,
    /// [`Config::flush_bytes`], or less on a tight disk.
    pub flush_bytes: u64,
    /// We have taken a checkpoint since we were last a member.
    pub has_fresh_store: bool,
    pub brake: WriteThrottle,
    pub findings: Findings,
    watchdog: Watchdog,
    applied: Position,
    tenure: Option<Arc<Tenure>>,
    is_tenure_claimed: bool,
    /// The store as this reign reads it, once that has been asked for.
    pub reigns_store: Option<Store>,
    rounds: Rounds,
    following: Option<Arc<Following>>,
    member_rounds: Rounds,
    /// Batches that are kept from the log while replicas are being compared.
    pub held_back: Option<Vec<Bytes>>,
}

impl ReplicaState {
    pub fn new(
        host: Host,
        config: Config,
        peers: Arc<Peers>,
        node: NamenodeMachine,
        log: DiskLog,
        store: Store,
    ) -> Self {
        let core = Mutex::new(Core {
            node,
            writes: Vec::new(),
            decided: VecDeque::new(),
            unapplied_bytes: 0,
            awaited_flush: Position(0),
            flush_bytes: config.flush_bytes,
            has_fresh_store: false,
            brake: WriteThrottle::default(),
            findings: Findings::default(),
            watchdog: Watchdog::default(),
            applied: store.applied(),
            tenure: None,
            is_tenure_claimed: false,
            reigns_store: None,
            rounds: Rounds::default(),
            following: None,
            member_rounds: Rounds::default(),
            held_back: None,
        });
        let (wake_writer, wake_applier, wake_flusher, progress, store_lock, compare_lock, spent) = Default::default();
        Self {
            host,
            config,
            peers,
            log,
            store,
            set_aside: Vec::new(),
            core,
            stored_list_version: AtomicU64::new(0),
            shortcut: Shortcut::default(),
            wake_writer,
            wake_applier,
            wake_flusher,
            progress,
            store_lock,
            flush_lock: Default::default(),
            compare_lock,
            versions: VersionsLock::default(),
            spent,
        }
    }

    /// Runs `action` on the core, and then carries out whatever the state machine has asked for.
    pub fn with<T>(&self, action: impl FnOnce(&mut Core) -> T) -> T {
        self.with_sending(action, |to, message| self.peers.send(to, message))
    }

    /// The same on a thread that serves clients, from which a question can reach the arbiter by the shortcut.
    pub fn with_client<T>(&self, action: impl FnOnce(&mut Core) -> T) -> T {
        self.with_sending(action, |to, question| {
            if !(self.peers.is_arbiter(to) && self.shortcut.ask(self.peers.me, to, &question)) {
                self.peers.send(to, question);
            }
        })
    }

    fn with_sending<T>(&self, action: impl FnOnce(&mut Core) -> T, mut send: impl FnMut(NodeName, Message)) -> T {
        let mut core = self.core.lock();
        // Here, so that the machine takes no step under an earlier list than one that we have said we hold.
        if core.node.names().version != self.peers.namenodes.version() {
            core.node.set_names(self.peers.names());
        }
        let result = action(&mut core);
        let mut confirmed = Vec::new();
        for effect in core.node.take_effects() {
            match effect {
                Effect::Send { to, message } => send(to, message),
                Effect::Write(write) => {
                    core.writes.push(write);
                    self.wake_writer.notify_one();
                }
                Effect::Apply { position, batch } => {
                    core.unapplied_bytes += batch.len();
                    core.decided.push_back((position, batch));
                    self.wake_applier.notify_one();
                }
                Effect::Lead { reign, position, follows_a_break } => {
                    core.tenure = Some(Arc::new(Tenure::new(reign, position, follows_a_break, core.applied)));
                    core.is_tenure_claimed = false;
                    self.progress.notify_waiters();
                }
                Effect::Deposed => core.end_tenure(),
                Effect::Confirmed { round } => confirmed.extend(core.rounds.take_through(round)),
                Effect::ConfirmedAsMember { round } => confirmed.extend(core.member_rounds.take_through(round)),
            }
        }
        core.update_following(&self.versions);
        // Hundreds of readers may be waiting, and each will soon want the lock again.
        drop(core);
        confirmed.iter().for_each(|verdict| _ = verdict.set(Ok(())));
        result
    }

    pub fn step(&self, event: Event) {
        self.with(|core| {
            let is_tick = matches!(event, Event::Tick { .. });
            if is_tick && let Some(operation) = core.watchdog.tick(&self.store, &self.config) {
                core.node.note_hung_store(operation);
            }
            core.node.step(event);
            if let Some(tenure) = core.tenure.as_ref().filter(|_| is_tick) {
                tenure.set_writable(core.node.serving().is_some());
            }
        });
    }

    /// See [`Host::blocking`].
    pub fn blocking<T, F>(self: &Arc<Self>, work: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self) -> T + Send + 'static,
    {
        let shared = self.clone();
        self.host.blocking(move || work(&shared))
    }

    /// Adds the time that `work` takes to one of [`ReplicaState::spent`].
    pub async fn timed<T>(&self, total_us: &AtomicU64, work: impl Future<Output = T>) -> T {
        let began = self.host.now();
        let result = work.await;
        total_us.fetch_add((self.host.now() - began).as_micros() as u64, Ordering::Relaxed);
        result
    }

    /// Waits until `check`, which is tried again after each step of [`ReplicaState::progress`], has an answer.
    pub async fn until<T>(&self, mut check: impl FnMut(&mut Core) -> Option<T>) -> T {
        loop {
            let progress = self.progress.notified();
            match self.with(&mut check) {
                Some(answer) => return answer,
                None => progress.await,
            }
        }
    }
}

impl Core {
    /// Takes batches from `decided`, up to the one that reaches `bytes`.
    pub fn take_decided(&mut self, bytes: usize) -> Vec<(Position, Bytes)> {
        let mut taken_bytes = 0;
        let last = self.decided.iter().position(|(_, batch)| {
            taken_bytes += batch.len();
            taken_bytes >= bytes
        });
        self.decided.drain(..last.map_or(self.decided.len(), |last| last + 1)).collect()
    }

    pub fn applied(&self) -> Position {
        self.applied
    }

    pub fn set_applied(&mut self, applied: Position) {
        self.applied = applied;
        if let Some(tenure) = &self.tenure {
            tenure.set_applied(applied);
        }
    }

    pub fn tenure(&self) -> Option<Arc<Tenure>> {
        self.tenure.clone()
    }

    pub fn is_in(&self, tenure: &Arc<Tenure>) -> bool {
        self.tenure.as_ref().is_some_and(|ours| Arc::ptr_eq(ours, tenure))
    }

    /// Whether we have been elected since this batch, so that everyone waits for us to get past it.
    pub fn has_inherited(&self, position: Position) -> bool {
        self.tenure.as_ref().is_some_and(|tenure| position <= tenure.began_at)
    }

    pub fn claim_tenure(&mut self) -> Option<Arc<Tenure>> {
        let ready = self.tenure.clone().filter(|tenure| !self.is_tenure_claimed && self.applied >= tenure.began_at)?;
        self.is_tenure_claimed = true;
        Some(ready)
    }

    pub fn end_tenure(&mut self) {
        if let Some(tenure) = self.tenure.take() {
            tenure.end();
        }
        // Under the lock, so before a successor's batch is queued. At worst it waits for one batch to be applied, in memory.
        if let Some(store) = self.reigns_store.take() {
            store.stop_following();
        }
        self.rounds.fail_all();
        self.held_back = None;
    }

    /// A read has arrived.
    pub fn read(&mut self, tenure: &Arc<Tenure>) -> Option<Arc<Confirmation>> {
        self.is_in(tenure).then_some(())?;
        self.node.read().map(|round| self.rounds.join(round))
    }

    /// A read has arrived, and we are not the coordinator. It may go on once its confirmation says so.
    pub fn read_as_member(&mut self) -> Option<(Arc<Confirmation>, ConfirmedRead)> {
        let following = self.following.clone()?;
        let (round, includes) = self.node.read_as_member()?;
        Some((self.member_rounds.join(round), ConfirmedRead { following, includes }))
    }

    fn update_following(&mut self, versions: &VersionsLock) {
        let readable = self.node.readable_as_member();
        if let Some(ended) = self.following.take_if(|it| readable.is_none_or(|(epoch, _)| epoch != it.epoch)) {
            ended.end();
            self.member_rounds.fail_all();
        }
        if let Some((epoch, readable)) = readable {
            let following = self.following.get_or_insert_with(|| Arc::new(Following::new(epoch, versions.clone())));
            following.advance(readable.min(self.applied));
        }
    }
}
