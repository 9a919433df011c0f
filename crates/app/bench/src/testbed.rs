//! The system under test: a benchmark's own cluster, which it stops however it ends, or one that it was given.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use pactfs_client::{Client, ClientConfig, Options};
use pactfs_cluster::{ClusterShape, LocalCluster};
use pactfs_host::{Host, Network};
use pactfs_job_api::{JobClient, JobState, JobStatus, Submission};
use pactfs_net::TlsNetwork;
use pactfs_types::op::AttributeChange;
use pactfs_types::{FsPath, Identity, Role};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

const TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Testbed {
    pub config: ClientConfig,
    /// A folder in the filesystem that nothing else uses.
    pub root: FsPath,
    /// The folder of the cluster's client file, which for its administrator holds all keys.
    pub keys: PathBuf,
    /// Known only if the cluster is on this machine, where its nodes can be killed.
    local: Option<LocalCluster>,
    own: bool,
    _scratch: Option<TempDir>,
}

impl Testbed {
    pub fn open(client_file: Option<PathBuf>, dir: Option<PathBuf>, settings: &ClusterShape) -> Result<Self> {
        // Hundreds of analysts each have their own connections.
        let open_files = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: open_files, maximum: open_files });
        let root = format!("/bench-{:08x}", rand::random::<u32>()).parse()?;
        let program = pactfs_program()?;
        if let Some(file) = client_file {
            let keys = file.parent().unwrap_or(Path::new(".")).to_owned();
            let local = LocalCluster::open(&keys, &program).ok();
            return Ok(Self { config: ClientConfig::load(file)?, root, keys, local, own: false, _scratch: None });
        }
        let scratch = dir.is_none().then(|| TempDir::with_prefix("pactfs-bench-")).transpose()?;
        let dir = dir.or(scratch.as_ref().map(|scratch| scratch.path().to_owned())).expect("one or the other");
        let cluster = LocalCluster::open_or_create(&dir, &program, settings)?;
        let config = cluster.client_config()?;
        cluster.up()?;
        Ok(Self { config, root, keys: dir, local: Some(cluster), own: true, _scratch: scratch })
    }

    pub fn local(&self) -> Result<&LocalCluster> {
        self.local.as_ref().context("faults can be injected only into a cluster made by `pactfs cluster up`")
    }

    /// Whether the cluster was started for this benchmark, and will be stopped after it.
    pub fn is_own(&self) -> bool {
        self.own
    }

    pub fn path(&self, relative: &str) -> FsPath {
        self.root.join(relative).expect("benchmarks use plain names")
    }

    /// A new client, with connections of its own.
    pub fn admin(&self) -> Result<Client> {
        Ok(Client::connect(&self.config, options())?)
    }

    pub fn user(&self, name: &str) -> Result<Client> {
        Ok(Client::new(Host::current(), self.network_of(Some(name))?, &self.config.roster, options()))
    }

    /// Submits jobs as `user`, or as the administrator.
    pub fn jobs(&self, user: Option<&str>) -> Result<JobClient> {
        Ok(JobClient::new(&Host::current(), &self.network_of(user)?, &self.config.roster, TIMEOUT))
    }

    fn network_of(&self, user: Option<&str>) -> Result<Arc<dyn Network>> {
        let Some(user) = user else { return Ok(Arc::new(TlsNetwork::new(&self.config.credentials)?)) };
        let authority = self.config.authority.as_ref().context("benchmarks need the administrator's client file")?;
        Ok(Arc::new(TlsNetwork::new(&authority.issue(&Identity::new(Role::User, user))?)?))
    }

    /// Makes a folder in which every user may make things.
    pub async fn make_public(&self, admin: &Client, relative: &str) -> Result<FsPath> {
        let folder = self.path(relative);
        admin.mkdir_all(&folder).await?;
        admin.set_attributes(&folder, AttributeChange { mode: Some(0o1777), ..Default::default() }).await?;
        Ok(folder)
    }

    /// Waits until no copying is left over from loading the input.
    pub async fn settle(&self, admin: &Client) -> Result<()> {
        let start = Instant::now();
        while admin.status().await?.under_replicated_blocks != Some(0) {
            ensure!(start.elapsed() < TIMEOUT, "the input's blocks still lack copies; see `pactfs status`");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    /// Removes what the benchmark made from a cluster that will go on.
    pub async fn clean_up(&self, admin: &Client) -> Result<()> {
        if !self.own {
            admin.remove_tree(&self.root).await?;
        }
        admin.close().await;
        Ok(())
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if let Some(Err(error)) = self.local.as_ref().filter(|_| self.own).map(LocalCluster::down) {
            eprintln!("the benchmark's cluster may still be running: {error:#}");
        }
    }
}

/// The `pactfs` that started this program, or else the one beside it.
pub(crate) fn pactfs_program() -> Result<PathBuf> {
    let beside = || Ok(std::env::current_exe()?.with_file_name("pactfs"));
    std::env::var_os("PACTFS_BENCH_PROGRAM").map_or_else(beside, |path| Ok(path.into()))
}

fn options() -> Options {
    Options { timeout: TIMEOUT, ..Options::from_env() }
}

pub(crate) fn submission(spec: &str) -> Result<Submission> {
    Ok(Submission::parse(spec, Path::new("."))?)
}

pub(crate) async fn run_job(jobs: &JobClient, job: &Submission) -> Result<JobStatus> {
    published(jobs.run(job, |_| ()).await?)
}

/// A job that has ended and published nothing is an error.
pub(crate) fn published(status: JobStatus) -> Result<JobStatus> {
    ensure!(status.state == JobState::Published, "{} is {}: {:?}", status.name, status.state, status.error);
    Ok(status)
}

/// Waits for a second since 1970, if one is given.
pub(crate) async fn await_start(second: Option<u64>) -> Result<()> {
    if let Some(start) = second.map(|second| SystemTime::UNIX_EPOCH + Duration::from_secs(second)) {
        tokio::time::sleep(start.duration_since(SystemTime::now()).context("--start-at has passed")?).await;
    }
    Ok(())
}

/// Drops `work` on Ctrl-C or SIGTERM, which stops its cluster.
pub(crate) async fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        result = work => result,
        _ = interrupt.recv() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    }
}

/// The most that a process of this machine has had resident.
pub(crate) fn peak_memory_mib(pid: u32) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak_kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(peak_kib.context("the kernel gives no peak memory")?.parse::<u64>()? >> 10)
}
