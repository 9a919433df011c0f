//! The work directory: the worker's folders on its own disk, and the accounts and environment that isolate users'
//! commands from each other.
//!
//! ```text
//! FOLDER/bin/             first on the tasks' PATH: see `program`
//! FOLDER/data/N/          one attempt's `$PACTFS_DATA`, in a mount that the worker serves and so must never enter
//! FOLDER/private/         empty: each supervisor mounts room for its own files on it
//! FOLDER/runs/            maps' output that does not fit in memory: see `shuffle`
//! FOLDER/jobs/N/          one job, or one user's batch scripts; only its account may enter
//!     files/              what it ships
//!     ATTEMPT/            a working folder, with its own copies of those files
//!     ATTEMPT.txn         the socket of that attempt's transaction
//!     ATTEMPT.mount/      where it is mounted, if the job asks for that
//!     RUN.script/         a batch script, and the sockets of that run of it; RUN/ is its home
//! ```
//!
//! On a shared cluster the worker is root, so it writes only in folders that no task can change: a working folder is
//! given away last.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fmt::Display;
use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt, chown, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crate::accounts::Accounts;
use pactfs_host::Host;
use pactfs_job_api::submission::{Bundle, EMPTY_FOLDER, folders_of};
use pactfs_mount::groups_of_task_account;
use pactfs_types::User;
use pactfs_types::{Error, check_name};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::accounts::Tenancy;
use crate::config::WorkerConfig;
use crate::loss_probe::LossProbes;
use crate::program::{self, closed_to_others};
use crate::shell::Shell;
use crate::supervisor::launch::{Launch, SCRIPTS_TMP, TaskAccount};
use crate::supervisor::limits::Limits;
use crate::supervisor::{cgroup, strays};
use crate::trees;
use crate::writeback::WritebackCheck;

/// All that a task under another account inherits, since the rest may hold secrets.
const HARMLESS_VARIABLES: [&str; 3] = ["LANG", "LC_ALL", "TZ"];
/// Beside a batch script. It counts that run's steps.
pub(crate) const STEPS_FILE: &str = "steps";
/// Likewise. Its clients report trouble there.
pub(crate) const TROUBLE_FILE: &str = "trouble";
const COPY_BUFFER_BYTES: usize = 64 << 10;

pub(crate) struct WorkDirectory {
    host: Host,
    folder: PathBuf,
    /// The cluster's id.
    pub cluster: String,
    pub bash: PathBuf,
    /// Unless every command must go through bash.
    pub shell: Option<Shell>,
    /// The whole program, and not the courier.
    pub pactfs: PathBuf,
    pub environment: Vec<(OsString, OsString)>,
    /// The limits that every task has.
    pub limits: Limits,
    /// The cgroup below which commands get theirs.
    pub cgroups: Option<PathBuf>,
    pub hides_processes: bool,
    slots: u32,
    accounts: Option<Accounts>,
    job_folders_made: AtomicU64,
    opened: fs::File,
    probes: LossProbes,
}

pub(crate) struct JobFolder {
    folder: Scratch,
    user: Arc<str>,
    pub account: Option<u32>,
    tenancy: Option<Arc<Tenancy>>,
    /// The files below `files/`.
    shipped: BTreeMap<String, Shipped>,
    /// Whether one of those could not be copied, so that attempts must get theirs from the job's bundle.
    is_damaged: AtomicBool,
    /// The folders there, each before those within it.
    subfolders: Vec<String>,
}

/// The file is never synced, and a write that the disk loses later reads as zeros with no error.
struct Shipped {
    checksum: u64,
    is_executable: bool,
}

pub(crate) struct AttemptFolder {
    pub folder: Scratch,
    user: Arc<str>,
    pub account: Option<u32>,
    pub tenancy: Option<Arc<Tenancy>>,
    pub socket: PathBuf,
    /// Outside the working folder, where a task's `rm -r *` would find it.
    pub mount: Option<Scratch>,
}

/// A folder that is removed when this is dropped.
pub(crate) struct Scratch {
    host: Host,
    pub path: PathBuf,
}

fn open_accounts(host: &Host, folder: &Path, ids: Range<u32>, config: &WorkerConfig) -> io::Result<Accounts> {
    if !rustix::process::geteuid().is_root() || ids.start == 0 {
        return Err(io::Error::other("task accounts need a worker that runs as root, and ids above 0"));
    }
    fs::set_permissions(folder, Permissions::from_mode(0o711))?;
    if let Some(closed) = closed_to_others(folder) {
        let closed = closed.display();
        return Err(io::Error::other(format!("task accounts cannot pass through {closed}; run `chmod o+x {closed}`")));
    }
    Accounts::open(host, ids, config)
}

