//! Staging out: the files that a stage's `outputs` name are copied from the working folder to `$PACTFS_OUT`, in the
//! attempt's transaction.
//!
//! They cannot conflict with other tasks' outputs. Folders are made as by `mkdir -p`, which merges at commit, and are
//! never looked at in the transaction. Files and links are made under names that must be free, so the only way to lose
//! is for another task to have left the same name. That is a *clash*, which no retry can mend.
//!
//! A file's id names the transaction that made it, and each attempt [signs](pactfs_job_api::job::JobId::signature) its
//! transaction with its task's name. So a clash can name the other task at the cost of one look.

mod rights;
pub(crate) mod write_behind;

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::{Files, Staged, Transaction};
use pactfs_host::Host;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::JobId;
use pactfs_job_api::win::Win;
use pactfs_types::User;
use pactfs_types::op::{Answer, AttributeChange, IfExists, Kind, Op, Stat, WriteAt};
use pactfs_types::{ErrorKind, FsPath};
use tokio::sync::Mutex;

use self::write_behind::{SEGMENT_BYTES, UploadedSegment, WriteBehind, read_range};
use crate::error::{AttemptError, AttemptResult};
use crate::units::mib;
use crate::working_folder::{OutputEntries, OutputEntry, WorkingFolder};

const FILES_AT_ONCE: usize = 8;
const SEGMENTS_AT_ONCE: usize = 8;
const SMALL_BYTES_MAX: u64 = 4 << 20;
const ENTRIES_PER_REQUEST: usize = 512;
/// They go into the task's record. Beyond this only their digests do.
const OLDER_TARGETS_BYTES_MAX: usize = 32 << 10;

/// As on Linux.
const LINKS_FOLLOWED_MAX: u32 = 40;

/// What one attempt puts in its job's output.
pub(crate) struct Outputs<'a> {
    /// With the submitter's rights, and outside the attempt's transaction.
    outside: &'a Files,
    user: Arc<User>,
    job: JobId,
    /// The task, as messages name it.
    task: String,
    /// Each path, and whether it is a folder.
    paths: Vec<(FsPath, bool)>,
}

/// A link to `$PWD/x` or `$PACTFS_DATA/x` looks right to its task, and the job would publish it in place of the bytes. So
/// does one that gets there by a relative path, or that leads to a file which `outputs` leaves out. It blocks.
pub(crate) fn refuse_local_links(
    places: &LocalPlaces,
    folder: &WorkingFolder,
    entries: &OutputEntries,
) -> AttemptResult<()> {
    let is_local = |name: &&String| {
        matches!(entries[*name], OutputEntry::Link { .. }) && leads_to_local(places, folder, entries, name)
    };
    let Some(name) = entries.keys().find(is_local) else { return Ok(()) };
    Err(AttemptError::Failed(format!(
        "left {name:.200} as a link into its working folder or $PACTFS_DATA, which would lead nowhere once published; \
         copy the file, link to it by its path in pactfs, or name it in `outputs` too and link to it by a relative path"
    )))
}

/// The targets of links that this machine has had since before the job `began`, and that so are no result of it. It blocks.
pub(crate) fn older_targets(
    places: &LocalPlaces,
    folder: &WorkingFolder,
    entries: &OutputEntries,
    began: Duration,
) -> Vec<PathBuf> {
    let targets = entries
        .values()
        .filter_map(|it| if let OutputEntry::Link { target } = it { Some(Path::new(target)) } else { None });
    // We must never enter a mount that we serve.
    let is_plain =
        |it: &&Path| it.is_absolute() && !it.starts_with(&places.worker) && it.iter().all(|name| name != "..");
    let older = BTreeSet::from_iter(targets.filter(is_plain)).into_iter().filter(|it| folder.machine_had(it, began));
    let older = Vec::from_iter(older.take(Win::DIGESTED_PATHS_MAX).map(|it| PathBuf::from_iter(it.components())));
    if older.iter().map(|target| target.as_os_str().len()).sum::<usize>() <= OLDER_TARGETS_BYTES_MAX {
        return older;
    }
    older.iter().map(|target| Win::digested_path(&target.to_string_lossy()).into()).collect()
}

/// Those that this machine lacks, or [a stand-in](Win::ALL_MISSING) if a record has no room for them. It blocks.
pub(crate) fn missing_targets(targets: Vec<PathBuf>) -> Vec<PathBuf> {
    let is_missing = |it: &PathBuf| it.metadata().is_err_and(|error| error.kind() != io::ErrorKind::PermissionDenied);
    let missing = Vec::from_iter(BTreeSet::from_iter(targets).into_iter().filter(is_missing));
    let bytes: usize = missing.iter().map(|target| target.as_os_str().len()).sum();
    if bytes <= OLDER_TARGETS_BYTES_MAX { missing } else { vec![Win::ALL_MISSING.into()] }
}

