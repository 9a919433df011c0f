//! What keeps the scheduler's failure detector from mistaking a busy worker for a dead one.
//!
//! Every report on the worker's stream is a heartbeat. But that stream is served by the threads that run attempts. So a thread of
//! its own watches them, and sends heartbeats for as long as they send nothing. It shares no lock with them but the disk probe's,
//! and so waits neither behind tasks' traffic nor for a disk or the filesystem.
//!
//! That thread keeps a *lifeline* to each scheduler: a connection that closes only when this process ends. It carries a long poll,
//! which a standby answers as soon as it has become the active scheduler.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use pactfs_host::{Host, Network, Task};
use pactfs_job_api::job::Term;
use pactfs_job_api::protocol::{LIFELINE_HOLD_TIME, Request, Response, SchedulerTimeouts, Scheduling};
use pactfs_net::Channel;
use pactfs_types::{NodeName, Role};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::config::WorkerConfig;

/// How often a standby, or a scheduler that is down, is tried.
const RETRY_GAP: Duration = Duration::from_secs(1);
const PROBE_GAP: Duration = Duration::from_secs(1);
/// The stream is looked at this often in each gap between heartbeats. It is late once one look more has found nothing sent.
const LOOKS_PER_GAP: u32 = 4;

/// A host that runs no work, and a network whose sockets it serves. That network must keep its connections through
/// a cut, since the scheduler takes their closing for our death.
pub struct HeartbeatSide {
    pub host: Host,
    pub network: Arc<dyn Network>,
}

/// What the dispatcher and the heartbeats' thread tell each other.
pub(crate) struct Pulse {
    /// Drawn at random when the worker starts.
    pub process: u64,
    reports_sent: AtomicU64,
    gap_ms: AtomicU32,
    /// When the write that the disk has yet to take was begun.
    probing: Mutex<Option<Instant>>,
    /// For each scheduler in the roster, the last term in which it is known to have been active.
    terms: Vec<AtomicU64>,
    term_began: Notify,
}

impl Pulse {
    pub fn new(host: &Host, config: &WorkerConfig) -> Self {
        Self {
            process: host.random(),
            reports_sent: AtomicU64::new(0),
            gap_ms: AtomicU32::new(SchedulerTimeouts::default().heartbeat_gap().as_millis() as u32),
            probing: Mutex::default(),
            terms: config.roster.schedulers.iter().map(|_| AtomicU64::new(0)).collect(),
            term_began: Notify::new(),
        }
    }

    /// The stream has sent a report, and will send another within `gap`.
    pub fn note_report(&self, gap: Duration) {
        self.gap_ms.store(gap.as_millis() as u32, Relaxed);
        self.reports_sent.fetch_add(1, Relaxed);
    }

    /// How long the scratch disk has so far kept a small write waiting.
    pub fn disk_wait(&self) -> Duration {
        self.probing.lock().map(|since| since.elapsed()).unwrap_or_default()
    }

    /// Waits until a scheduler has become active in a term later than this, and returns its place in the roster.
    pub async fn successor_of(&self, term: Term) -> usize {
        loop {
            let term_began = self.term_began.notified();
            // Each is heard once. It may be of a term that a restored filesystem has lost.
            let later = self.terms.iter().map(|it| Term(it.swap(0, Relaxed))).enumerate().filter(|(_, it)| *it > term);
            if let Some((scheduler, _)) = later.max_by_key(|&(_, term)| term) {
                return scheduler;
            }
            term_began.await;
        }
    }
}

struct Lifeline {
    host: Host,
    channel: Channel<Scheduling>,
    pulse: Arc<Pulse>,
    worker: NodeName,
    /// A call that times out hangs up, which the scheduler would take for our death.
    patience: Duration,
}

impl HeartbeatSide {
    pub(crate) fn start(&self, config: &WorkerConfig, pulse: &Arc<Pulse>, scratch: Option<&Path>) -> Vec<Task> {
        let keep = |(scheduler, addr): (usize, &str)| {
            let channel = Channel::new(&self.host, &self.network, addr, Role::Scheduler);
            let (host, pulse) = (self.host.clone(), pulse.clone());
            let lifeline = Lifeline { host, channel, pulse, worker: config.name, patience: config.grace };
            self.host
                .spawn(async move { futures::future::join(lifeline.poll(scheduler), lifeline.beat()).map(drop).await })
        };
        let probe = scratch.map(|folder| probe_disk(self.host.clone(), folder.join("probe"), pulse.clone()));
        let probe = probe.map(|probe| self.host.spawn(probe));
        config.roster.schedulers.iter().map(|at| &at.addr[..]).enumerate().map(keep).chain(probe).collect()
    }
}

impl Lifeline {
    async fn poll(&self, scheduler: usize) {
        let mut after = Term::default();
        loop {
            let request = Request::AwaitTerm { worker: self.worker, process: self.pulse.process, after };
            match self.channel.call(&request, LIFELINE_HOLD_TIME + self.patience).await {
                Ok(Ok(Response::Term(term))) if term > after => {
                    after = term;
                    self.pulse.terms[scheduler].store(term.0, Relaxed);
                    self.pulse.term_began.notify_one();
                }
                Ok(Ok(_)) => {}
                _ => self.host.sleep(RETRY_GAP).await,
            }
        }
    }

    async fn beat(&self) {
        let (mut reports_seen, mut quiet_looks) = (0, 0);
        loop {
            self.host.sleep(Duration::from_millis(self.pulse.gap_ms.load(Relaxed).into()) / LOOKS_PER_GAP).await;
            let reports_sent = self.pulse.reports_sent.load(Relaxed);
            quiet_looks =
                if std::mem::replace(&mut reports_seen, reports_sent) == reports_sent { quiet_looks + 1 } else { 0 };
            if quiet_looks > LOOKS_PER_GAP {
                let (worker, process, disk_wait) = (self.worker, self.pulse.process, self.pulse.disk_wait());
                let request = Request::Heartbeat { worker, process, disk_wait };
                if !matches!(self.channel.call(&request, self.patience).await, Ok(Ok(_))) {
                    self.host.sleep(RETRY_GAP).await;
                }
                quiet_looks = LOOKS_PER_GAP / 2;
            }
        }
    }
}

/// It does not sync, which would wait behind all that tasks have written. A disk that refuses the write does not hang, and
/// attempts will find that out for themselves.
async fn probe_disk(host: Host, file: PathBuf, pulse: Arc<Pulse>) {
    loop {
        let file = file.clone();
        *pulse.probing.lock() = Some(Instant::now());
        _ = host.blocking(move || std::fs::write(file, b"\n")).await;
        *pulse.probing.lock() = None;
        host.sleep(PROBE_GAP).await;
    }
}