impl WorkDirectory {
    pub fn open(host: &Host, config: &WorkerConfig) -> io::Result<Self> {
        fs::create_dir_all(&config.folder)?;
        let folder = config.folder.canonicalize()?;
        strays::kill_leftovers(&folder.join("jobs"));
        for name in ["bin", "jobs", "private"] {
            _ = trees::remove(&folder.join(name));
            fs::create_dir_all(folder.join(name))?;
            fs::set_permissions(folder.join(name), Permissions::from_mode(0o711))?;
        }
        let pactfs = program::install(&folder.join("bin"), config.task_accounts.is_some(), config.slurm_commands)?;

        let path = std::env::var_os("PATH").unwrap_or_else(|| "/usr/local/bin:/usr/bin:/bin".into());
        let bash = std::env::split_paths(&path).map(|folder| folder.join("bash")).find(|bash| bash.is_file());
        let bash = bash.ok_or_else(|| io::Error::other("tasks are run by bash, which is not on PATH"))?;
        let task_path = std::env::join_paths([folder.join("bin")].into_iter().chain(std::env::split_paths(&path)));
        let is_inherited = |name: &str| match config.task_accounts {
            Some(_) => HARMLESS_VARIABLES.contains(&name),
            None => name != "PATH" && !name.starts_with("PACTFS_"),
        };
        let mut environment: Vec<_> =
            std::env::vars_os().filter(|(name, _)| is_inherited(&name.to_string_lossy())).collect();
        environment.push(("PATH".into(), task_path.map_err(io::Error::other)?));

        let accounts = config.task_accounts.clone().map(|ids| open_accounts(host, &folder, ids, config)).transpose()?;
        let disk = rustix::fs::statvfs(&folder)?;
        let half_of_disk = Some(disk.f_blocks * disk.f_frsize / 2).filter(|&bytes| bytes > 0);
        let scratch_bytes = config.task_scratch_bytes.or(half_of_disk).unwrap_or(u64::MAX);
        let without = |error: &io::Error| tracing::warn!(%error, "tasks get no cgroups, and are watched instead");
        Ok(Self {
            host: host.clone(),
            limits: Limits { memory_bytes: None, processes: config.task_processes, scratch_bytes },
            cgroups: config.owns_cgroup.then(cgroup::take_own).and_then(|own| own.inspect_err(without).ok()),
            hides_processes: config.hides_processes,
            slots: config.slots,
            cluster: config.cluster.clone(),
            opened: fs::File::open(&folder)?,
            probes: LossProbes::default(),
            shell: Shell::observe(&bash, &environment),
            folder,
            bash,
            pactfs,
            environment,
            accounts,
            job_folders_made: AtomicU64::new(0),
        })
    }

    /// A job may set its own `PATH`, but its tasks must still find our `pactfs` first.
    pub fn path_before(&self, jobs_path: impl AsRef<OsStr>) -> OsString {
        [self.folder.join("bin").as_os_str(), jobs_path.as_ref()].join(":".as_ref())
    }

    /// The same for a batch script, which must find our `sbatch` and its kin first too. With no `PATH` it gets a task's.
    pub fn path_for_script(&self, own: Option<&OsStr>) -> OsString {
        let tasks = || self.environment.iter().rfind(|(name, _)| name == "PATH").expect("it is always set").1.clone();
        let rest = own.map_or_else(tasks, |own| self.path_before(own));
        [self.slurm_commands().into_os_string(), rest].join(":".as_ref())
    }

    pub fn slurm_commands(&self) -> PathBuf {
        self.folder.join("bin").join(program::SLURM_FOLDER)
    }

    /// Starts bash in `folder`, with no arguments. A `memory_bytes` of 0 is no limit.
    pub fn launch(&self, folder: &AttemptFolder, user: &User, memory_bytes: u64) -> Launch {
        // One more, so that a single task meets its own limit first, and is told so.
        let processes_max = u64::from(self.limits.processes) * (u64::from(self.slots) + 1);
        Launch {
            program: self.bash.clone().into(),
            arguments: Vec::new(),
            shortcut: None,
            is_wrapped: false,
            environment: Vec::new(),
            folder: folder.folder.path.clone().into(),
            shown_at_site: None,
            served: None,
            batch: None,
            outputs: Vec::new(),
            account: folder.account.map(|id| TaskAccount {
                id,
                name: folder.user.to_string(),
                groups: groups_of_task_account(user),
                processes_max,
            }),
            limits: Limits { memory_bytes: Some(memory_bytes).filter(|&bytes| bytes > 0), ..self.limits },
            cgroups: self.cgroups.clone().map(Into::into),
        }
    }