fn mtime_ns(metadata: &Metadata) -> i64 {
    metadata.mtime().saturating_mul(1_000_000_000).saturating_add(metadata.mtime_nsec())
}

/// Folders on the worker.
pub(crate) struct LocalPlaces {
    pub worker: PathBuf,
    pub working: PathBuf,
    /// Where tasks see the filesystem.
    pub mounts: Vec<PathBuf>,
}

/// A link to something that is not here at all may be meant for another task's output, or for what lies beside the job's.
fn leads_to_local(places: &LocalPlaces, folder: &WorkingFolder, entries: &OutputEntries, link: &str) -> bool {
    let (mut at, mut names) = (places.working.clone(), Vec::from_iter(link.rsplit('/')));
    let (mut has_left, mut links_followed) = (false, 0);
    while let Some(name) = names.pop() {
        match name {
            "" | "." => continue,
            ".." => _ = at.pop(),
            name => at.push(name),
        }
        let Ok(below) = at.strip_prefix(&places.working) else {
            has_left = true;
            if places.mounts.iter().any(|mount| at.starts_with(mount)) {
                return true;
            }
            continue;
        };
        match below.to_str().and_then(|below| entries.get(below)) {
            _ if has_left => return true,
            Some(OutputEntry::Link { target }) if target.starts_with('/') => {
                return Path::new(target).starts_with(&places.worker);
            }
            Some(OutputEntry::Link { .. }) if links_followed == LINKS_FOLLOWED_MAX => return false,
            Some(OutputEntry::Link { target }) => {
                at.pop();
                names.extend(target.rsplit('/'));
                links_followed += 1;
            }
            None if at != places.working => return folder.has(below),
            _ => {}
        }
    }
    false
}

impl<'a> Outputs<'a> {
    pub fn new(outside: &'a Files, user: &User, job: JobId, task: String) -> Self {
        Self { outside, user: user.clone().into(), job, task, paths: Vec::new() }
    }

    /// For a file that the caller writes itself.
    pub fn include(&mut self, file: FsPath) {
        self.paths.push((file, false));
    }

    /// The link that names this task as the author of `txn`. It must be part of the commit.
    pub fn signature(&self, txn: &Transaction) -> Op {
        Op::Symlink { target: self.task.clone(), path: self.job.signature(txn.id()) }
    }

    /// Returns how many bytes it stored.
    pub async fn store(
        &mut self,
        host: &Host,
        txn: &Transaction,
        folder: WorkingFolder,
        entries: OutputEntries,
        write_behind: &mut WriteBehind,
        bytes_max: u64,
    ) -> AttemptResult<u64> {
        let sizes = entries.values().map(|entry| if let OutputEntry::File { bytes } = entry { *bytes } else { 0 });
        // A sparse file takes no scratch space, and could keep us sending zeros for ever.
        let bytes = sizes.fold(0, u64::saturating_add);
        if bytes > bytes_max {
            let why = format!("left {} of outputs, and its worker's --task-scratch is {}", mib(bytes), mib(bytes_max));
            return Err(AttemptError::Failed(why));
        }
        failpoint("storing-outputs").await;
        let (large_segments, folder, mut placed) = (&Mutex::new(()), Arc::new(folder), Vec::new());
        for (name, entry) in entries {
            let path = self.job.out().join(&name)?;
            self.paths.push((path.clone(), matches!(entry, OutputEntry::Folder { .. })));
            placed.push((name, path, entry));
        }
        let stored = stream::iter(placed).map(|(name, path, entry)| {
            let early = write_behind.take(&name);
            store_entry(host, txn, (folder.clone(), self.user.clone()), (name, path, entry), early, large_segments)
        });
        let ops: Vec<Vec<Op>> = stored.buffered(FILES_AT_ONCE).try_collect().await?;
        for some in ops.chunks(ENTRIES_PER_REQUEST) {
            txn.run(some.concat()).await?;
        }
        // `mkdir -p` follows a link that another task has left. One that comes after this look is a conflict.
        self.check(|is_folder| is_folder).await.map(|()| bytes)
    }

    /// Gives the clash that lies behind `error`, if there is one.
    pub async fn explain(&self, error: AttemptError) -> AttemptError {
        match error {
            AttemptError::Failed(..) | AttemptError::Conflicted(..) => {
                self.check(|_| true).await.err().unwrap_or(error)
            }
            _ => error,
        }
    }

