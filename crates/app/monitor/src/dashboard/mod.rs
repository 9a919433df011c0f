//! The dashboard: a page that is built into the program (`page/`), and the JSON that it polls for.
//!
//! It is a client like any other, but has a scheduler's rights, so it must itself keep each viewer to what the
//! command line would show them: their own transactions, and only their own jobs' errors and attempts.
//! However many watch, the cluster is asked for one survey at a time.

mod history;
mod logs;
mod occupancy;
mod script_accounts;
mod scripts;
mod usage;

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_host::{Host, Instant, Network, Task};
use pactfs_job_api::job::JobName;
use pactfs_job_api::protocol::WhichJob;
use pactfs_job_api::scripts::ScriptStatus;
use pactfs_job_api::{AttemptOutcome, JobClient, JobStatus, SchedulerStatus, ScriptClient};
use pactfs_types::block_manager::{self, Space};
use pactfs_types::config::Roster;
use pactfs_types::coordinator::{self, OpenTransaction};
use pactfs_types::datanode::DatanodeInfo;
use pactfs_types::tokens::GatewayInfo;
use pactfs_types::{Error, Identity, Result, User};
use parking_lot::Mutex;
use serde_json::json;

use self::history::{SAMPLE_GAP, StatusHistory};
use self::occupancy::Occupancy;
use self::script_accounts::{SPAN_MAX_MS, ScriptAccounts};
use self::usage::Usage;
use crate::backups::BackupWatch;
use crate::http::{HttpRequest, HttpResponse};

/// The page must answer just when things are broken, so it goes without whatever takes longer.
const PATIENCE: Duration = Duration::from_secs(1);
const SURVEY_KEPT: Duration = Duration::from_millis(500);
/// Listing jobs costs in proportion to all that ever ran, so its answer is kept for this many times its cost.
const KEPT_FOR_COST: u32 = 10;
const JOBS_SHOWN: usize = 200;
const JOBS_DRAWN: usize = 500;
const TRANSACTIONS_SHOWN: usize = 5;

pub struct Dashboard {
    host: Host,
    roster: Roster,
    client: Client,
    jobs: JobClient,
    history: Arc<Mutex<StatusHistory>>,
    occupancy: Arc<Mutex<Occupancy>>,
    script_accounts: Arc<ScriptAccounts>,
    survey: CachedAnswer<LiveDetails>,
    ended_jobs: CachedAnswer<Vec<JobStatus>>,
    pub(crate) backups: BackupWatch,
    _sampling: [Task; 3],
}

/// What is asked for only while someone watches. Each part is missing if its node did not answer in time.
struct LiveDetails {
    space: Option<Space>,
    datanodes: Option<Vec<DatanodeInfo>>,
    /// Oldest first.
    transactions: Vec<OpenTransaction>,
    scheduling: Option<SchedulerStatus>,
    scripts: Vec<ScriptStatus>,
    gateways: Vec<GatewayInfo>,
}

/// An answer that all viewers share, and until when.
type CachedAnswer<T> = tokio::sync::Mutex<Option<(Arc<T>, Instant)>>;

pub(crate) fn page_file(path: &str) -> Option<HttpResponse> {
    let (content_type, content) = match path {
        "/" => ("text/html", include_str!("../../page/index.html")),
        "/style.css" => ("text/css", include_str!("../../page/style.css")),
        "/icon.svg" => ("image/svg+xml", include_str!("../../page/icon.svg")),
        "/main.js" => ("text/javascript", include_str!("../../page/main.js")),
        "/panels.js" => ("text/javascript", include_str!("../../page/panels.js")),
        "/charts.js" => ("text/javascript", include_str!("../../page/charts.js")),
        "/night.js" => ("text/javascript", include_str!("../../page/night.js")),
        "/work.js" => ("text/javascript", include_str!("../../page/work.js")),
        "/scripts.js" => ("text/javascript", include_str!("../../page/scripts.js")),
        "/words.js" => ("text/javascript", include_str!("../../page/words.js")),
        _ => return None,
    };
    Some(HttpResponse::new(content_type, content))
}

impl Dashboard {
    /// Begins to record the history. `network` must have a scheduler's identity.
    pub fn start(host: Host, network: Arc<dyn Network>, roster: Roster) -> Self {
        let jobs = JobClient::new(&host, &network, &roster, PATIENCE);
        let patient = JobClient::new(&host, &network, &roster, ScriptClient::TIMEOUT).scripts();
        let client = Client::new(host.clone(), network, &roster, Options { timeout: PATIENCE, ..Options::default() });
        let (history, occupancy) = Default::default();
        let script_accounts = Arc::<ScriptAccounts>::default();
        let sampling = [
            host.spawn(script_accounts.clone().keep(host.clone(), patient)),
            host.spawn(keep_sampling(host.clone(), client.clone(), Arc::clone(&history))),
            host.spawn(keep_sampling_occupancy(host.clone(), jobs.clone(), Arc::clone(&occupancy))),
        ];
        let (survey, ended_jobs) = Default::default();
        let backups = BackupWatch::start(host.clone(), client.clone());
        Self {
            host,
            roster,
            client,
            jobs,
            history,
            occupancy,
            script_accounts,
            survey,
            ended_jobs,
            backups,
            _sampling: sampling,
        }
    }

