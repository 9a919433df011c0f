//! One run's folder, environment, mount and process.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use pactfs_client::{
    CLUSTER_VARIABLE, Client, RUN_VARIABLE, SCRIPT_CLUSTER_VARIABLE, SCRIPT_VARIABLE, TROUBLE_VARIABLE, run_fence,
};
use pactfs_host::Host;
use pactfs_job_api::scripts::{
    ALLOCATION_ARGUMENT, KILL_WAIT, LOGIN_MOUNTS_VARIABLE, SERVE_TERMINAL_FLAG, STEPS_VARIABLE, ScriptEnding,
    ScriptExit, ScriptOrder, ScriptRun, ScriptSpec, ScriptVerdict,
};
use pactfs_job_api::{Counted, ScriptClient};
use pactfs_mount::{HostedMount, Scope};
use pactfs_types::User;
use pactfs_types::site::Site;
use tokio::sync::mpsc::{self, UnboundedReceiver};

use super::alarms;
use super::cpus::HeldCpus;
use super::socket::{RunRights, RunSocket};
use super::steps::Steps;
use super::trouble::CommandTrouble;
use crate::context::{Processes, WorkerContext};
use crate::devices::HeldDevices;
use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::launch::{BatchStart, Launch};
use crate::supervisor::limits::Excess;
use crate::supervisor::pool::Supervisor;
use crate::supervisor::{CommandEnd, Exit};
use crate::work_directory::{AttemptFolder, JobFolder, STEPS_FILE, Scratch, TROUBLE_FILE};
use crate::writeback::WritebackCheck;

/// These describe the place from which a script was submitted, and would mislead it.
const UNINHERITED: [&str; 7] = [
    "PACTFS_TXN",
    "PACTFS_TXN_CLUSTER",
    "PACTFS_MOUNT",
    "PACTFS_MOUNT_TXN",
    "PACTFS_GPU",
    "SLURM_JOB_GPUS",
    "SLURM_STEP_ID",
];

/// A run that has all it needs but its mount.
pub(super) struct PreparedRun {
    pub host: Host,
    pub processes: Arc<Processes>,
    pub run: Arc<ScriptRun>,
    /// With the run's warrant.
    pub client: Client,
    pub site: Site,
    pub home: AttemptFolder,
    user: User,
    pub trouble: Arc<CommandTrouble>,
    pub steps: Arc<Steps>,
    writeback: Arc<WritebackCheck>,
    devices: Arc<HeldDevices>,
    cpus: HeldCpus,
    script: PathBuf,
    fence: String,
    socket: RunSocket,
    /// Holds the script and the sockets.
    _control: Scratch,
}

impl PreparedRun {
    pub async fn new(
        context: &WorkerContext,
        processes: Arc<Processes>,
        folder: Arc<JobFolder>,
        run: Arc<ScriptRun>,
        client: Client,
        scheduler: ScriptClient,
        cpus: HeldCpus,
    ) -> AttemptResult<Self> {
        let (host, id, content) = (context.host.clone(), run.id(), run.body.script.clone());
        let watcher = processes.clone();
        let making = host.blocking(move || {
            let home = folder.script_home(id)?;
            let writeback = watcher.work_directory.watch_writeback(&home.folder.path)?;
            io::Result::Ok((writeback, home, folder.script_folder(id, &content)?))
        });
        let (folders, site, user) = tokio::join!(making, client.site(), client.whoami());
        let user = user?;
        let ((writeback, home, (control, script)), site) = (folders?, site?.unwrap_or_default());
        for path in [run.status.spec.folder.clone(), run.status.stdout_path(), run.status.stderr_path()] {
            if let (Some(tenancy), None) = (&home.tenancy, site.within(&path)) {
                tenancy.spare(path.as_ref())?;
            }
        }
        let devices = Arc::new(take_devices(context, &run.status.spec).await?);
        let trouble = Arc::new(CommandTrouble::new(control.path.join(TROUBLE_FILE)));
        if !run.status.spec.atomic {
            check_disks_before_commits(&host, &client, &writeback, &trouble);
        }
        let steps = Arc::<Steps>::default();
        let rights = RunRights {
            scheduler,
            client: (!run.status.spec.atomic).then(|| client.clone()),
            processes: processes.clone(),
            folder: control.path.clone(),
            account: home.account,
            trouble: trouble.clone(),
            steps: steps.clone(),
            tenancy: home.tenancy.clone(),
            site: site.clone(),
        };
        let socket = RunSocket::serve(&host, rights)?;
        let fence = run_fence(&processes.work_directory.cluster, &run.warrant);
        Ok(Self {
            host,
            processes,
            run,
            client,
            site,
            home,
            user,
            trouble,
            steps,
            writeback,
            devices,
            cpus,
            script,
            fence,
            socket,
            _control: control,
        })
    }