    /// Fails if another task has committed something that is in the way.
    async fn check(&self, is_wanted: impl Fn(bool) -> bool) -> AttemptResult<()> {
        let wanted: Vec<_> = self.paths.iter().filter(|(_, is_folder)| is_wanted(*is_folder)).collect();
        for some in wanted.chunks(ENTRIES_PER_REQUEST) {
            let looks = some.iter().map(|(path, _)| vec![Op::Stat { path: path.clone(), follow: false }]);
            for ((path, is_folder), found) in some.iter().zip(self.outside.run_steps(looks.collect()).await?) {
                if let Ok([Answer::Stat(found)]) = found.as_deref()
                    && !(*is_folder && found.kind == Kind::Dir)
                {
                    self.check_maker(path, found).await?;
                }
            }
        }
        Ok(())
    }

    async fn check_maker(&self, path: &FsPath, found: &Stat) -> AttemptResult<()> {
        let other = match self.outside.lstat(&self.job.signature(found.inode.txn)).await {
            Err(error) if error.kind == ErrorKind::NotFound => None,
            signature => signature?.target,
        };
        if other.as_ref() == Some(&self.task) {
            return Err(AttemptError::Failed("found the outputs of another attempt at its task".to_owned()));
        }
        let (name, other) =
            (path.below(&self.job.out()).unwrap_or_default(), other.as_deref().unwrap_or("another task"));
        Err(AttemptError::Hopeless(format!(
            "left {name} in the output, and so did {other}; give each task's files names of their own, \
             for instance with $PACTFS_TASK"
        )))
    }
}

/// Uploads a file's bytes, and returns the operations that make the entry.
async fn store_entry(
    host: &Host,
    txn: &Transaction,
    (folder, user): (Arc<WorkingFolder>, Arc<User>),
    (name, path, entry): (String, FsPath, OutputEntry),
    early: Vec<UploadedSegment>,
    large_segments: &Mutex<()>,
) -> AttemptResult<Vec<Op>> {
    Ok(match entry {
        // Other tasks must be able to add to it.
        OutputEntry::Folder { mode } => vec![Op::Mkdir { path, parents: true, mode: Some(mode | 0o700) }],
        OutputEntry::Link { target } => vec![Op::Symlink { target, path }],
        OutputEntry::File { bytes } => {
            let open = move || {
                let (file, metadata) = folder.open_file(&name)?;
                let kept = rights::of_output(&folder, &user, &file, &metadata);
                io::Result::Ok((file, metadata, kept?))
            };
            let (file, metadata, (mode, acls, group)) = host.blocking(open).await?;
            let staged = upload(host, txn, file, bytes, early, large_segments).await?;
            if staged.bytes != bytes || metadata.len() != bytes {
                let name = path.name().unwrap_or_default();
                return Err(AttemptError::Failed(format!("left {name}, which something went on changing")));
            }
            let change =
                AttributeChange { mtime_ns: Some(mtime_ns(&metadata)), group, ..AttributeChange::of_copy(mode, acls) };
            let create = Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: Some(mode) };
            let write = (bytes > 0).then(|| staged.write_op(&path, WriteAt::Offset(0)));
            [create].into_iter().chain(write).chain([Op::SetAttributes { path, change }]).collect()
        }
    })
}

/// Uploads the segments that were not stored early, or have changed since.
async fn upload(
    host: &Host,
    txn: &Transaction,
    file: File,
    bytes: u64,
    early: Vec<UploadedSegment>,
    large_segments: &Mutex<()>,
) -> AttemptResult<Staged> {
    let (file, mut early) = (&Arc::new(file), early.into_iter());
    let segments = stream::iter((0..bytes).step_by(SEGMENT_BYTES as usize)).map(|offset| {
        let (early, bytes) = (early.next(), SEGMENT_BYTES.min(bytes - offset));
        async move {
            if let Some((early, file)) = early.map(|early| (early, file.clone()))
                && let Some(staged) = host.blocking(move || early.confirm(&file, offset)).await
                && txn.is_stored(&staged).await
            {
                return Ok(staged);
            }
            // It is held whole in memory, and blocks already upload side by side.
            let _turn = if bytes > SMALL_BYTES_MAX { Some(large_segments.lock().await) } else { None };
            let file = file.clone();
            match host.blocking(move || read_range(&file, offset, bytes)).await {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Staged::default()),
                data => AttemptResult::Ok(txn.stager(None).finish_with(data?.into()).await?),
            }
        }
    });
    let join = async |mut whole: Staged, segment: Staged| {
        whole.bytes += segment.bytes;
        whole.pieces.extend(segment.pieces);
        Ok(whole)
    };
    segments.buffered(SEGMENTS_AT_ONCE).try_fold(Staged::default(), join).await
}