    pub(crate) async fn answer(&self, request: &HttpRequest, viewer: &Identity) -> Result<HttpResponse> {
        let viewer = viewer.user().ok_or_else(|| Error::denied("the dashboard is for users"))?;
        match request.path.as_str() {
            "/api/overview" => {
                let after_ms = request.parameter("after").and_then(|after| after.parse().ok());
                Ok(self.overview(&viewer, after_ms.unwrap_or(0)).await)
            }
            "/api/night" => {
                let span_ms = request.parameter("span").and_then(|span| span.parse().ok());
                Ok(self.night(&viewer, span_ms.unwrap_or(SPAN_MAX_MS)).await)
            }
            "/api/attempts" => self.attempts(&own_job(request, &viewer)?).await,
            "/api/log" => {
                let (job, folder) = (own_job(request, &viewer)?, request.parameter("log").unwrap_or_default());
                let files = self.client.acting_for(viewer);
                let shown = logs::read(&files, &job, folder).await;
                files.close().await;
                Ok(HttpResponse::json(&shown?))
            }
            _ => Err(Error::not_found("there is no such page")),
        }
    }

    async fn overview(&self, viewer: &User, after_ms: u64) -> HttpResponse {
        let (survey, ended) = self.look_around().await;
        let running = survey.scheduling.as_ref().map_or(&[][..], |scheduling| &scheduling.jobs);
        let jobs = Vec::from_iter(all_jobs(&survey, &ended).take(JOBS_SHOWN).map(|job| shown_to(viewer, job)));
        let transactions = survey.transactions.iter().filter(|open| owns(viewer, &open.user)).take(TRANSACTIONS_SHOWN);
        let transactions: Vec<_> =
            transactions.map(|it| json!({"id": it.txn.to_string(), "user": it.user, "age_ms": it.age_ms})).collect();

        let history = self.history.lock();
        let (status, samples, events) =
            (history.status.clone(), history.samples_after(after_ms), history.events.clone());
        drop(history);
        HttpResponse::json(&json!({
            "now_ms": wall_ms(&self.host),
            "viewer": viewer,
            "roster": Roster { namenodes: self.client.namenodes(), ..self.roster.clone() },
            "status": status,
            "samples": samples,
            "events": events,
            "space": survey.space,
            "datanodes": survey.datanodes,
            "transactions": transactions,
            "scheduler": survey.scheduling.as_ref().map(|it| it.scheduler),
            "workers": survey.scheduling.as_ref().map(|it| &it.workers),
            "queues": survey.scheduling.as_ref().map(|it| &it.queues),
            "gateways": survey.gateways,
            "jobs_running": running.len(),
            "jobs": jobs,
            "script_counts": survey.scheduling.as_ref().map(|it| it.scripts),
            "scripts": Vec::from_iter(survey.scripts.iter().map(|it| scripts::row(it, owns(viewer, &it.user)))),
        }))
    }

    /// All jobs and scripts that have run in the last `span_ms`, from the first one's submission on.
    async fn night(&self, viewer: &User, span_ms: u64) -> HttpResponse {
        self.script_accounts.wanted.notify_one();
        let ((survey, ended), now_ms) = (self.look_around().await, wall_ms(&self.host));
        let earliest_ms = now_ms.saturating_sub(span_ms);
        let is_shown = |job: &&JobStatus| job.ended_ms.is_none_or(|ended_ms| ended_ms >= earliest_ms);
        let mut jobs = Vec::from_iter(all_jobs(&survey, &ended).filter(is_shown));
        let scripts = self.script_accounts.bars(earliest_ms);
        let submissions = jobs.iter().map(|job| job.submitted_ms).chain(scripts.iter().map(|bar| bar.submitted_ms));
        let from_ms = submissions.min().unwrap_or(0).max(earliest_ms);
        let (mut total, mut users) = (Usage::default(), BTreeMap::<_, Usage>::new());
        self.script_accounts.add_usage(earliest_ms, &mut users);
        jobs.iter().for_each(|job| users.entry(job.user.clone()).or_default().add(&Usage::of_job(job)));
        users.values().for_each(|usage| total.add(usage));
        jobs.sort_by_key(|job| (job.ended_ms.is_some(), Reverse(job.counters.slot_ms)));
        let occupancy = self.occupancy.lock().between(from_ms, now_ms);
        HttpResponse::json(&json!({
            "now_ms": now_ms,
            "from_ms": from_ms,
            "jobs": Vec::from_iter(jobs.iter().take(JOBS_DRAWN).map(|job| shown_to(viewer, job))),
            "scripts": scripts[..scripts.len().min(JOBS_DRAWN)],
            "total": total,
            "users": users,
            "occupancy": occupancy,
        }))
    }

