//! What all runs of scripts share, and the course of one from its order to its report.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_job_api::ScriptClient;
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::scripts::{ScriptEnding, ScriptOrder, ScriptRun, ScriptVerdict};
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;
use tokio::sync::mpsc::UnboundedReceiver;

use super::cpus::Cpus;
use super::process::PreparedRun;
use super::{atomic, everyday};
use crate::context::{Processes, WorkerContext};
use crate::error::{AttemptError, AttemptResult};
use crate::work_directory::JobFolder;

/// A user's folder is kept for this long after their last script has started, since taking up an account is costly.
const FOLDER_KEPT: Duration = Duration::from_secs(10);

type UserFolder = Arc<OnceCell<Arc<JobFolder>>>;

pub(crate) struct ScriptRunner {
    context: Arc<WorkerContext>,
    processes: Arc<Processes>,
    /// With the worker's own rights.
    client: Client,
    link: Arc<SchedulerLink>,
    cpus: Arc<Cpus>,
    /// By user, each with the time at which it was last wanted.
    folders: FxHashMap<String, (UserFolder, pactfs_host::Instant)>,
}

impl ScriptRunner {
    /// The simulator's workers have none.
    pub fn new(
        context: &Arc<WorkerContext>,
        client: impl FnOnce() -> Client,
        link: impl FnOnce() -> SchedulerLink,
    ) -> Option<Self> {
        let processes = context.runner.processes()?.clone();
        Some(Self {
            context: context.clone(),
            processes,
            client: client(),
            link: Arc::new(link()),
            cpus: Arc::new(Cpus::of_this_process()),
            folders: FxHashMap::default(),
        })
    }

    /// Finds out whether this machine lets us give a script its mount.
    pub async fn try_mounting(&self) -> io::Result<()> {
        let folder = self.processes.work_directory.private();
        let mut supervisor = self.processes.supervisor_with(Some(&folder)).await?;
        supervisor.mount_fuse(self.processes.work_directory.has_accounts()).await.map(drop)
    }

    pub fn start(&mut self, run: Arc<ScriptRun>) {
        let (context, processes, host) = (self.context.clone(), self.processes.clone(), &self.context.host);
        let kept = self.folders.entry(run.status.user.clone()).or_insert_with(|| (Arc::default(), host.now()));
        kept.1 = host.now();
        // Locks and leases belong to a session, so each run needs its own to keep the others out.
        let (folder, client) = (kept.0.clone(), self.client.acting_on(run.warrant.clone()).following_its_locks());
        let scheduler = ScriptClient::for_run(host, self.link.clone(), run.warrant.clone());
        let (id, cores) = (run.id(), run.status.spec.needs.cores);
        let cpus = self.cpus.take(cores, host.random());
        self.context.held_scripts.hold(id, cores, |ordered| {
            host.spawn(async move {
                let mut ending = ScriptEnding::default();
                let running = async {
                    let folder = user_folder(&context, &processes, &folder, &run).await?;
                    let prepared =
                        PreparedRun::new(&context, processes, folder, run, client.clone(), scheduler, cpus).await?;
                    run_to_end(&prepared, ordered, &mut ending).await
                };
                // The scheduler has reserved these slots. Taking them only keeps tasks waiting, so the run does not wait.
                let occupying = async {
                    let _slots = context.slots.acquire_many(cores).await;
                    std::future::pending().await
                };
                let ran = tokio::select! {
                    biased;
                    never = occupying => never,
                    ran = running => ran,
                };
                if let Err(error) = ran {
                    ending.verdict = verdict_on(error, ending.verdict);
                }
                context.held_scripts.report(id, ending);
                context.host.detach(async move { client.close().await });
            })
        });
    }

    pub fn tidy(&mut self) {
        let now = self.context.host.now();
        self.folders.retain(|_, (folder, wanted)| Arc::strong_count(folder) > 1 || now - *wanted < FOLDER_KEPT);
    }
}

async fn user_folder(
    context: &WorkerContext,
    processes: &Arc<Processes>,
    folder: &UserFolder,
    run: &ScriptRun,
) -> io::Result<Arc<JobFolder>> {
    let (processes, user) = (processes.clone(), run.status.user.clone());
    let make = move || processes.work_directory.job_folder(&user, Default::default()).map(Arc::new);
    folder.get_or_try_init(|| context.host.blocking(make)).await.cloned()
}

async fn run_to_end(
    run: &PreparedRun,
    ordered: UnboundedReceiver<ScriptOrder>,
    ending: &mut ScriptEnding,
) -> AttemptResult<()> {
    if !run.spec().atomic {
        return everyday::run(run, ordered, ending).await;
    }
    atomic::run(run, ordered, ending).await.map_err(|error| match error {
        // What was typed cannot be run again.
        AttemptError::Conflicted(why, _) if run.spec().is_interactive => AttemptError::Failed(why),
        other => other,
    })
}

/// `so_far` is how its process ended. One that has had its time, or too much memory, must not be run again.
fn verdict_on(error: AttemptError, so_far: ScriptVerdict) -> ScriptVerdict {
    let brief = |why: String| format!("{why:.1000}");
    match error {
        _ if matches!(so_far, ScriptVerdict::TimedOut | ScriptVerdict::OutOfMemory | ScriptVerdict::Stopped) => so_far,
        AttemptError::Conflicted(why, _) => ScriptVerdict::Conflicted(brief(why)),
        AttemptError::CutShort(why) | AttemptError::Interrupted(why) | AttemptError::FullDisk(why) => {
            ScriptVerdict::Lost(brief(why))
        }
        AttemptError::Starved(_) | AttemptError::NoSlot => ScriptVerdict::Lost("found its resources in use".to_owned()),
        AttemptError::OutOfMemory(_) => ScriptVerdict::OutOfMemory,
        AttemptError::Failed(why) | AttemptError::Hopeless(why) | AttemptError::NoRoom(why) => {
            ScriptVerdict::Failed(brief(why))
        }
    }
}
