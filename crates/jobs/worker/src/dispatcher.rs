//! The worker's control loop: it enrols with the active scheduler, and then takes orders and sends reports on one stream.
//!
//! There is one way to recover. When the stream ends or falls silent, or another scheduler has taken over, the loop enrols again with all the attempts and runs that it
//! holds.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared};
use pactfs_client::Client;
use pactfs_job_api::job::JobId;
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{
    Assignment, AttemptProgress, AttemptVerdict, Ending, Enrol, EnrolId, Enrolment, Input, News, Order, Orders,
    Request, Response,
};
use pactfs_job_api::runs::{Routes, Starved};
use pactfs_job_api::scripts::ScriptOrder;
use pactfs_job_api::worker_stream::{StreamEvent, WorkerStream};
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::attempt::RunningAttempt;
use crate::batch::runner::ScriptRunner;
use crate::config::WorkerConfig;
use crate::context::{LocalJob, WorkerContext};
use crate::reporting::heartbeat::Pulse;

/// The jobs' shared session is kept for this long after the last of them, since opening one costs a commit.
const SESSION_KEPT: Duration = Duration::from_secs(30);

const DRAIN_PAUSE: Duration = Duration::from_millis(200);

/// A job's routes, which may be on their way from another worker.
type PendingRoutes = Shared<BoxFuture<'static, Result<Arc<Routes>, Starved>>>;

/// Takes the scheduler's orders.
pub(crate) struct OrderDispatcher {
    context: Arc<WorkerContext>,
    client: Client,
    scripts: Option<ScriptRunner>,
    pulse: Arc<Pulse>,
    jobs: FxHashMap<JobId, Arc<LocalJob>>,
    routes: FxHashMap<JobId, PendingRoutes>,
    /// A job's client, which keeps the session open, and the last time at which there was a job.
    session: Option<(Client, pactfs_host::Instant)>,
}

impl OrderDispatcher {
    pub fn new(context: Arc<WorkerContext>, client: Client, scripts: Option<ScriptRunner>, pulse: Arc<Pulse>) -> Self {
        let (jobs, routes, session) = Default::default();
        Self { context, client, scripts, pulse, jobs, routes, session }
    }

    /// Enrols, follows the scheduler's orders until contact is lost, and enrols again, until it is drained.
    pub async fn work(mut self, link: Arc<SchedulerLink>, config: WorkerConfig) {
        let (context, pulse) = (self.context.clone(), self.pulse.clone());
        let _dialing = self.client.keep_connections(config.standing_connections);
        if let Some(scripts) = &self.scripts
            && let Err(why) = scripts.try_mounting().await
        {
            tracing::warn!("this worker will run no batch scripts, since it cannot mount for them: {why}");
            self.scripts = None;
        }
        for number in 0.. {
            let scripts = Vec::from_iter(context.held_scripts.all().into_iter().map(|(update, _)| update));
            let (enrol_id, held) = (EnrolId { process: pulse.process, number }, context.held_attempts.all());
            let (worker, host, capacity) = (config.name, config.host.clone(), config.capacity());
            let (addr, held_runs) = (config.addr.as_str().into(), context.shuffle_store.inventory());
            let enrol = Enrol {
                replaces: None,
                worker,
                enrol_id,
                host,
                addr,
                capacity,
                counted: config.counted.clone(),
                term_seen: context.term_seen(),
                held,
                held_runs,
                lines: context.kept_lines.all(),
                scripts: (self.scripts.is_some() || !scripts.is_empty()).then_some(scripts),
            };
            context.note_unenrolled();
            let Some(stream) = link.enrol(enrol).await else {
                tracing::warn!("no scheduler will enrol this worker; trying on");
                continue;
            };
            let enrolment = stream.enrolment;
            tracing::info!(term = enrolment.term.0, "enrolled");
            context.note_term(enrolment.term);
            context.log_tails.repeat_waits();
            // Some may have ended unheard, and the others will be taught again.
            self.jobs.clear();
            self.routes.clear();
            tokio::select! {
                biased;
                () = self.follow(stream) => {}
                successor = pulse.successor_of(enrolment.term) => link.prefer(successor),
                is_drained = drain(&context, &link, enrolment) => if is_drained {
                    _ = context.drained.set(());
                    return;
                },
            }
        }
    }

    /// Returns when the stream has ended.
    async fn follow(&mut self, mut stream: WorkerStream) {
        let context = self.context.clone();
        loop {
            let mut news = News::default();
            tokio::select! {
                biased;
                event = stream.next_event() => match event {
                    StreamEvent::Orders(orders) => {
                        self.take(orders);
                        continue;
                    }
                    StreamEvent::HeartbeatDue => self.tidy(),
                    StreamEvent::Ended => return,
                },
                () = context.held_attempts.news_due() => {}
                scripts = context.held_scripts.news() => news.scripts = scripts,
                log_tails = context.log_tails.due() => news.log_tails = log_tails,
            }
            let (updates, starts) = context.held_attempts.take_news();
            stream.send(News { updates, starts, disk_wait: self.pulse.disk_wait(), ..news });
            self.pulse.note_report(stream.heartbeat_gap);
        }
    }

