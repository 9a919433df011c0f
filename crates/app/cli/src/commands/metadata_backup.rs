//! `admin backup`: streaming a checkpoint of the metadata into a file, and listing, checking and deleting backups.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{BufReader, Read};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context as _, Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::future::join;
use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::metadata_backup::{BACKUP_SNAPSHOT_PREFIX, BackupManifest, BackupRequest, BackupResponse, backup_of};
use pactfs_types::op::{IfExists, NamedSnapshot, Op, Removal, SYSTEM_FOLDER};
use pactfs_types::{Error, ErrorKind, FsPath};
use serde_json::{Value, json};

use super::asking::{UNEXPECTED, require_finalized};
use crate::backup_file::{BackupReader, BackupWriter};
use crate::context::Threads::One;
use crate::context::{Context, refuse_under_transaction};
use crate::output::{self, row, table};
use crate::units;

/// A failover makes a backup start again.
const TRIES_MAX: u32 = 5;
/// Follows the name of a file that is being written, and is followed by a few random letters.
const PARTIAL: &str = ".partial-";

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct MetadataBackupArgs {
    /// A new file on this machine. With --keep, a folder
    #[arg(required = true)]
    file: Option<PathBuf>,
    /// What `backup list` and `backup delete` call it [default: the file's name]
    #[arg(long)]
    name: Option<String>,
    /// Write NAME-TIME in the folder, and then delete all but the newest N backups that are so named, with their files
    #[arg(long, value_name = "N")]
    keep: Option<NonZeroUsize>,
    #[command(subcommand)]
    other: Option<MetadataBackupCommand>,
}

#[derive(Subcommand)]
enum MetadataBackupCommand {
    /// List the backups whose blocks are kept
    #[command(after_help = "Example:\n  pactfs admin backup list --json")]
    List,
    /// Stop keeping a backup's blocks. Its file is then of little use, and is yours to remove
    #[command(after_help = "Example:\n  pactfs admin backup delete 2027-01-05")]
    Delete {
        /// Its name. If several have that, its NAME@POSITION, as `backup list` shows it
        name: String,
    },
    /// Read a backup's file, and say whether it is whole. It needs no cluster
    #[command(after_help = "Example:\n  pactfs admin backup check /backups/2027-01-05")]
    Check { file: PathBuf },
}

impl MetadataBackupArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        match &self.other {
            None => context.with_client(One, async |client| self.create(context, client).await),
            Some(MetadataBackupCommand::List) => context.with_client(One, async |client| list(context, client).await),
            Some(MetadataBackupCommand::Delete { name }) => context.with_client(One, async |client| {
                refuse_under_transaction("deleting a backup")?;
                delete(client, name).await
            }),
            Some(MetadataBackupCommand::Check { file }) => {
                let manifest = check(file)?;
                context.report(&describe(&manifest), || format!("{} is whole", in_words(&manifest)))
            }
        }
    }

    async fn create(&self, context: &Context, client: &Client) -> Result<()> {
        refuse_under_transaction("a backup")?;
        require_finalized(client, "a backup of the metadata").await?;
        let path = std::path::absolute(self.file.as_ref().expect("it is required"))?;
        let series = self.name.as_deref().or(path.file_name().and_then(|name| name.to_str()));
        let series = series.context("give the backup a --name")?;
        // So fine that runs which are started together do not share a name.
        let dated = format!("{series}-{}", humantime::format_rfc3339_nanos(SystemTime::now()));
        let (file, name) = if self.keep.is_some() { (path.join(&dated), &*dated) } else { (path.clone(), series) };
        ensure!(!file.exists(), "{} exists already, and a backup never replaces a file", file.display());
        let mut tries = 1;
        let manifest = loop {
            let is_interruption = |error: &Error| error.kind == ErrorKind::Expired;
            match write(client, &file, name).await {
                Err(error) if error.downcast_ref().is_some_and(is_interruption) && tries < TRIES_MAX => tries += 1,
                written => break written.with_context(|| format!("cannot write the backup {}", file.display()))?,
            }
            output::note("the backup was interrupted by a failover or a long pause; starting again");
        };
        if let Some(keep) = self.keep {
            prune(client, &path, series, &manifest, keep).await.map_err(|error| {
                Error::unknown(format!(
                    "{} is written, but not all older backups were deleted: {error:#}",
                    file.display()
                ))
            })?;
        }
        context.announce(&describe(&manifest), || {
            format!(
                "wrote backup {name}, of {} files, to {}\nIt holds no file's bytes: the datanodes keep those until \
                 `pactfs admin backup delete {name}@{}`.",
                manifest.files,
                file.display(),
                manifest.position
            )
        })
    }
}

