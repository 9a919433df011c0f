//! The worker context: the slots, stores and pools that all of a worker's attempts share.

use std::io;
use std::os::unix::fs::chown;
use std::path::Path;
use std::sync::Arc;

use pactfs_client::{Client, Commands, EarlierRound, Files, Sharing, TrackedSnapshot, Transaction};
use pactfs_host::{FRAME_BYTES_MAX, Host};
use pactfs_job_api::job::{AttemptId, Job, Term};
use pactfs_job_api::protocol::Order;
use pactfs_job_api::record;
use pactfs_job_api::submission::Bundle;
use pactfs_mount::{DataView, LinkRules, Viewer};
use pactfs_net::Outages;
use pactfs_records::SortBudget;
use pactfs_shuffle::ShuffleStore;
use pactfs_types::{Error, wire};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OnceCell, Semaphore, SetOnce};

use crate::data::Data;
use crate::devices::Devices;
use crate::error::AttemptResult;
use crate::placement::Placement;
use crate::reporting::forwarding::{Forwarding, ToPredecessor};
use crate::reporting::held_attempts::HeldAttempts;
use crate::reporting::held_scripts::HeldScripts;
use crate::reporting::kept_lines::KeptLines;
use crate::reporting::log_tails::LogTails;
use crate::script::Script;
use crate::slots::Loans;
use crate::supervisor::namespace::NamespacePlan;
use crate::supervisor::pool::{Supervisor, SupervisorPool};
use crate::work_directory::{JobFolder, WorkDirectory};

const EARLIER_ROUNDS_BYTES_MAX: u64 = 128 << 20;
const EARLIER_ROUNDS_VALUES_MAX: usize = 8 << 20;

/// What all of a worker's attempts share.
pub(crate) struct WorkerContext {
    pub name: pactfs_types::NodeName,
    pub host: Host,
    pub slots: Arc<Semaphore>,
    pub loans: Loans,
    /// For attempts that store their `outputs`. Tasks that outrun the network would otherwise fill the scratch disk.
    pub uploads: Arc<Semaphore>,
    /// The memory and scratch folder of one sort or merge.
    pub budget: SortBudget,
    pub devices: Arc<Devices>,
    pub runner: Runner,
    pub held_attempts: HeldAttempts,
    pub held_scripts: HeldScripts,
    pub kept_lines: KeptLines,
    pub log_tails: LogTails,
    pub forwarding: Forwarding,
    pub latest_term: Mutex<Term>,
    pub shuffle_store: Arc<ShuffleStore>,
    /// There is one for as long as no scheduler serves this worker.
    pub outages: Outages,
    /// Set when the worker is asked to stop without losing anything, when a scheduler has heard so, and when it may.
    pub draining: SetOnce<()>,
    pub drain_heard: SetOnce<()>,
    pub drained: SetOnce<()>,
}

/// How tasks' commands are run.
pub(crate) enum Runner {
    Processes(Arc<Processes>),
    /// In the simulator.
    Script(Script),
}

/// All that real commands need of the machine.
pub(crate) struct Processes {
    pub commands: Commands,
    /// A permit for each byte that all tasks together may make the worker hold for their requests.
    pub request_memory: Arc<Semaphore>,
    pub work_directory: WorkDirectory,
    pub data: Data,
    pub supervisors: SupervisorPool,
}

/// A job that has attempts on this worker.
pub(crate) struct LocalJob {
    pub job: Arc<Job>,
    /// With the submitter's rights.
    pub client: Client,
    pub folder: OnceCell<Arc<JobFolder>>,
    pub earlier_rounds: OnceCell<Arc<[EarlierRound]>>,
    pub placement: OnceCell<Placement>,
    /// Its snapshot, with the cache of names that its attempts' `data` share.
    pub snapshot: Files,
}

/// What the scheduler says, for this executor and for those from before a restart.
impl WorkerContext {
    pub fn holds_nothing(&self) -> bool {
        self.held_attempts.is_empty() && self.held_scripts.is_empty()
    }

    pub fn term_seen(&self) -> Term {
        *self.latest_term.lock()
    }

    pub fn note_term(&self, term: Term) {
        let mut latest = self.latest_term.lock();
        *latest = term.max(*latest);
    }

    pub fn note_unenrolled(&self) {
        self.outages.begin();
        self.forwarding.send(&ToPredecessor::Unenrolled);
    }

    /// A scheduler serves the worker, and has heard how these attempts ended.
    pub fn note_confirmed(&self, ended: Vec<AttemptId>) {
        self.outages.end(self.host.now());
        self.held_attempts.forget(&ended);
        self.forwarding.send(&ToPredecessor::Confirmed(ended));
    }

    /// For the orders that are about running attempts and scripts.
    pub fn apply_to_attempts(&self, order: Order) {
        match order {
            Order::Stop(attempt) => self.held_attempts.stop(attempt),
            Order::Recall(attempt) => self.held_attempts.recall(attempt),
            Order::Show { job, all } => self.log_tails.show(job, all),
            Order::Script(ref order) if self.held_scripts.is_repeat(order) => return,
            Order::Script(ref order) => self.held_scripts.obey(order),
            _ => return,
        }
        self.forwarding.send(&ToPredecessor::Order(Box::new(order)));
    }
}