    /// Starts to watch for lost writes, on behalf of the command that will have this `folder`. It blocks.
    pub fn watch_writeback(&self, folder: &Path) -> io::Result<Arc<WritebackCheck>> {
        WritebackCheck::begin(folder, self.probes.for_disk_of(self.opened.as_fd()))
    }

    pub fn has_accounts(&self) -> bool {
        self.accounts.is_some()
    }

    pub fn private(&self) -> PathBuf {
        self.folder.join("private")
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// For sorts and merges that do not fit in memory.
    pub fn scratch(&self) -> PathBuf {
        self.folder.join("jobs")
    }

    /// It blocks.
    pub fn job_folder(&self, user: &str, mut bundle: Bundle) -> io::Result<JobFolder> {
        let tenancy = self.accounts.as_ref().map(|accounts| accounts.enter(user)).transpose()?.map(Arc::new);
        let account = tenancy.as_ref().map(|tenancy| tenancy.id);
        let subfolders = folders_of(&bundle).map_err(io::Error::other)?.into_iter().map(str::to_owned).collect();
        let path = self.folder.join(format!("jobs/{}", self.job_folders_made.fetch_add(1, Ordering::Relaxed)));
        let folder = Scratch::create(&self.host, path)?;
        // The submitter wrote these names.
        bundle.keys().flat_map(|name| name.split('/')).try_for_each(check_name).map_err(io::Error::other)?;
        bundle.retain(|name, _| !name.ends_with(EMPTY_FOLDER));
        for (name, file) in &bundle {
            let (path, mode) = (folder.path.join("files").join(name), if file.executable { 0o500 } else { 0o400 });
            let created = DirBuilder::new().recursive(true).mode(0o700).create(path.parent().expect("just joined"));
            let created =
                created.and_then(|()| fs::File::options().write(true).create_new(true).mode(mode).open(&path));
            created.map_err(|why| blame_name(name, why))?.write_all(&file.content)?;
        }
        if account.is_some() {
            chown(&folder.path, None, account)?;
            fs::set_permissions(&folder.path, Permissions::from_mode(0o710))?;
        }
        let shipped = bundle
            .into_iter()
            .map(|(name, file)| (name, Shipped { checksum: xxh3_64(&file.content), is_executable: file.executable }))
            .collect();
        Ok(JobFolder { folder, user: user.into(), account, tenancy, shipped, is_damaged: false.into(), subfolders })
    }
}

/// Names that cannot be on a disk together are the job's fault, and anything else is the worker's.
fn blame_name(name: &str, error: io::Error) -> io::Error {
    use io::ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory};
    match error.kind() {
        AlreadyExists | InvalidFilename | NotADirectory => {
            io::Error::other(Error::invalid(format!("cannot unpack {name}: {error}")))
        }
        _ => error,
    }
}

impl JobFolder {
    /// Whether a working folder holds a name that was not shipped and is not hidden. It blocks.
    pub fn has_made_files(&self, working_folder: &Path) -> bool {
        let is_shipped = |name: &str| {
            self.shipped.contains_key(name) || self.subfolders.binary_search_by_key(&name, String::as_str).is_ok()
        };
        let mut names = fs::read_dir(working_folder).into_iter().flatten().flatten().map(|entry| entry.file_name());
        names.any(|name| name.to_str().is_none_or(|name| !name.starts_with('.') && !is_shipped(name)))
    }

    /// It blocks.
    pub fn script_home(&self, run: impl Display) -> io::Result<AttemptFolder> {
        let (tmp, home) =
            (self.folder.path.join(format!("{run}.tmp")), self.attempt_folder(run, false, None, |_| Ok(()))?.0);
        DirBuilder::new().mode(0o700).create(&tmp)?;
        chown(&tmp, self.account, self.account)?;
        fs::rename(tmp, home.folder.path.join(SCRIPTS_TMP)).map(|()| home)
    }