    fn take(&mut self, Orders { backup, confirmed, wants_slots, orders }: Orders) {
        self.context.kept_lines.update(backup);
        self.context.note_confirmed(confirmed);
        self.context.held_attempts.note_slots_wanted(wants_slots);
        orders.into_iter().for_each(|order| self.obey(order));
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Learn(job) => {
                self.tidy();
                let client = self.client.acting_on(job.warrant());
                self.session = Some((client.clone(), self.context.host.now()));
                self.context.shuffle_store.learn(&job, &client);
                let (folder, earlier_rounds, placement) = (OnceCell::new(), OnceCell::new(), OnceCell::new());
                let snapshot = client.cached_at(&job.pin);
                self.jobs
                    .insert(job.id, Arc::new(LocalJob { job, client, folder, earlier_rounds, placement, snapshot }));
            }
            Order::Route(job, routes) => {
                self.context.shuffle_store.keep_routes(job, &routes);
                self.routes.insert(job, std::future::ready(Ok(routes)).boxed().shared());
            }
            Order::FetchRoutes { job, id, from } => {
                let store = self.context.shuffle_store.clone();
                let fetching = async move { store.fetch_routes(job, id, &from).await }.boxed().shared();
                // Other workers may be waiting for them, even if our own reduces are stopped.
                self.context.host.detach(fetching.clone().map(drop));
                self.routes.insert(job, fetching);
            }
            Order::Push(job, plan) => self.context.shuffle_store.start_pushing(job, plan),
            Order::Run(assignment) => {
                let Some(job) = self.jobs.get(&assignment.attempt.job) else {
                    return tracing::error!(job = %assignment.attempt.job, "told to run a task of an unknown job");
                };
                let stop = self.context.held_attempts.hold(assignment.attempt);
                let routes =
                    self.routes.get(&job.job.id).filter(|_| matches!(assignment.input, Input::Shuffle)).cloned();
                self.context.host.detach(run_attempt(self.context.clone(), job.clone(), assignment, routes, stop));
            }
            Order::Script(ScriptOrder::Run(run)) => match &mut self.scripts {
                Some(scripts) => scripts.start(run),
                // It enrols as if it ran scripts for as long as an earlier executor has some.
                None => self.context.held_scripts.turn_down(run.id(), "found a worker that cannot mount"),
            },
            Order::Stop(_) | Order::Recall(_) | Order::Show { .. } | Order::Script(_) => {
                self.context.apply_to_attempts(order)
            }
            Order::Forget(job) => {
                self.jobs.remove(&job);
                self.routes.remove(&job);
                self.context.shuffle_store.forget(job);
                self.context.kept_lines.forget(job);
            }
            Order::Save { job, runs, are_sealed } => {
                if let Some(job) = self.jobs.get(&job) {
                    let store = self.context.shuffle_store.clone();
                    self.context.host.detach(store.save_and_report(job.job.clone(), runs, are_sealed));
                }
            }
        }
    }

    fn tidy(&mut self) {
        let now = self.context.host.now();
        if let Some((_, last_used)) = self.session.as_mut().filter(|_| !self.jobs.is_empty()) {
            *last_used = now;
        }
        self.session.take_if(|(_, last_used)| now - *last_used >= SESSION_KEPT);
        self.scripts.iter_mut().for_each(ScriptRunner::tidy);
        self.context.runner.processes().inspect(|processes| processes.supervisors.dismiss_unused());
    }
}

/// A reduce first waits for its routes.
async fn run_attempt(
    context: Arc<WorkerContext>,
    job: Arc<LocalJob>,
    assignment: Assignment,
    routes: Option<PendingRoutes>,
    stop: impl Future<Output = ()>,
) {
    let mut stop = std::pin::pin!(stop);
    let routes = tokio::select! {
        biased;
        routes = OptionFuture::from(routes) => routes.transpose().map_err(AttemptVerdict::Starved),
        () = &mut stop => Err(AttemptVerdict::Stopped),
    };
    match routes {
        Ok(routes) => RunningAttempt::new(context, job, assignment, routes).run(stop).await,
        Err(verdict) => {
            context.held_attempts.report(assignment.attempt.id, AttemptProgress::Ended(Arc::new(Ending::bare(verdict))))
        }
    }
}

/// Once the worker is to stop, asks until the scheduler says that it may. Returns false if it must enrol again first.
async fn drain(context: &WorkerContext, link: &SchedulerLink, enrolment: Enrolment) -> bool {
    context.draining.wait().await;
    let mut logged = String::new();
    while let Some(Response::Draining(awaited)) = link.call_same(&Request::Drain { enrolment }).await {
        _ = context.drain_heard.set(());
        let Some(awaited) = awaited else { return true };
        // Enrolling tells the scheduler of them.
        if context.shuffle_store.commit_unsaved().await {
            return false;
        }
        if awaited != logged {
            tracing::info!("draining: waiting for {awaited}");
            logged = awaited;
        }
        context.host.sleep(DRAIN_PAUSE).await;
    }
    false
}
