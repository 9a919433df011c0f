//! The model: a scheduler's board, its log, and workers that obey the protocol.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_job_api::job::Term;
use pactfs_job_api::protocol::{Enrol, EnrolId, Enrolment, Order, SchedulerTimeouts};
use pactfs_job_api::queues::DEFAULT_QUEUE;
pub use pactfs_job_api::scripts::ScriptState::*;
pub use pactfs_job_api::scripts::*;
use pactfs_job_api::{Counted, Resources};
use pactfs_types::{Formats, Identity, NodeName, Result, Role};

use crate::board::Board;
use crate::clock::{Now, TICK};
use crate::scripts::events::{BodyPlace, ScriptBatch, ScriptEvent};
use crate::scripts::requests::{Admission, CheckedSpec};
use crate::scripts::selection::Selection;
use crate::scripts::table::{ScriptTable, TableCheckpoint};

pub struct Site {
    pub board: Board,
    pub now: Now,
    pub workers: Vec<ModelWorker>,
    /// Every run that a worker has begun.
    pub begun: BTreeSet<ScriptRunId>,
    pub archived: Vec<ScriptStatus>,
    /// It is in the log, and the board has yet to hear so.
    pub unheard: Option<ScriptBatch>,
    pub log: Vec<bytes::Bytes>,
    checkpoint: bytes::Bytes,
    serial: u64,
}

pub struct ModelWorker {
    pub name: NodeName,
    pub held: BTreeMap<ScriptRunId, Option<ScriptEnding>>,
    pub stopped: BTreeSet<ScriptRunId>,
    pub enrolment: Option<Enrolment>,
    /// The time limits that it has been told are changed.
    pub limits: BTreeMap<u64, Option<std::time::Duration>>,
    pub attached: Vec<u64>,
    pub counted: Counted,
    cores: u32,
    process: u64,
    received: u64,
}

/// No format has been put in force in these tests.
fn encode(record: &impl serde::Serialize) -> bytes::Bytes {
    Formats::KNOWN.newest.encode(record)
}

fn decode<T: serde::de::DeserializeOwned>(record: &[u8]) -> Option<T> {
    Formats::KNOWN.newest.decode(record).ok()
}

pub fn spec() -> ScriptSpec {
    ScriptSpec { queue: DEFAULT_QUEUE.into(), ..ScriptSpec::default() }
}

pub fn array(count: u32, running_max: Option<u32>) -> ScriptSpec {
    ScriptSpec { array: Some(ArraySpec { indexes: (0..count).collect(), running_max }), ..spec() }
}

pub fn after(any: bool, list: &[(Condition, &str)]) -> ScriptSpec {
    let list = list.iter().map(|&(condition, on)| Dependency { condition, on: on.parse().unwrap() }).collect();
    ScriptSpec { dependencies: Dependencies { list, any, singleton: false }, ..spec() }
}

pub fn exit(code: u8) -> ScriptEnding {
    ScriptEnding { exit: ScriptExit { code, signal: 0 }, ..ScriptEnding::default() }
}

pub fn ending(verdict: ScriptVerdict) -> ScriptEnding {
    ScriptEnding { verdict, ..ScriptEnding::default() }
}

impl Site {
    pub fn new(cores: &[u32]) -> Self {
        let worker = |(nth, &cores)| {
            let (held, stopped, enrolment, limits, attached, counted, process, received) = Default::default();
            ModelWorker {
                name: format!("w{nth}").parse().unwrap(),
                limits,
                attached,
                counted,
                held,
                stopped,
                enrolment,
                cores,
                process,
                received,
            }
        };
        let (now, begun, archived, unheard, log, serial) = Default::default();
        let (board, checkpoint) =
            (Board::new(Term(0), now, SchedulerTimeouts::default()), encode(&TableCheckpoint::default()));
        let workers = cores.iter().enumerate().map(worker).collect();
        let mut site = Self { board, now, workers, begun, archived, unheard, log, checkpoint, serial };
        site.load();
        (0..cores.len()).for_each(|nth| site.enrol(nth));
        site.pass(1);
        site
    }