    pub fn spec(&self) -> &ScriptSpec {
        &self.run.status.spec
    }

    /// Whether its disks have lost a write. Call it once nothing more is to be read from them.
    pub async fn check_writeback(&self, has_succeeded: bool) -> io::Result<()> {
        let writeback = self.writeback.clone();
        if has_succeeded {
            writeback.after_success(&self.host).await
        } else {
            writeback.after_failure(&self.host).await
        }
    }

    /// The files for its stdout and its stderr.
    pub fn logs(&self) -> [String; 2] {
        match [self.run.status.stdout_path(), self.run.status.stderr_path()] {
            [log, other] if other == "/dev/stdout" => [log.clone(), log],
            [other, log] if other == "/dev/stderr" => [log.clone(), log],
            logs => logs,
        }
    }

    /// Runs `bash -c` with these `words` as the script would be, on a mount of `scope`. Returns once that has [finished](finish).
    pub async fn run_helper(
        &self,
        scope: Scope,
        words: &[&OsStr],
        stdin: OwnedFd,
        logs: Option<[String; 2]>,
        has_started: impl Fn(),
    ) -> AttemptResult<Exit> {
        let (supervisor, mount) = self.mount(scope).await?;
        // Whoever opens the logs comes before the script, which may remove its folder.
        let folder = if logs.is_some() { self.spec().folder.clone() } else { "/".to_owned() };
        let launch = Launch {
            arguments: ["-c".into()].into_iter().chain(words.iter().map(OsString::from)).collect(),
            environment: self.processes.work_directory.environment.clone(),
            batch: self.launch(logs).batch.map(|batch| BatchStart { folder, ..batch }),
            ..self.processes.work_directory.launch(&self.home, &self.user, 0)
        };
        let (streams, needed) = ([stdin, nothing()?, nothing()?], self.home.tenancy.clone());
        let CommandEnd { exit, .. } =
            self.processes.supervisors.run(supervisor, launch, streams, needed, |_| has_started(), None).await?;
        let finished = finish(&mount).await;
        match exit {
            // That is no more the script's fault than when it is itself killed for it.
            Exit::Excess(Excess::FullDisk(why)) => Err(AttemptError::Interrupted(why)),
            exit => finished.map(|()| exit),
        }
    }

    /// A supervisor whose next command finds `scope` at the site path.
    pub async fn mount(&self, scope: Scope) -> AttemptResult<(Supervisor, HostedMount)> {
        let mut supervisor = self.processes.supervisor_with(Some(self.site.path.as_str().as_ref())).await?;
        let descriptors = supervisor.mount_fuse(self.home.account.is_some()).await?;
        Ok((supervisor, HostedMount::start(scope, descriptors, self.home.account).await?))
    }

