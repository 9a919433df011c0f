//! One namenode or arbiter, with what the driver would give it: a disk and a store.

use std::collections::VecDeque;

use bytes::Bytes;
use pactfs_commit::{
    ArbiterMachine, Effect, Epoch, Event, LogEntry, LogWrite, Mark, Message, NamenodeMachine, Process, Recovered,
    Standing, Tail,
};
use pactfs_types::{Position, Reign};

pub enum Machine {
    Down,
    Namenode(Box<NamenodeMachine>),
    Arbiter(Box<ArbiterMachine>),
}

#[derive(Clone, Default)]
pub struct Disk {
    pub promise: Epoch,
    pub log_epoch: Epoch,
    pub log: Vec<LogEntry>,
    pub decided: usize,
}

impl Disk {
    pub fn mark(&self, length: usize) -> Option<Mark> {
        let born = if length == 0 { Epoch::default() } else { self.log.get(length - 1)?.born };
        let origin = if length == 0 { born } else { self.log[0].born };
        Some(Mark { position: Position(length as u64), born, origin })
    }

    pub fn holds(&self, mark: Mark) -> bool {
        self.mark(mark.position.0 as usize) == Some(mark)
    }

    pub fn tail(&self, after: usize, through: usize) -> Tail {
        Tail { after: self.mark(after).unwrap(), entries: self.log[after..through.max(after)].to_vec() }
    }

    pub fn stored(&self) -> Recovered {
        let undecided = self.tail(self.decided, self.log.len());
        Recovered { promise: self.promise, log_epoch: self.log_epoch, undecided, ..Recovered::default() }
    }

    pub fn write(&mut self, write: LogWrite) {
        match write {
            LogWrite::Promise(promise) => self.promise = promise,
            LogWrite::Splice(splice) => {
                assert!(self.holds(splice.tail.after));
                self.log.truncate(splice.tail.after.position.0 as usize);
                self.log.extend(splice.tail.entries);
                (self.log_epoch, self.decided) = (splice.log_epoch, splice.decided.0 as usize);
            }
        }
    }
}

/// An answer to a namenode that is catching up, on its way.
pub enum Fetched {
    Batches(Tail),
    Checkpoint(Tail),
}

pub struct Node {
    pub process: Process,
    pub machine: Machine,
    pub disk: Disk,
    pub writes: VecDeque<LogWrite>,
    pub store: Vec<Bytes>,
    pub fetched: Option<(Standing, Fetched)>,
    /// Its reign, and the last position that it has appended.
    pub reign: Option<(Reign, u64)>,
    /// The epochs of the SEALs that this process has replied to.
    pub sealed_for: Vec<Epoch>,
    pub is_paused: bool,
    /// Its disk finishes writes only once in so many ticks.
    pub ticks_per_sync: u64,
    pub is_full: bool,
    /// If set, it catches up by the log alone, at so many batches once in so many ticks.
    pub learns: Option<(usize, u64)>,
}

impl Node {
    pub fn new(process: Process) -> Self {
        let (disk, writes, store, fetched, reign, sealed_for, is_paused, is_full) = Default::default();
        Self {
            process,
            machine: Machine::Down,
            disk,
            writes,
            store,
            fetched,
            reign,
            sealed_for,
            is_paused,
            ticks_per_sync: 1,
            is_full,
            learns: None,
        }
    }

    pub fn is_up(&self) -> bool {
        !matches!(self.machine, Machine::Down)
    }

    pub fn is_awake(&self) -> bool {
        self.is_up() && !self.is_paused
    }

    pub fn namenode(&mut self) -> &mut NamenodeMachine {
        let Machine::Namenode(namenode) = &mut self.machine else { panic!("not a running namenode") };
        namenode
    }

    pub fn step(&mut self, event: Event) {
        match &mut self.machine {
            Machine::Down => {}
            Machine::Namenode(namenode) => namenode.step(event),
            Machine::Arbiter(arbiter) => arbiter.step(event),
        }
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        match &mut self.machine {
            Machine::Down => Vec::new(),
            Machine::Namenode(namenode) => namenode.take_effects(),
            Machine::Arbiter(arbiter) => arbiter.take_effects(),
        }
    }

    /// Some mistakes take three more faults to show, so we catch them where they are made.
    pub fn check_sent(&mut self, message: &Message) {
        let is_namenode = matches!(self.machine, Machine::Namenode(_));
        match message {
            Message::Sealed { epoch, .. } => {
                assert!(!is_namenode || self.disk.promise >= *epoch, "a promise is made before it is on disk");
                self.sealed_for.push(*epoch);
            }
            Message::Yes { epoch, through } => {
                assert_eq!(self.sealed_for.last(), Some(epoch), "a vote is missing from a reply to SEAL");
                assert!(
                    self.disk.log_epoch == *epoch && self.disk.log.len() as u64 >= through.0,
                    "a vote is not on disk"
                );
            }
            Message::Accepted { epoch } => assert!(self.sealed_for.contains(epoch), "another incarnation accepts"),
            _ => {}
        }
    }

    pub fn sync(&mut self, count: usize) {
        if self.is_full && self.writes.iter().any(|write| matches!(write, LogWrite::Splice(_))) {
            self.writes.clear();
            return self.step(Event::DiskFull);
        }
        self.writes.drain(..count).for_each(|write| self.disk.write(write));
        self.step(Event::Written(count));
    }

    pub fn take_fetched(&mut self) {
        match self.fetched.take() {
            Some((asked_with, Fetched::Batches(tail))) => self.namenode().learn(&asked_with, &tail),
            Some((asked_with, Fetched::Checkpoint(all))) if self.namenode().begin_import(&asked_with) => {
                self.namenode().end_import(Some(all.last()));
                self.store = all.entries.iter().map(|entry| entry.batch.clone()).collect();
                self.disk.decided = all.entries.len();
                if !self.disk.holds(all.last()) {
                    self.disk.log = all.entries;
                }
            }
            _ => {}
        }
    }
}