impl Runner {
    pub fn processes(&self) -> Option<&Arc<Processes>> {
        if let Self::Processes(processes) = self { Some(processes) } else { None }
    }
}

impl Processes {
    /// A supervisor that can show its command a folder at `site`. Its refusal to do so is an error of the kind `Other`.
    pub async fn supervisor_with(&self, site: Option<&Path>) -> io::Result<Supervisor> {
        // That takes the right to mount. A user namespace would not do, since it has only one account.
        let names_accounts = self.work_directory.hides_processes;
        if site.is_some() && self.work_directory.has_accounts() && !names_accounts {
            return Err(io::Error::other("it may not mount"));
        }
        let plan = (site.is_some() || names_accounts).then(|| NamespacePlan {
            private: self.work_directory.private().into(),
            site: site.map(Into::into),
            data: self.data.folder.clone().into(),
            data_mountings: self.data.mountings(),
        });
        self.supervisors.take(plan).await
    }

    /// Lets the commands of `account` join a transaction.
    pub fn share(&self, txn: &Transaction, socket: &Path, account: Option<u32>) -> io::Result<Sharing> {
        let sharing = txn.share_with_couriers(socket, self.commands.clone(), self.request_memory.clone());
        let sharing = sharing.map_err(|error| io::Error::other(error.message))?;
        if account.is_some() {
            chown(socket, account, account)?;
        }
        Ok(sharing)
    }

    /// Makes one attempt's `$PACTFS_DATA`.
    pub async fn data_view(
        self: &Arc<Self>,
        host: &Host,
        job: &Arc<LocalJob>,
        account: Option<u32>,
    ) -> AttemptResult<DataView> {
        let (processes, snapshot, runtime) = (self.clone(), Arc::new(job.data().await?), Handle::current());
        let (machine_folders, placement) = (self.data.machine_folders.clone(), job.placement(self).await?);
        let is_at_site = placement.shown_at().is_some() && !job.job.spec.mounts();
        let links = LinkRules { machine_folders, site: placement.site().cloned(), is_at_site };
        let viewer = Viewer { account, owns_all: job.job.spec.owns_data(), links };
        let view = move || processes.data.view(&processes.supervisors, runtime, snapshot, viewer);
        Ok(host.blocking(view).await?)
    }
}

impl LocalJob {
    /// The site path is that of the job's snapshot, so all of its tasks have the same.
    pub async fn placement(&self, processes: &Processes) -> AttemptResult<&Placement> {
        let find = || async {
            if !self.job.spec.reads_data() && !self.job.spec.mounts() {
                return Ok(Placement::Unwanted);
            }
            let Some(site) = self.client.at(&self.job.pin).site().await? else { return Ok(Placement::Unwanted) };
            match processes.supervisor_with(Some(site.path.as_str().as_ref())).await {
                Ok(supervisor) => processes.supervisors.put_back(supervisor),
                Err(why) if why.kind() == io::ErrorKind::Other => {
                    tracing::warn!(job = %self.job.id, "this worker cannot show tasks the filesystem at {site}: {why}");
                    return Ok(Placement::Impossible(site, why.to_string()));
                }
                Err(error) => return Err(error.into()),
            }
            Ok(Placement::At(site))
        };
        self.placement.get_or_try_init(find).await
    }

    /// What one attempt's `data` shows.
    pub async fn data(&self) -> AttemptResult<TrackedSnapshot> {
        let load = || async {
            if self.job.resumed_after.is_none() {
                return AttemptResult::Ok(Arc::default());
            }
            // The submitter can have changed it.
            let record = self.client.read_range(&self.job.earlier_rounds(), 0, EARLIER_ROUNDS_BYTES_MAX).await?;
            Ok(record::decode_within::<Vec<_>>(&record, EARLIER_ROUNDS_VALUES_MAX)?.into())
        };
        let earlier = self.earlier_rounds.get_or_try_init(load).await?.clone();
        let (pin, pinned_at) = (&self.job.pin, self.job.pinned_at.unwrap_or_default());
        Ok(TrackedSnapshot::new(&self.client, pin, pinned_at, earlier).through(self.snapshot.clone()))
    }

    pub async fn bundle(&self) -> AttemptResult<Bundle> {
        if !self.job.ships_files {
            return Ok(Bundle::default());
        }
        // It came in one frame, but the submitter can have changed it since.
        let packed = self.client.read_range(&self.job.id.bundle(), 0, FRAME_BYTES_MAX as u64).await?;
        let (bundle, _) = wire::decode_within(&packed, wire::USER_VALUES_MAX)
            .map_err(|why| Error::invalid(format!("the job's files: {why}")))?;
        Ok(bundle)
    }

    /// Fetches and unpacks the job's files, the first time.
    pub async fn folder(&self, host: &Host, processes: &Arc<Processes>) -> AttemptResult<Arc<JobFolder>> {
        let unpack = || async {
            let bundle = self.bundle().await?;
            let (processes, user) = (processes.clone(), self.job.user.name.clone());
            AttemptResult::Ok(Arc::new(
                host.blocking(move || processes.work_directory.job_folder(&user, bundle)).await?,
            ))
        };
        self.folder.get_or_try_init(unpack).await.cloned()
    }
}