    /// `logs` are the files for its stdout and stderr, if it is to write those itself.
    pub fn launch(&self, logs: Option<[String; 2]>) -> Launch {
        let (body, spec) = (&self.run.body, self.spec());
        let environment = self.environment();
        let login_mounts = environment.iter().rfind(|(name, _)| name == LOGIN_MOUNTS_VARIABLE);
        let is_allocation = spec.is_interactive && body.arguments == [ALLOCATION_ARGUMENT];
        let batch = BatchStart {
            site: self.site.to_string(),
            folder: if is_allocation { "/".to_owned() } else { spec.folder.clone() },
            umask: body.umask,
            cpus: self.cpus.numbers.clone(),
            logs,
            empties_logs: !spec.append,
            is_atomic: spec.atomic,
            login_mounts: login_mounts.map(|(_, paths)| paths.clone()).unwrap_or_default(),
            srun: self.processes.work_directory.slurm_commands().join("srun").into(),
        };
        let (program, arguments) = match spec.is_interactive {
            true => (batch.srun.clone(), vec![SERVE_TERMINAL_FLAG.into(), "0".into()]),
            false => {
                (self.script.clone().into(), body.arguments.iter().map(|word| OsStr::from_bytes(word).into()).collect())
            }
        };
        let memory_bytes = if spec.needs.memory_bytes > 0 { spec.needs.memory_bytes } else { spec.memory_max_bytes };
        Launch {
            program,
            arguments,
            environment,
            batch: Some(batch),
            ..self.processes.work_directory.launch(&self.home, &self.user, memory_bytes)
        }
    }

    /// Of two entries with one name, the later counts.
    fn environment(&self) -> Vec<(OsString, OsString)> {
        let (work_directory, user) = (&self.processes.work_directory, &self.run.status.user);
        let mut all: Vec<(OsString, OsString)> = ["USER", "LOGNAME"].map(|name| (name.into(), user.into())).into();
        for entry in &self.run.body.environment {
            let mut parts = entry.splitn(2, |&byte| byte == b'=').map(OsStr::from_bytes);
            if let Some((name, value)) = parts.next().zip(parts.next())
                && !UNINHERITED.iter().any(|&other| name == other)
            {
                all.push((name.into(), value.into()));
            }
        }
        let path = work_directory.path_for_script(all.iter().rfind(|(name, _)| name == "PATH").map(|it| &*it.1));
        let lists = all.iter().filter(|(name, _)| name == CLUSTER_VARIABLE || name == SCRIPT_CLUSTER_VARIABLE);
        let keys = BTreeSet::from_iter(lists.flat_map(|(_, list)| list.as_bytes().split(|&byte| byte == b'\n')));
        let keys = OsStr::from_bytes(&Vec::from_iter(keys).join(&b'\n')).to_owned();
        let mut set = |name: &str, value: OsString| all.push((name.into(), value));
        set("PATH", path);
        set(SCRIPT_CLUSTER_VARIABLE, keys);
        set(SCRIPT_VARIABLE, self.socket.path.clone().into());
        set(RUN_VARIABLE, self.fence.clone().into());
        set(TROUBLE_VARIABLE, self.trouble.reports.clone().into());
        set(STEPS_VARIABLE, self.script.with_file_name(STEPS_FILE).into());
        self.run.status.variables().into_iter().for_each(|(name, value)| set(name, value.into()));
        for (name, numbers) in self.devices.variables() {
            set(name, numbers.into());
            if name == "PACTFS_GPU" && !numbers.is_empty() {
                set("SLURM_JOB_GPUS", numbers.into());
            }
        }
        all
    }