/// The file gets its last record only when its blocks are kept, and its name only when it is durable.
async fn write(client: &Client, file: &Path, name: &str) -> Result<BackupManifest> {
    let (folder, file_name) = file.parent().zip(file.file_name()).context("it is not a file")?;
    let partial = tempfile::Builder::new().prefix(&format!("{}{PARTIAL}", file_name.display())).tempfile_in(folder)?;
    // The lock tells `prune` that this run is alive. Some filesystems have none, and then its partial file may be removed.
    _ = partial.as_file().try_lock();
    // If the folder is in this cluster, by whatever mount, then the rows have this name.
    partial.as_file().sync_all()?;
    let own_name = partial.path().file_name().unwrap_or_default().as_encoded_bytes();
    let id = rand::random();
    let BackupResponse::Begun(manifest) = ask(client, BackupRequest::Begin { id, name: name.to_owned() }).await? else {
        bail!(UNEXPECTED)
    };
    let mut writer = BackupWriter::new(output::byte_progress(None).wrap_write(partial.as_file()), &manifest)?;
    let mut answer = ask(client, BackupRequest::Rows { id, after: None }).await?;
    loop {
        let BackupResponse::Rows(rows) = answer else { bail!(UNEXPECTED) };
        ensure!(
            !rows.iter().any(|row| row.key.ends_with(own_name)),
            "its folder is stored in this very cluster, and would be lost with it; use another"
        );
        let Some(last) = rows.last().map(|row| (row.key.clone(), row.end)) else { break };
        // The next page is asked for first, so that the coordinator reads it while this one is compressed.
        let ahead = ask(client, BackupRequest::Rows { id, after: Some(last) });
        let (ahead, written) = join(ahead, async { writer.add(rows) }).await;
        written?;
        answer = ahead?;
    }
    partial.as_file().sync_all()?;
    // Full namenodes may refuse this and yet keep the backup. Its partial file then has to tell.
    let mark = unfinished_mark(&manifest.snapshot_name())?;
    let folder_of_marks = Op::Mkdir { path: FsPath::root().join(SYSTEM_FOLDER)?, parents: true, mode: Some(0o755) };
    _ = client
        .run(vec![folder_of_marks, Op::Create { path: mark.clone(), if_exists: IfExists::Keep, mode: Some(0o600) }])
        .await;
    let (kept, partial_path) =
        (ask(client, BackupRequest::Keep { id, manifest: manifest.clone() }).await, partial.path().to_owned());
    let is_unanswered = |error: &Error| matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Unknown);
    let finished = match kept {
        Err(error) if !error.downcast_ref().is_some_and(is_unanswered) => {
            remove_mark(client, mark).await;
            return Err(error);
        }
        kept => kept.and_then(move |_| Ok(writer.finish()?)),
    };
    let named = finished.and_then(|()| {
        partial.as_file().sync_all()?;
        Ok(partial.persist_noclobber(file).map_err(|refusal| refusal.error)?)
    });
    if let Err(error) = named {
        // By this `prune` knows that the backup was never finished. Another run may have removed the first.
        if !file.exists() {
            _ = File::create(partial_path);
        }
        bail!(Error::unknown(format!("{error:#}; the cluster may list it as {name}@{}", manifest.position)));
    }
    File::open(folder)?.sync_all()?;
    remove_mark(client, mark).await;
    Ok(manifest)
}

/// An empty file that the cluster has from before it lists a backup until that backup's file is durable. Files may be moved
/// away, so only this can tell `prune` that a listed backup may have none.
fn unfinished_mark(snapshot: &str) -> Result<FsPath, Error> {
    FsPath::root()
        .join(&format!("{SYSTEM_FOLDER}/unfinished-backup-{:.16}", blake3::hash(snapshot.as_bytes()).to_hex()))
}

/// A mark that stays only makes `prune` keep one backup more.
async fn remove_mark(client: &Client, mark: FsPath) {
    _ = client.run(vec![Op::Remove { path: mark, what: Removal::File }]).await;
}

