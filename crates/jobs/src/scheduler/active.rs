//! A scheduler during its term: it joins the board, which decides, to the ledger, which makes it so.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_host::{Host, Instant};
use pactfs_net::Hangup;
use pactfs_types::{Error, NodeName, Result, User, wire};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use super::board::{Board, Now, TICK};
use super::budget::{Budget, Reservation};
use super::ledger::{Ledger, Named, persist, rehearse_publication};
use super::plan::{MapTask, Planner};
use super::progress::{Chore, JobProgress, Phase};
use super::{inputs, lease};
use crate::job::{Job, JobId, Term};
use crate::protocol::Refusal;
use crate::shuffle::{Routes, Shuffle};
use crate::spec::{Lines, Mistake, Spec};
use crate::waypoint::waypoint;
use crate::{JobState, JobStatus};

/// A crash forgets about this much of a timeline, and of the failures counted against `max_attempts`.
const SAVE_GAP: Duration = Duration::from_millis(500);
/// A look at the lease that takes this long shows the filesystem stalled; tasks then get as long again to catch up.
const STALL_MIN: Duration = Duration::from_millis(200);
/// A scheduler that has not seen its lease for this long turns everybody away. The standby then challenges it, and
/// workers look for a successor of which it cannot hear.
const OUT_OF_TOUCH_MIN: Duration = Duration::from_secs(3);
const PRUNING_GAP_MIN: Duration = Duration::from_secs(1);
const PRUNING_GAP_MAX: Duration = Duration::from_secs(600);
const JOBS_PER_USER_MAX: usize = 1000;

pub(super) struct Active {
    pub name: NodeName,
    pub host: Host,
    pub ledger: Ledger,
    /// The connection of each worker's last heartbeat.
    pub lifelines: Mutex<FxHashMap<NodeName, Hangup>>,
    board: Mutex<Board>,
    /// Each has a session, which costs a commit to open, so they are kept.
    submitters: Mutex<FxHashMap<User, Client>>,
    jobs_made: AtomicU64,
    budget: Arc<Budget>,
    /// Of the jobs that have been planned.
    reservations: Mutex<FxHashMap<JobId, Reservation>>,
    contact: Mutex<Contact>,
    /// Closes when the term ends.
    term_lasts: watch::Receiver<()>,
}

/// With the filesystem.
struct Contact {
    lease_seen: Instant,
    stall_ended: Instant,
}

impl Active {
    /// Takes up the jobs that earlier schedulers left. The term lasts until the returned sender is dropped.
    pub async fn begin(
        host: &Host,
        client: &Client,
        name: NodeName,
        term: Term,
    ) -> Result<(Arc<Self>, watch::Sender<()>)> {
        let ledger = Ledger { host: host.clone(), client: client.clone(), term };
        let inherited = ledger.active_jobs().await?;
        tracing::info!(term = term.0, jobs = inherited.len(), "now the active scheduler");
        let (term_guard, term_lasts) = watch::channel(());
        let active = Arc::new(Self {
            name,
            host: host.clone(),
            ledger,
            lifelines: Mutex::default(),
            board: Mutex::new(Board::new(term, now(host))),
            submitters: Mutex::default(),
            jobs_made: AtomicU64::new(0),
            budget: Arc::default(),
            reservations: Mutex::default(),
            contact: Mutex::new(Contact { lease_seen: host.now(), stall_ended: host.now() }),
            term_lasts,
        });
        inherited.into_iter().for_each(|job| active.admit(job));
        Ok((active, term_guard))
    }

    /// Returns once another scheduler has the lease.
    pub async fn serve_term(self: &Arc<Self>, history: Duration) {
        tokio::select! {
            () = self.hold_lease() => {}
            () = self.tick() => {}
            () = self.save_timelines() => {}
            () = self.prune_history(history) => {}
        }
    }