    /// Returns when none of the script's processes is left. If its mount or a command is interrupted they are killed, since what they did
    /// next would rest on a call that should not have failed.
    pub async fn supervise(
        &self,
        supervisor: Supervisor,
        mount: &HostedMount,
        launch: Launch,
        streams: [OwnedFd; 3],
        ordered: UnboundedReceiver<ScriptOrder>,
    ) -> AttemptResult<ScriptEnding> {
        let ((interrupt, mut interruptions), stopped_as) = (mpsc::unbounded_channel(), OnceLock::new());
        let needed = (self.home.tenancy.clone(), self.devices.clone());
        let supervisor = supervisor.reporting_disks_to(self.writeback.clone());
        let running =
            self.processes.supervisors.run(supervisor, launch, streams, needed, drop, Some(&mut interruptions));
        let interrupted = async {
            let error = tokio::select! {
                biased;
                error = mount.interruption() => error,
                error = self.trouble.interruption.wait() => error.clone(),
            };
            stopped_as.get().is_none().then_some(error)
        };
        let CommandEnd { exit, usage, .. } = tokio::select! {
            biased;
            Some(error) = interrupted => return Err(cut_short(&error)),
            ran = running => ran?,
            never = alarms::sound(&self.host, self.spec(), ordered, interrupt, &stopped_as) => match never {},
        };
        let killed = ScriptExit { code: 0, signal: libc::SIGKILL as u8 };
        let (verdict, exit) = match exit {
            Exit::Code(code) => (ScriptVerdict::Exited, ScriptExit { code: code as u8, signal: 0 }),
            Exit::Signal(signal) => (ScriptVerdict::Exited, ScriptExit { code: 0, signal: signal as u8 }),
            Exit::Excess(Excess::Memory(_)) => (ScriptVerdict::OutOfMemory, killed),
            Exit::Excess(Excess::FullDisk(why)) => (ScriptVerdict::Lost(why), killed),
            Exit::Excess(Excess::Other(why)) => (ScriptVerdict::Failed(why), killed),
            Exit::NotStarted(why) => (ScriptVerdict::Failed(why), ScriptExit { code: 1, signal: 0 }),
        };
        let verdict = stopped_as.into_inner().unwrap_or(verdict);
        Ok(ScriptEnding {
            verdict,
            exit,
            cpu_ms: usage.cpu_ms,
            peak_memory_bytes: usage.peak_memory_bytes,
            note: String::new(),
        })
    }
}

/// An ordinary script commits as it goes, and its worker may not live to ask the disks at its end. A later run could then take
/// the zeros of a lost write for finished work. So nothing commits after a loss, and the script is killed.
fn check_disks_before_commits(
    host: &Host,
    client: &Client,
    writeback: &Arc<WritebackCheck>,
    trouble: &Arc<CommandTrouble>,
) {
    let (host, writeback, trouble) = (host.clone(), writeback.clone(), trouble.clone());
    client.check_before_commits(Arc::new(move || {
        let (host, writeback, trouble) = (host.clone(), writeback.clone(), trouble.clone());
        Box::pin(async move {
            let checked = writeback.before_commit(&host).await;
            let checked = checked.map_err(|lost| pactfs_types::Error::corrupt(lost.to_string()));
            checked.inspect_err(|lost| _ = trouble.interruption.set(lost.clone()))
        })
    }));
}

/// The scheduler has counted them as free, so their last holder is on its way out.
async fn take_devices(context: &WorkerContext, spec: &ScriptSpec) -> AttemptResult<HeldDevices> {
    let (mut wanted, deadline) = (Counted::default(), context.host.now() + KILL_WAIT);
    for (kind, &count) in &spec.counted {
        wanted.set(kind, count).map_err(|why| AttemptError::Failed(why.to_string()))?;
    }
    while context.host.now() < deadline {
        if let Some(devices) = context.devices.take(&context.host, &wanted).await? {
            return Ok(devices);
        }
    }
    Err(AttemptError::NoSlot)
}

/// Returns once all that was written to the mount has committed, or is in its transaction.
pub(super) async fn finish(mount: &HostedMount) -> AttemptResult<()> {
    mount.finish().await.map_err(|error| match mount.interruption().now_or_never() {
        Some(interruption) => cut_short(&interruption),
        None => AttemptError::Failed(error.to_string()),
    })
}

fn cut_short(interruption: &pactfs_types::Error) -> AttemptError {
    AttemptError::CutShort(format!("was cut short: {interruption}"))
}

pub(super) fn nothing() -> io::Result<OwnedFd> {
    Ok(File::options().read(true).write(true).open("/dev/null")?.into())
}