    async fn attempts(&self, job: &JobName) -> Result<HttpResponse> {
        let mut attempts = self.jobs.of_user(Some(&job.user)).attempts(&job.name).await?;
        // What went well is most of the bytes, and `pactfs job logs` has it.
        attempts.iter_mut().filter(|it| it.outcome == AttemptOutcome::Committed).for_each(|it| it.stderr.clear());
        Ok(HttpResponse::json(&attempts))
    }

    async fn look_around(&self) -> (Arc<LiveDetails>, Arc<Vec<JobStatus>>) {
        tokio::join!(
            self.kept(&self.survey, 0, self.take_survey()),
            self.kept(&self.ended_jobs, KEPT_FOR_COST, self.list_ended_jobs())
        )
    }

    async fn take_survey(&self) -> LiveDetails {
        let (space, datanodes, transactions, scheduling, scripts, gateways) = tokio::join!(
            self.client.request(&coordinator::Request::BlockManager(block_manager::Request::Space)),
            self.client.datanodes(),
            self.client.transactions(),
            self.jobs.scheduler_status(),
            async { self.jobs.scripts().sample().await.unwrap_or_default() },
            async { self.client.gateways().await.unwrap_or_default() }
        );
        let space = match space {
            Ok(coordinator::Response::BlockManager(block_manager::Response::Space(space))) => Some(space),
            _ => None,
        };
        let mut transactions = transactions.unwrap_or_default();
        transactions.sort_unstable_by_key(|open| Reverse(open.age_ms));
        LiveDetails { space, datanodes: datanodes.ok(), transactions, scheduling: scheduling.ok(), scripts, gateways }
    }

    /// The latest first, and no more than any page shows.
    async fn list_ended_jobs(&self) -> Vec<JobStatus> {
        let mut jobs = self.jobs.list().await.unwrap_or_default();
        jobs.retain(|job| job.state.is_final());
        jobs.sort_by_key(|job| Reverse(job.ended_ms));
        let earliest_ms = wall_ms(&self.host).saturating_sub(SPAN_MAX_MS);
        jobs.truncate(jobs.partition_point(|job| job.ended_ms >= Some(earliest_ms)).max(JOBS_SHOWN));
        jobs
    }

    async fn kept<T>(&self, kept: &CachedAnswer<T>, for_cost: u32, ask: impl Future<Output = T>) -> Arc<T> {
        let mut kept = kept.lock().await;
        let asked = self.host.now();
        if let Some((answer, _)) = kept.as_ref().filter(|(_, until)| asked < *until) {
            return answer.clone();
        }
        let (answer, answered) = (Arc::new(ask.await), self.host.now());
        kept.insert((answer, answered + SURVEY_KEPT.max((answered - asked) * for_cost))).0.clone()
    }
}

/// Those that run come first. The list of ended ones may be the older, and then has an earlier job of the same name.
fn all_jobs<'a>(survey: &'a LiveDetails, ended: &'a [JobStatus]) -> impl Iterator<Item = &'a JobStatus> {
    let running = survey.scheduling.iter().flat_map(|scheduling| &scheduling.jobs);
    let names = HashSet::<_>::from_iter(running.clone().map(|job| (&job.user, &job.name)));
    running.chain(ended.iter().filter(move |job| !names.contains(&(&job.user, &job.name))))
}

/// The job that a request names, if the viewer may see its attempts.
fn own_job(request: &HttpRequest, viewer: &User) -> Result<JobName> {
    let text = |name| String::from_utf8(hex::decode(request.parameter(name)?).ok()?).ok();
    let name = text("job").ok_or_else(|| Error::invalid("give the job's name, in hex"))?;
    WhichJob { user: text("user"), name }.resolve(viewer)
}

fn shown_to(viewer: &User, job: &JobStatus) -> JobStatus {
    if owns(viewer, &job.user) { job.clone() } else { job.clone().without_secrets() }
}

fn owns(viewer: &User, owner: &str) -> bool {
    viewer.superuser || viewer.name == owner
}

async fn keep_sampling(host: Host, client: Client, history: Arc<Mutex<StatusHistory>>) {
    loop {
        let status = client.status().await.ok();
        history.lock().add(wall_ms(&host), status);
        host.sleep(SAMPLE_GAP).await;
    }
}

async fn keep_sampling_occupancy(host: Host, jobs: JobClient, samples: Arc<Mutex<Occupancy>>) {
    loop {
        if let Ok(status) = jobs.scheduler_status().await {
            samples.lock().add(wall_ms(&host), status);
        }
        host.sleep(occupancy::SAMPLE_GAP).await;
    }
}

fn wall_ms(host: &Host) -> u64 {
    host.wall_clock().as_millis() as u64
}