    /// Gives nothing if the term ends first.
    pub async fn within_term<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut term_lasts = self.term_lasts.clone();
        tokio::select! {
            biased;
            _ = term_lasts.changed() => None,
            result = work => Some(result),
        }
    }

    pub fn spawn<F: Future<Output = ()> + Send + 'static>(self: &Arc<Self>, work: impl FnOnce(Arc<Self>) -> F) {
        let (active, work) = (self.clone(), work(self.clone()));
        self.host.detach(async move { _ = active.within_term(work).await });
    }

    pub fn read<T>(&self, look: impl FnOnce(&Board) -> T) -> T {
        look(&self.board.lock())
    }

    pub fn step<T>(self: &Arc<Self>, change: impl FnOnce(&mut Board) -> T) -> T {
        let mut board = self.board.lock();
        let (result, chores) = board.step(now(&self.host), change);
        let chores: Vec<_> =
            chores.into_iter().filter_map(|(id, c)| Some((board.jobs.get(&id)?.job.clone(), c))).collect();
        drop(board);
        for (job, chore) in chores {
            self.spawn(|active| active.do_chore(job, chore));
        }
        result
    }

    pub fn is_in_touch(&self) -> bool {
        self.host.now() - self.contact.lock().lease_seen < OUT_OF_TOUCH_MIN
    }

    async fn hold_lease(&self) {
        loop {
            waypoint("checking-lease").await;
            let asked = self.host.now();
            match lease::check(&self.ledger.client, self.ledger.term).await {
                Ok(true) => {
                    let (mut contact, now) = (self.contact.lock(), self.host.now());
                    if now - contact.lease_seen >= OUT_OF_TOUCH_MIN {
                        tracing::warn!(after = ?(now - contact.lease_seen), "in touch with the filesystem again");
                    }
                    contact.lease_seen = now;
                    if now - asked > STALL_MIN {
                        contact.stall_ended = now;
                    }
                }
                Ok(false) => return,
                Err(error) => tracing::warn!(%error, "cannot read the lease"),
            }
            self.host.sleep(lease::CHECK_GAP).await;
        }
    }

    async fn tick(self: &Arc<Self>) {
        loop {
            self.host.sleep(TICK).await;
            let flowing = {
                let (contact, now) = (self.contact.lock(), self.host.now());
                now - contact.lease_seen < lease::CHECK_GAP + STALL_MIN && now - contact.stall_ended > STALL_MIN
            };
            // Workers that are turned away are not lost; after an outage they enrol again with all their attempts.
            if self.is_in_touch() {
                self.step(|board| board.tick(flowing));
            }
        }
    }

    async fn save_timelines(self: &Arc<Self>) {
        loop {
            self.host.sleep(SAVE_GAP).await;
            waypoint("saving-timelines").await;
            let unsaved = self.read(|board| {
                // While a job is planned, its saved timeline is being read and added up.
                let due = |job: &&JobProgress| {
                    !job.unsaved.is_empty() && !matches!(job.phase, Phase::Planning | Phase::Ending)
                };
                Vec::from_iter(board.jobs.values().filter(due).map(|job| (job.job.clone(), job.unsaved.clone())))
            });
            let saves = unsaved.iter().map(|(job, unsaved)| async move {
                if self.ledger.save(job, unsaved).await.is_ok() {
                    self.step(|board| {
                        // If it has fallen back meanwhile, it has another list.
                        let same = board.jobs.get_mut(&job.id).filter(|now| Arc::ptr_eq(&now.job, job));
                        same.map(|job| drop(job.unsaved.drain(..unsaved.len())))
                    });
                }
            });
            join_all(saves).await;
        }
    }

    async fn prune_history(&self, history: Duration) {
        loop {
            // Read on both sides of the gap, so that a clock which leaps ahead cannot take a job that has just ended.
            let before = self.host.wall_clock();
            self.host.sleep(history.clamp(PRUNING_GAP_MIN, PRUNING_GAP_MAX)).await;
            let horizon = before.min(self.host.wall_clock()).saturating_sub(history);
            if let Err(error) = self.ledger.forget_ended_before(horizon.as_millis() as u64).await {
                tracing::warn!(%error, "cannot prune the history of jobs");
            }
        }
    }

    fn submitter(&self, user: &User) -> Client {
        self.submitters
            .lock()
            .entry(user.clone())
            .or_insert_with(|| self.ledger.client.acting_for(user.clone()))
            .clone()
    }
}

