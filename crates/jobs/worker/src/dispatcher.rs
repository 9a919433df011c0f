//! The worker's control loop: it enrols with the active scheduler, long-polls it for orders, and sends back reports.
//!
//! There is one way to recover. When any call fails, the loop enrols again with all the attempts and runs that it
//! holds.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::Client;
use pactfs_job_api::job::{AttemptId, JobId, Submitter};
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{Enrol, EnrolId, Enrolment, Order, Request, Response, SILENCE_MAX, Update};
use pactfs_job_api::runs::Routes;
use pactfs_job_api::scripts::ScriptOrder;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::attempt::RunningAttempt;
use crate::batch::runner::ScriptRunner;
use crate::config::WorkerConfig;
use crate::context::{LocalJob, WorkerContext};

/// A submitter's session is kept for this long after their last job here, since opening one costs a commit.
const SESSION_KEPT: Duration = Duration::from_secs(30);

const DRAIN_PAUSE: Duration = Duration::from_millis(200);

/// Takes the scheduler's orders.
pub(crate) struct OrderDispatcher {
    context: Arc<WorkerContext>,
    client: Client,
    scripts: Option<ScriptRunner>,
    jobs: FxHashMap<JobId, Arc<LocalJob>>,
    routes: FxHashMap<JobId, Arc<Routes>>,
    /// Each with the last time at which it had a job.
    submitters: FxHashMap<Submitter, (Client, pactfs_host::Instant)>,
}

impl OrderDispatcher {
    pub fn new(context: Arc<WorkerContext>, client: Client, scripts: Option<ScriptRunner>) -> Self {
        let (jobs, routes, submitters) = Default::default();
        Self { context, client, scripts, jobs, routes, submitters }
    }

    /// Enrols, follows the scheduler's orders until contact is lost, and enrols again, until it is drained.
    pub async fn work(mut self, link: Arc<SchedulerLink>, config: WorkerConfig) {
        let context = self.context.clone();
        let process = context.host.random();
        if let Some(scripts) = &self.scripts
            && let Err(why) = scripts.try_mounting().await
        {
            tracing::warn!("this worker will run no batch scripts, since it cannot mount for them: {why}");
            self.scripts = None;
        }
        for number in 0.. {
            let scripts = Vec::from_iter(context.held_scripts.all().into_iter().map(|(update, _)| update));
            let (enrol_id, held) = (EnrolId { process, number }, context.held_attempts.all());
            let (worker, host, capacity) = (config.name, config.host.clone(), config.capacity());
            let (addr, held_runs) = (config.addr.as_str().into(), context.shuffle_store.inventory());
            let request = Request::Enrol(Enrol {
                worker,
                enrol_id,
                host,
                addr,
                capacity,
                counted: config.counted.clone(),
                term_seen: context.term_seen(),
                held: held.clone(),
                held_runs,
                lines: context.kept_lines.all(),
                scripts: (self.scripts.is_some() || !scripts.is_empty()).then_some(scripts),
            });
            context.note_unenrolled();
            let Ok(Response::Enrolled(enrolment)) = link.call(&request, Bytes::new(), 4 * SILENCE_MAX).await else {
                tracing::warn!("no scheduler will enrol this worker; trying on");
                context.host.sleep(SILENCE_MAX / 10).await;
                continue;
            };
            tracing::info!(term = enrolment.term.0, "enrolled");
            context.note_confirmed(ended_among(&held));
            context.note_term(enrolment.term);
            // Some may have ended unheard, and the others will be taught again.
            self.jobs.clear();
            self.routes.clear();
            tokio::select! {
                biased;
                () = self.take_orders(&link, enrolment) => {}
                () = context.log_tails.send(&link, enrolment) => {}
                () = send_reports(&context, &link, enrolment) => {}
                () = send_script_endings(&context, &link, enrolment) => {}
                is_drained = drain(&context, &link, enrolment) => if is_drained {
                    _ = context.drained.set(());
                    return;
                },
            }
        }
    }

    async fn take_orders(&mut self, link: &SchedulerLink, enrolment: Enrolment) {
        let mut received = 0;
        while let Some(Response::Orders(orders)) = link.call_same(&Request::Poll { enrolment, received }).await {
            received += orders.len() as u64;
            if orders.is_empty() {
                self.tidy();
            }
            orders.into_iter().for_each(|order| self.obey(order));
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Learn(job) => {
                self.tidy();
                let acting = || (self.client.acting_on(job.warrant()), self.context.host.now());
                let client =
                    self.submitters.entry(job.submitter()).or_insert_with(acting).0.with_warrant(job.warrant());
                self.context.shuffle_store.learn(&job, &client);
                let (folder, earlier_rounds, placement) = (OnceCell::new(), OnceCell::new(), OnceCell::new());
                self.jobs.insert(job.id, Arc::new(LocalJob { job, client, folder, earlier_rounds, placement }));
            }
            Order::Route(job, routes) => _ = self.routes.insert(job, routes),
            Order::Run(assignment) => {
                let Some(job) = self.jobs.get(&assignment.attempt.job) else {
                    return tracing::error!(job = %assignment.attempt.job, "told to run a task of an unknown job");
                };
                let stop = self.context.held_attempts.hold(assignment.attempt);
                let routes = self.routes.get(&job.job.id).cloned();
                self.context
                    .host
                    .detach(RunningAttempt::new(self.context.clone(), job.clone(), assignment, routes).run(stop));
            }
            Order::Script(ScriptOrder::Run(run)) => match &mut self.scripts {
                Some(scripts) => scripts.start(run),
                // It enrols as if it ran scripts for as long as an earlier executor has some.
                None => self.context.held_scripts.turn_down(run.id(), "found a worker that cannot mount"),
            },
            Order::Stop(_) | Order::Show { .. } | Order::Script(_) => self.context.apply_to_attempts(order),
            Order::Forget(job) => {
                self.jobs.remove(&job);
                self.routes.remove(&job);
                self.context.shuffle_store.forget(job);
                self.context.kept_lines.forget(job);
            }
            Order::Save { job, runs } => {
                if let Some(job) = self.jobs.get(&job) {
                    self.context.host.detach(self.context.shuffle_store.clone().save_and_report(job.job.clone(), runs));
                }
            }
        }
    }

    fn tidy(&mut self) {
        let now = self.context.host.now();
        for job in self.jobs.values() {
            self.submitters.get_mut(&job.job.submitter()).expect("added with the job").1 = now;
        }
        self.submitters.retain(|_, (_, last_used)| now - *last_used < SESSION_KEPT);
        self.scripts.iter_mut().for_each(ScriptRunner::tidy);
        self.context.runner.processes().inspect(|processes| processes.supervisors.dismiss_unused());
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

async fn send_reports(context: &WorkerContext, link: &SchedulerLink, enrolment: Enrolment) {
    for sent in 0.. {
        let updates = context.held_attempts.news().await;
        let report = Request::Report { enrolment, sent, updates: updates.clone() };
        let Some(Response::Noted(backup)) = link.call_same(&report).await else { return };
        context.kept_lines.update(backup);
        context.note_confirmed(ended_among(&updates));
    }
}

async fn send_script_endings(context: &WorkerContext, link: &SchedulerLink, enrolment: Enrolment) {
    loop {
        let updates = context.held_scripts.news().await;
        let Some(Response::Done) = link.call_same(&Request::ScriptsEnded { enrolment, updates }).await else { return };
    }
}

fn ended_among(updates: &[Update]) -> Vec<AttemptId> {
    updates.iter().filter(|update| update.progress.is_final()).map(|update| update.attempt.id).collect()
}