/// Leaves the `keep` newest of the series that the cluster lists, wherever their files are, and also the `keep` newest that
/// lie whole in the folder. What killed commands have left goes too.
async fn prune(
    client: &Client,
    folder: &Path,
    series: &str,
    newest: &BackupManifest,
    keep: NonZeroUsize,
) -> Result<()> {
    let is_of_series = |name: &str| {
        let time = name.strip_prefix(series).and_then(|rest| rest.strip_prefix('-'));
        time.is_some_and(|time| time.ends_with('Z') && humantime::parse_rfc3339(time).is_ok())
    };
    check(&folder.join(&newest.name))?;
    let files = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut files = files.collect::<Result<BTreeSet<_>>>()?;
    // What a living run is writing is left alone, and does not count yet.
    let is_locked = |file: &str| {
        File::open(folder.join(file)).is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
    };
    let living = Vec::from_iter(files.extract_if(.., |file| meant_name(file).is_some() && is_locked(file)));
    let mut snapshots = client.snapshots().await?;
    snapshots.retain(|it| !living.iter().any(|file| meant_name(file) == backup_of(&it.name)));
    snapshots.sort_by_key(|it| Reverse(it.position));
    let listed = Vec::from_iter(snapshots.iter().filter_map(|it| Some((backup_of(&it.name)?, it))));

    let (mut finished, mut whole, mut doomed) = (1, 1, Vec::new());
    for &(name, snapshot) in listed.iter().filter(|(name, it)| is_of_series(name) && it.position < newest.position) {
        let was_killed = !files.contains(name) && files.iter().any(|file| meant_name(file) == Some(name));
        let is_whole =
            whole < keep.get() && check(&folder.join(name)).is_ok_and(|it| it.snapshot_name() == snapshot.name);
        if was_killed || (finished >= keep.get() && !is_whole) {
            doomed.push((name, &snapshot.name));
        }
        let is_finished = is_whole || !(was_killed || client.exists(&unfinished_mark(&snapshot.name)?).await?);
        (finished, whole) = (finished + usize::from(is_finished), whole + usize::from(is_whole));
    }

    let is_older = |name: &str| is_of_series(name) && *name < *newest.name;
    let is_ours = |file: &str| open(&folder.join(file)).is_ok_and(|(_, it)| it.filesystem == newest.filesystem);
    let stays_listed =
        |meant: &str| listed.iter().any(|(name, it)| *name == meant && !doomed.contains(&(name, &it.name)));
    let goes = |file: &str| match meant_name(file) {
        Some(name) => is_older(name) && !stays_listed(name),
        None if listed.iter().any(|(name, _)| *name == file) => !stays_listed(file),
        None => is_older(file) && whole >= keep.get() && is_ours(file),
    };
    // Files first, so that none is left whose blocks are not kept.
    for file in files.iter().filter(|file| goes(file)) {
        fs::remove_file(folder.join(file))?;
    }
    for (_, snapshot) in doomed {
        client.delete_snapshot(snapshot).await?;
        remove_mark(client, unfinished_mark(snapshot)?).await;
    }
    Ok(())
}

/// The name that a partial file was to have.
fn meant_name(file: &str) -> Option<&str> {
    Some(file.rsplit_once(PARTIAL)?.0)
}

/// `NAME@POSITION`, which no two backups share.
fn identity(snapshot: &NamedSnapshot) -> &str {
    &snapshot.name[BACKUP_SNAPSHOT_PREFIX.len()..]
}

/// That of its rows. Its snapshot's is later.
fn position_of(snapshot: &NamedSnapshot) -> Option<u64> {
    snapshot.name.rsplit_once('@')?.1.parse().ok()
}

async fn delete(client: &Client, name: &str) -> Result<()> {
    let mut meant = client.snapshots().await?;
    meant.retain(|it| backup_of(&it.name).is_some_and(|backup| backup == name || identity(it) == name));
    meant.sort_by_key(|it| it.position);
    match &meant[..] {
        [] => bail!(Error::not_found(format!("no backup is named {name}; see `pactfs admin backup list`"))),
        [only] => Ok(client.delete_snapshot(&only.name).await?),
        several => {
            let each = several.iter().map(|it| format!("{} (made at {})", identity(it), units::date(it.created_ms)));
            bail!("{} backups are named {name}; give one of {}", several.len(), Vec::from_iter(each).join(", "))
        }
    }
}

async fn list(context: &Context, client: &Client) -> Result<()> {
    let mut snapshots = client.snapshots().await?;
    snapshots.sort_by_key(|snapshot| snapshot.position);
    let backups = snapshots.iter().filter_map(|snapshot| Some((backup_of(&snapshot.name)?, snapshot)));
    let describe = |(name, it): (&str, &NamedSnapshot)| json!({"name": name, "position": position_of(it), "created_ms": it.created_ms, "snapshot": it.name});
    context.report(&Vec::from_iter(backups.clone().map(describe)), || {
        table(backups.map(|(name, it)| row![name, units::date(it.created_ms), identity(it)]))
    })
}

/// Reads the whole file. Its rows may be of a later format than this program knows.
pub fn check(file: &Path) -> Result<BackupManifest> {
    let read_all = || {
        let (mut reader, manifest) = open(file)?;
        while reader.next_rows()?.is_some() {}
        anyhow::Ok(manifest)
    };
    read_all().with_context(|| format!("cannot use the backup {}", file.display()))
}

/// Shows its progress as it is read.
pub fn open(file: &Path) -> Result<(BackupReader<impl Read + use<>>, BackupManifest)> {
    let file = File::open(file)?;
    BackupReader::open(output::byte_progress(Some(file.metadata()?.len())).wrap_read(BufReader::new(file)))
}

pub fn describe(BackupManifest { name, position, created_ms, files, .. }: &BackupManifest) -> Value {
    json!({"name": name, "position": position, "created_ms": created_ms, "files": files})
}

pub fn in_words(manifest: &BackupManifest) -> String {
    format!("backup {} ({} files, made at {})", manifest.name, manifest.files, units::date(manifest.created_ms))
}

pub async fn ask(client: &Client, request: BackupRequest) -> Result<BackupResponse> {
    match client.request(&Request::Backup(Box::new(request))).await? {
        Response::Backup(response) => Ok(*response),
        _ => bail!(UNEXPECTED),
    }
}