/// A job's life.
impl Active {
    /// Makes a job, or joins the same one.
    pub async fn submit(self: &Arc<Self>, user: User, text: &str, bundle: Bytes, nonce: u64) -> Result<Named, Refusal> {
        let (spec, lines) = Spec::parse(text).map_err(Refusal::Mistake)?;
        let digest =
            blake3::Hasher::new().update(&wire::encode(&(&user.name, &spec))).update(&bundle).finalize().into();
        // The same job, if it has already published its output, fails this check and yet must be joined.
        let checked = self.check(&user, &spec, &lines).await;
        let id = JobId(self.ledger.term, self.jobs_made.fetch_add(1, Ordering::Relaxed));
        // The random part keeps users, who may name snapshots too, from taking the name first.
        let pin = format!("job-{id}-{:08x}", self.host.random() as u32);
        let shuffle = if spec.reduce.is_some() { Shuffle::Workers } else { Shuffle::Filesystem };
        let (ships_files, submitted_ms) = (!bundle.is_empty(), now(&self.host).wall_ms);
        let job = Job { id, spec, user, pin, ships_files, submitted_ms, shuffle };
        let status = JobProgress::new(Arc::new(job.clone()), false, self.host.now()).status();
        let named = Named { id, digest, nonce, status };
        let stand_in = checked.as_ref().map(drop).map_err(|_| Error::invalid("the job was refused"));
        let holder = match self.ledger.create(&job, &named, &bundle, &stand_in).await {
            Ok(holder) => holder,
            Err(error) => return Err(checked.err().unwrap_or(error.into())),
        };
        if holder.id == id {
            self.admit(job);
        } else if holder.digest != digest {
            let message = format!("a different job is already called {:?}; choose another name", job.spec.name);
            return Err(Refusal::Mistake(Mistake { line: lines.name, message }));
        }
        Ok(holder)
    }

    async fn check(&self, user: &User, spec: &Spec, lines: &Lines) -> Result<(), Refusal> {
        let running = self.read(|board| board.jobs.values().filter(|job| job.job.user.name == user.name).count());
        if running >= JOBS_PER_USER_MAX {
            return Err(Error::denied(format!("you have {running} jobs running; wait for one, or cancel one")).into());
        }
        self.check_resources(spec, lines).await?;
        let blame = |line: u32| {
            move |error: Error| match error.kind.ends_transaction() {
                true => Refusal::Failed(Error::unavailable(error.message)),
                false => Refusal::Mistake(Mistake { line, message: error.message }),
            }
        };
        let submitter = self.submitter(user);
        let (mut found, mut room) = (inputs::Found::new(), self.budget.reserve(&user.name).await);
        for (input, &line) in spec.input.iter().zip(&lines.input) {
            match inputs::expand(&submitter, input, &mut found, &mut room).await {
                // Its mistakes will show when there is room to plan it.
                Err(_) if room.was_turned_down() => break,
                expanded => expanded.map_err(blame(line))?,
            }
        }
        rehearse_publication(&submitter, spec).await.map_err(blame(lines.output))
    }

    fn admit(self: &Arc<Self>, job: Job) {
        let job = Arc::new(job);
        self.step(|board| board.admit(job.clone()));
        let inherited = job.id.0 != self.ledger.term;
        self.start_preparing(job, inherited);
    }

    fn start_preparing(self: &Arc<Self>, job: Arc<Job>, inherited: bool) {
        self.spawn(|active| async move {
            if let Err(error) = persist(&active.host, || active.prepare(&job, inherited)).await {
                _ = active.retire(&job, JobState::Failed, Some(format!("cannot plan the job: {error}"))).await;
            }
        });
    }

    async fn prepare(self: &Arc<Self>, job: &Job, inherited: bool) -> Result<()> {
        let (maps, room) = self.plan(job).await?;
        let (mut wins, mut timeline, mut after) = (Vec::new(), Vec::new(), None);
        if inherited {
            wins = self.ledger.standing_wins(&self.submitter(&job.user), job).await?;
            loop {
                let (page, next_after) = self.ledger.timeline(&job.spec.name, after).await?;
                timeline.extend(page);
                after = next_after;
                if after.is_none() {
                    break;
                }
            }
        }
        self.step(|board| {
            if board.jobs.contains_key(&job.id) {
                self.reservations.lock().insert(job.id, room);
            }
            board.change_job(job.id, |job| job.install_plan(maps, wins, timeline));
        });
        Ok(())
    }