    pub fn step<T>(&mut self, change: impl FnOnce(&mut Board) -> T) -> T {
        self.board.step(self.now, change).0
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// The successor has yet to [`load`](Self::load).
    pub fn fail_over(&mut self) {
        self.board = Board::new(Term(self.next_serial()), self.now, SchedulerTimeouts::default());
        self.unheard = None;
    }

    pub fn replayed(&self) -> ScriptTable {
        let mut table = ScriptTable::restore(decode(&self.checkpoint).unwrap());
        self.log.iter().for_each(|batch| _ = table.apply(&decode(batch).unwrap()));
        table
    }

    pub fn load(&mut self) {
        let table = self.replayed();
        self.step(|board| board.load_scripts(table, SchedulerTimeouts::default().worker_grace));
    }

    pub fn make_checkpoint(&mut self) {
        self.hear();
        let (checkpoint, archived) = self.board.scripts.table.checkpoint(self.now.wall_ms);
        (self.checkpoint, self.log) = (encode(&checkpoint), Vec::new());
        self.step(|board| archived.iter().for_each(|script| board.forget_script(script.id)));
        self.archived.extend(archived);
    }

    /// Commits a batch, with the event of a request if there is one.
    fn commit_with(&mut self, request: impl FnOnce(&mut Admission, u64) -> Result<Option<ScriptEvent>>) -> Result<u64> {
        self.hear();
        let nonce = self.next_serial();
        let mut events =
            Vec::from_iter(self.step(|board| board.draft_script_events(|| !nonce)).into_iter().map(|it| it.event));
        let mut admission = Admission::new(&self.board.scripts.table);
        admission.format = pactfs_types::Formats::KNOWN.newest;
        let admitted = request(&mut admission, nonce).map(|event| events.extend(event));
        self.unheard = Some(ScriptBatch { at_ms: self.now.wall_ms, events }).filter(|batch| !batch.events.is_empty());
        self.log.extend(self.unheard.as_ref().map(encode));
        admitted.map(|()| nonce)
    }

    pub fn commit(&mut self) {
        self.commit_with(|_, _| Ok(None)).unwrap();
    }

    pub fn hear(&mut self) {
        self.unheard.take().inspect(|batch| self.step(|board| board.apply_script_batch(batch)));
    }

    pub fn begin_submission(&mut self, user: &str, spec: ScriptSpec) -> Result<u64> {
        let (key, spec, at_ms) = (Identity::new(Role::User, user), CheckedSpec::new(spec, 0)?, self.now.wall_ms);
        self.commit_with(|admission, nonce| admission.submit(&key, spec, BodyPlace::default(), nonce, at_ms).map(Some))
    }

    pub fn begin_action(&mut self, user: &str, script: &str, action: ScriptAction) -> Result<u64> {
        let filter = ScriptFilter { ids: vec![script.parse()?], ..ScriptFilter::default() };
        let (key, which) = (Identity::new(Role::User, user), Selection::new(filter, user, self.now.wall_ms));
        self.commit_with(|admission, nonce| admission.act(&key, &which, action, nonce).map(Some))
    }

    pub fn submit(&mut self, spec: ScriptSpec) -> u64 {
        let nonce = self.begin_submission("ada", spec).unwrap();
        self.settle();
        self.board.scripts.table.answer(nonce).unwrap()
    }

    pub fn act(&mut self, script: &str, action: ScriptAction) {
        self.begin_action("ada", script, action).unwrap();
        self.settle();
    }

    pub fn deliver(&mut self) {
        for delivery in std::mem::take(&mut self.board.scripts.deliveries) {
            self.step(|board| board.deliver_script(delivery, Ok(ScriptBody::default())));
        }
    }

    fn updates(&self, nth: usize) -> Vec<ScriptUpdate> {
        self.workers[nth].held.iter().map(|(&run, ending)| ScriptUpdate { run, ending: ending.clone() }).collect()
    }

    pub fn enrol(&mut self, nth: usize) {
        let ModelWorker { name, cores, process, .. } = self.workers[nth];
        let (term_seen, held, held_runs, lines) = Default::default();
        let enrol = Enrol {
            replaces: None,
            worker: name,
            enrol_id: EnrolId { process, number: self.next_serial() },
            host: name.to_string(),
            addr: name.to_string().into(),
            capacity: Resources { cores, memory_bytes: 0 },
            scripts: Some(self.updates(nth)),
            term_seen,
            held,
            held_runs,
            lines,
            counted: self.workers[nth].counted.clone(),
        };
        (self.workers[nth].enrolment, self.workers[nth].received) = (Some(self.step(|board| board.enrol(enrol))), 0);
    }

    /// A hot restart keeps its runs.
    pub fn restart(&mut self, nth: usize, is_hot: bool) {
        self.workers[nth].held.retain(|_, _| is_hot);
        self.workers[nth].process += 1;
        self.enrol(nth);
    }

    pub fn poll(&mut self, nth: usize) {
        let ModelWorker { enrolment, mut received, .. } = self.workers[nth];
        let orders = self.step(|board| crate::tests::exchange(board, enrolment?, &mut received));
        let worker = &mut self.workers[nth];
        worker.enrolment = enrolment.filter(|_| orders.is_some());
        worker.received = received;
        for order in orders.into_iter().flatten() {
            match order {
                Order::Script(ScriptOrder::Run(run)) => {
                    assert!(self.begun.insert(run.id()), "run {} has started twice", run.id());
                    worker.held.insert(run.id(), None);
                }
                Order::Script(ScriptOrder::Stop(run)) => _ = worker.stopped.insert(run),
                Order::Script(ScriptOrder::Release(run)) => _ = worker.held.remove(&run),
                Order::Script(ScriptOrder::Limit(run, limit)) => _ = worker.limits.insert(run.script.0, limit),
                Order::Script(ScriptOrder::Attach(_, terminal)) => worker.attached.push(terminal),
                other => panic!("{other:?}"),
            }
        }
    }

    pub fn report(&mut self, nth: usize) {
        let (enrolment, mut updates) = (self.workers[nth].enrolment, self.updates(nth));
        updates.retain(|update| update.ending.is_some());
        self.step(|board| {
            let name = board.hear_from(enrolment?)?.name();
            board.note_script_updates(name, updates);
            Some(())
        });
    }

    pub fn settle(&mut self) {
        for _ in 0..3 {
            self.commit();
            self.hear();
            self.deliver();
            (0..self.workers.len()).for_each(|nth| self.poll(nth));
        }
    }

    pub fn tick(&mut self) {
        self.now = Now { instant: self.now.instant + TICK, wall_ms: self.now.wall_ms + TICK.as_millis() as u64 };
        self.step(|board| board.tick(true));
    }

    pub fn pass(&mut self, seconds: u128) {
        for _ in 0..seconds * 1000 / TICK.as_millis() {
            self.tick();
            self.settle();
        }
    }

    #[track_caller]
    pub fn end(&mut self, id: u64, ending: ScriptEnding) {
        let run = self.board.scripts.table.run_id(ScriptId(id));
        let nth = self.workers.iter().position(|worker| worker.held.contains_key(&run)).expect("it runs");
        self.workers[nth].held.insert(run, Some(ending));
        self.report(nth);
        self.settle();
    }

    /// The scripts that have processes on any worker.
    pub fn running(&self) -> Vec<u64> {
        let runs = self.workers.iter().flat_map(|worker| &worker.held).filter(|(_, ending)| ending.is_none());
        let mut ids = Vec::from_iter(runs.map(|(run, _)| run.script.0));
        ids.sort_unstable();
        ids
    }

    pub fn status(&self, id: u64) -> ScriptStatus {
        self.board.script_status(ScriptId(id))
    }

    pub fn states<const N: usize>(&self, ids: [u64; N]) -> [ScriptState; N] {
        ids.map(|id| self.status(id).state)
    }
}
