//! Hedged fetches: when a holder is slow to answer, a reduce also asks the scheduler to have that holder save its runs,
//! and uses whichever succeeds first, the direct answer or the copy in the filesystem. That second route is the
//! *detour*.
//!
//! It needs only that both workers can reach the scheduler and the filesystem, as they must to do any work. Nobody is
//! stopped, nothing is recomputed, and the reduce keeps what it has fetched. A reduce cannot tell a broken link from a
//! dead or a slow holder, and need not: only the scheduler declares a run lost.
//!
//! A detour adds load, so the hedging delay adapts: the longer other holders have lately taken, the longer one is
//! waited for. As in the ski-rental problem, a holder also gets as long as saving its runs would take. A slow holder of a large
//! shuffle would otherwise have to send everything twice.

use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_job_api::job::Job;
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{Request, Response};
use pactfs_job_api::runs::{Holder, Saving, Starved};
use pactfs_types::Backoff;
use parking_lot::Mutex;

/// How long a holder has to answer before the detour is tried as well, while others answer quickly.
const HEAD_START: Duration = Duration::from_secs(3);
/// The same for a while after a detour was needed, since a worker that has lost one link has often lost many.
const HASTY_HEAD_START: Duration = Duration::from_millis(300);
const HASTY_TIME: Duration = Duration::from_secs(30);
const HEAD_START_MAX: Duration = Duration::from_secs(30);
/// A holder is waited for this many times as long as the slowest recent answer took.
const SLOWNESS_FACTOR: u32 = 3;
/// An answer's time counts half as much after this long.
const SLOWNESS_HALF_LIFE: Duration = Duration::from_secs(10);
const ASKING_BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), max: Duration::from_millis(500) };
const SCHEDULER_PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct Detours {
    host: Host,
    scheduler: SchedulerLink,
    hasty_until: Mutex<Instant>,
    /// The slowest recent answer: how long it took, and when it came.
    slowest: Mutex<(Duration, Instant)>,
}

impl Detours {
    pub fn new(host: &Host, scheduler: SchedulerLink) -> Self {
        let (hasty_until, slowest) = (Mutex::new(host.now()), Mutex::new((Duration::ZERO, host.now())));
        Self { host: host.clone(), scheduler, hasty_until, slowest }
    }

    pub fn note_answer(&self, took: Duration) {
        if took > self.slowness() {
            *self.slowest.lock() = (took, self.host.now());
        }
    }

    /// Gives up on `call` after `times` hedging delays.
    pub async fn patiently<T>(&self, times: u32, call: impl Future<Output = Result<T, String>>) -> Result<T, String> {
        tokio::select! {
            biased;
            answer = call => answer,
            () = self.head_start(times, HEAD_START) => Err("no answer in time".to_owned()),
        }
    }

    /// Runs `direct`, a call to `holder`, and starts the detour too if that is slow or fails. Returns the call's
    /// answer, or nothing if the holder's runs are now to be read from the filesystem. `cost` is how long saving them
    /// would take.
    pub async fn hedge<T>(
        &self,
        job: &Job,
        holder: &Holder,
        has_been_silent: bool,
        cost: Duration,
        direct: impl Future<Output = Result<T, String>>,
    ) -> Result<Option<T>, Starved> {
        let saving = || self.await_saving(job, Some(holder.runs.iter().map(|run| run.map).collect()));
        let late_detour = async {
            let is_hasty = has_been_silent || self.host.now() < *self.hasty_until.lock();
            self.head_start(1, cost.clamp(if is_hasty { HASTY_HEAD_START } else { HEAD_START }, HEAD_START_MAX)).await;
            saving().await
        };
        let (why, saved) = tokio::select! {
            biased;
            answer = direct => match answer {
                Ok(answer) => return Ok(Some(answer)),
                Err(why) => (why, saving().await),
            },
            saved = late_detour => ("no answer in time".to_owned(), saved),
        };
        if !saved {
            return Err(Starved(format!("could not get its input from {}: {why}", holder.name)));
        }
        tracing::info!(job = %job.id, holder = %holder.name, why, "going round a holder, through the filesystem");
        *self.hasty_until.lock() = self.host.now() + HASTY_TIME;
        Ok(None)
    }

    /// Returns once all of a job's runs are in the filesystem.
    pub async fn have_all_saved(&self, job: &Job) -> Result<(), Starved> {
        let lost = || Starved("could not commit, since some of its input was lost before it was saved".to_owned());
        self.await_saving(job, None).await.then_some(()).ok_or_else(lost)
    }

    /// It waits for as long as there is no scheduler, since the reduce may hold hours of work.
    pub async fn await_saving(&self, job: &Job, maps: Option<Vec<u32>>) -> bool {
        let (request, mut gap) =
            (Request::WantSaved { job: job.id, generation: job.generation, maps }, ASKING_BACKOFF.first);
        loop {
            match self.scheduler.call(&request, Bytes::new(), SCHEDULER_PATIENCE).await {
                Ok(Response::Saving(Saving::UnderWay)) | Err(_) => self.host.sleep(gap).await,
                answer => return matches!(answer, Ok(Response::Saving(Saving::Done))),
            }
            gap = ASKING_BACKOFF.after(gap);
        }
    }

    /// Sleeps for `times` hedging delays. Slow answers that come meanwhile make the sleep longer.
    async fn head_start(&self, times: u32, least: Duration) {
        let start = self.host.now();
        loop {
            let end = start + (self.slowness() * SLOWNESS_FACTOR).clamp(least, HEAD_START_MAX) * times;
            if self.host.now() >= end {
                return;
            }
            self.host.sleep(end - self.host.now()).await;
        }
    }

    fn slowness(&self) -> Duration {
        let (took, when) = *self.slowest.lock();
        took.mul_f64((-(self.host.now() - when).div_duration_f64(SLOWNESS_HALF_LIFE)).exp2())
    }

    /// Sends a holder's report that it has saved its runs. Returns whether a scheduler has heard it.
    pub async fn report_saving(&self, report: &Request) -> bool {
        self.scheduler.call(report, Bytes::new(), SCHEDULER_PATIENCE).await.is_ok()
    }
}