    /// A folder that only we may change, and in it a file with this `script`. It blocks.
    pub fn script_folder(&self, run: impl Display, script: &[u8]) -> io::Result<(Scratch, PathBuf)> {
        let folder = Scratch::create(&self.folder.host, self.folder.path.join(format!("{run}.script")))?;
        fs::set_permissions(&folder.path, Permissions::from_mode(0o711))?;
        for name in [STEPS_FILE, TROUBLE_FILE] {
            write_for(self.account, &folder.path.join(name), io::empty(), false)?;
        }
        let path = folder.path.join("slurm_script");
        write_for(self.account, &path, script, true).map(|()| (folder, path))
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// The shipped files come from `bundle`, if there is one. `watch` is called before anything is written. It blocks.
    pub fn attempt_folder<W>(
        &self,
        attempt: impl Display,
        mounts: bool,
        bundle: Option<Bundle>,
        watch: impl FnOnce(&Path) -> io::Result<W>,
    ) -> io::Result<(AttemptFolder, W)> {
        let folder = Scratch::create(&self.folder.host, self.folder.path.join(attempt.to_string()))?;
        let watching = watch(&folder.path)?;
        let subfolders = Vec::from_iter(self.subfolders.iter().map(|name| folder.path.join(name)));
        subfolders.iter().try_for_each(fs::create_dir)?;
        for (name, shipped) in &self.shipped {
            let (from, to) = (self.folder.path.join("files").join(name), folder.path.join(name));
            match bundle.as_ref().and_then(|bundle| bundle.get(name)) {
                Some(file) => write_for(self.account, &to, &file.content[..], file.executable)?,
                None => fs::File::open(from)
                    .and_then(|original| shipped.copy(original, &to, self.account))
                    .inspect_err(|_| self.is_damaged.store(true, Ordering::Relaxed))?,
            }
        }
        let beside = |suffix| self.folder.path.join(format!("{attempt}.{suffix}"));
        let mount = mounts.then(|| Scratch::create(&self.folder.host, beside("mount"))).transpose()?;
        if self.account.is_some() {
            let mut given = subfolders.iter().chain(mount.iter().chain([&folder]).map(|scratch| &scratch.path));
            given.try_for_each(|path| chown(path, self.account, self.account))?;
        }
        let made = AttemptFolder {
            user: self.user.clone(),
            account: self.account,
            tenancy: self.tenancy.clone(),
            socket: beside("txn"),
            folder,
            mount,
        };
        Ok((made, watching))
    }
}

impl Shipped {
    /// A link would let one attempt change what the next one gets, and `gunzip` refuses a file that has one.
    fn copy(&self, from: impl Read, to: &Path, account: Option<u32>) -> io::Result<()> {
        let mut original = Hashing(from, Xxh3::new());
        write_for(account, to, io::BufReader::with_capacity(COPY_BUFFER_BYTES, &mut original), self.is_executable)?;
        match original.1.digest() == self.checksum {
            true => Ok(()),
            false => Err(io::Error::other("the worker's disk has damaged a file that the job ships")),
        }
    }
}

struct Hashing<R>(R, Xxh3);

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&bytes| self.1.update(&buffer[..bytes]))
    }
}

fn write_for(account: Option<u32>, to: &Path, mut content: impl Read, is_executable: bool) -> io::Result<()> {
    let mut copy = fs::File::create_new(to)?;
    io::copy(&mut content, &mut copy)?;
    copy.set_permissions(Permissions::from_mode(if is_executable { 0o755 } else { 0o644 }))?;
    fchown(&copy, account, account)?;
    if is_executable {
        // It cannot be run while it is open for writing, as it is in any supervisor that another thread is just starting.
        // The first lock lasts until all of those have closed it.
        copy.lock()?;
        drop(copy);
        fs::File::open(to)?.lock_shared()?;
    }
    Ok(())
}

impl Scratch {
    fn create(host: &Host, path: PathBuf) -> io::Result<Self> {
        DirBuilder::new().mode(0o700).create(&path)?;
        Ok(Self { host: host.clone(), path })
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let path = std::mem::take(&mut self.path);
        drop(self.host.blocking(move || {
            // The processes of a stopped attempt may write for a moment longer.
            let removed = trees::remove(&path).or_else(|_| {
                std::thread::sleep(Duration::from_millis(200));
                trees::remove(&path)
            });
            if let Err(error) = removed {
                tracing::warn!(%error, folder = %path.display(), "leaving a task's folder behind");
            }
        }));
    }
}