    /// Waits for room in the budget, however long.
    async fn plan(&self, job: &Job) -> Result<(Vec<MapTask>, Reservation)> {
        let submitter = &self.submitter(&job.user);
        self.reservations.lock().remove(&job.id);
        loop {
            let mut room = self.budget.reserve(&job.user.name).await;
            let files = submitter.at(&job.pin);
            let mut planner = Planner { host: &self.host, submitter, files, spec: &job.spec, room: &mut room };
            let planned = async {
                let found = planner.find_inputs().await?;
                let mut maps = planner.cut(&found).await?;
                planner.find_hosts(&mut maps).await.map(|()| maps)
            };
            let planned = planned.await;
            room.end_planning();
            if !room.was_turned_down() {
                return planned.map(|maps| (maps, room));
            }
            room.wait_for_room().await;
        }
    }

    async fn do_chore(self: Arc<Self>, job: Arc<Job>, chore: Chore) {
        let (state, error) = match chore {
            Chore::Route(runs) => {
                let partitioning = job.spec.reduce.as_ref().expect("only then is a job routed").partitioning();
                let routes = self.host.blocking(move || Routes::new(partitioning, runs)).await;
                return self.step(|board| board.change_job(job.id, |job| job.install_routes(routes)));
            }
            Chore::FallBack(map) => match self.fall_back(&job, map).await {
                Ok(()) => return,
                Err(error) => (JobState::Failed, Some(format!("cannot make good the output of map {map}: {error}"))),
            },
            Chore::Fail(why) => (JobState::Failed, Some(why)),
            Chore::Publish => match self.ledger.publish(&self.submitter(&job.user), &job).await {
                Ok(true) => (JobState::Published, None),
                Ok(false) => return,
                Err(error) => (JobState::Failed, Some(format!("cannot publish: {error}"))),
            },
        };
        if let Err(error) = self.retire(&job, state, error).await {
            tracing::error!(job = job.spec.name, %error, "cannot retire a job");
        }
    }

    async fn fall_back(self: &Arc<Self>, job: &Job, map: u32) -> Result<()> {
        tracing::warn!(job = job.spec.name, map, "a lost run cannot be recomputed; redoing the work that rests on it");
        let Some(unsaved) = self.step(|board| board.halt(job.id).map(|job| job.unsaved.clone())) else { return Ok(()) };
        if let Some(job) = self.ledger.fall_back(job, map, &unsaved).await?.map(Arc::new)
            && self.step(|board| board.readmit(job.clone()))
        {
            self.start_preparing(job, true);
        }
        Ok(())
    }

    /// Ends a job in `state`, unless it has ended otherwise, and tells those who wait for it.
    pub async fn retire(self: &Arc<Self>, job: &Job, state: JobState, error: Option<String>) -> Result<()> {
        let halted = self.step(|board| board.halt(job.id).map(|job| (job.status(), job.unsaved.clone())));
        let Some((status, unsaved)) = halted else { return Ok(()) };
        let status = JobStatus { state, error, ended_ms: Some(now(&self.host).wall_ms), ..status };
        let announce = |board: &Board, status: JobStatus| board.jobs.get(&job.id)?.verdict.send_replace(Some(status));
        if state == JobState::Published {
            // That is durable already, and the rest is tidying up.
            self.read(|board| announce(board, status.clone()));
        }
        let verdict = self.ledger.retire(job, &status, &unsaved).await?;
        self.step(|board| {
            if let Some(verdict) = verdict {
                tracing::info!(job = job.spec.name, state = %verdict.state, "a job has ended");
                announce(board, verdict);
            }
            board.remove(job.id);
            self.reservations.lock().remove(&job.id);
        });
        Ok(())
    }
}

fn now(host: &Host) -> Now {
    Now { instant: host.now(), wall_ms: host.wall_clock().as_millis() as u64 }
}
