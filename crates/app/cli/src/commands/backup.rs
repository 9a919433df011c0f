//! `admin backup`: streaming a checkpoint of the metadata into a file, and listing, checking and deleting backups.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, bail, ensure};
use clap::{Args, Subcommand};
use futures::future::join;
use pactfs_client::Client;
use pactfs_types::backup::{Manifest, Request, Response};
use pactfs_types::op::BACKUP_SNAPSHOT_PREFIX;
use pactfs_types::{Error, ErrorKind, coordinator};
use serde_json::{Value, json};
use tempfile::NamedTempFile;

use super::asking::UNEXPECTED;
use crate::backup_file::{BackupReader, BackupWriter};
use crate::context::Context;
use crate::context::Threads::One;
use crate::output::{self, row, table};
use crate::units;

/// A failover makes a backup start again.
const TRIES_MAX: u32 = 5;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(after_help = "Example:\n  pactfs admin backup /backups/$(date +%F)")]
pub struct BackupArgs {
    /// A new file on this machine
    #[arg(required = true)]
    file: Option<PathBuf>,
    /// What `backup list` and `backup delete` call it [default: the file's name]
    #[arg(long)]
    name: Option<String>,
    #[command(subcommand)]
    other: Option<BackupCommand>,
}

#[derive(Subcommand)]
enum BackupCommand {
    /// List the backups whose blocks are kept
    #[command(after_help = "Example:\n  pactfs admin backup list --json")]
    List,
    /// Stop keeping a backup's blocks. Its file is then of little use, and is yours to remove
    #[command(after_help = "Example:\n  pactfs admin backup delete 2027-01-05")]
    Delete { name: String },
    /// Read a backup's file, and say whether it is whole. It needs no cluster
    #[command(after_help = "Example:\n  pactfs admin backup check /backups/2027-01-05")]
    Check { file: PathBuf },
}

impl BackupArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        match self.other {
            None => {
                let file = self.file.expect("it is required");
                context.with_client(One, async |client| create(context, client, &file, self.name).await)
            }
            Some(BackupCommand::List) => context.with_client(One, async |client| list(context, client).await),
            Some(BackupCommand::Delete { name }) => {
                context.with_client(One, async |client| ask(client, Request::Delete { name }).await.map(drop))
            }
            Some(BackupCommand::Check { file }) => {
                let manifest = check(&file)?;
                context.report(&describe(&manifest), || format!("{} is whole", in_words(&manifest)))
            }
        }
    }
}

async fn create(context: &Context, client: &Client, file: &Path, name: Option<String>) -> Result<()> {
    ensure!(!file.exists(), "{} exists already, and a backup never replaces a file", file.display());
    let name = name.or_else(|| Some(file.file_name()?.to_str()?.to_owned())).context("give the backup a --name")?;
    let mut tries = 1;
    let manifest = loop {
        match write(client, file, &name).await {
            Err(error) if error.downcast_ref().is_some_and(is_interruption) && tries < TRIES_MAX => tries += 1,
            written => break written.with_context(|| format!("cannot write the backup {}", file.display()))?,
        }
        output::note("the backup was interrupted by a failover or a long pause; starting again");
    };
    context.report(&describe(&manifest), || {
        format!(
            "wrote backup {name}, of {} files, to {}\nIt holds no file's bytes: the datanodes keep those until `pactfs admin \
             backup delete {name}`.",
            manifest.files,
            file.display()
        )
    })
}

fn is_interruption(error: &Error) -> bool {
    error.kind == ErrorKind::Expired
}

/// The file gets its last record only when its blocks are kept, and its name only when it is durable.
async fn write(client: &Client, file: &Path, name: &str) -> Result<Manifest> {
    let file = std::path::absolute(file)?;
    let folder = file.parent().context("it is not a file")?;
    let partial = tempfile::Builder::new().prefix(".pactfs-backup-").suffix(".partial").tempfile_in(folder)?;
    let id = rand::random();
    let Response::Begun(manifest) = ask(client, Request::Begin { id, name: name.to_owned() }).await? else {
        bail!(UNEXPECTED)
    };
    let progress = output::byte_progress(None);
    let mut writer = BackupWriter::new(progress.wrap_write(partial.as_file()), &manifest)?;
    let mut answer = Some(ask(client, Request::Page { id, cursor: None }).await?);
    while let Some(Response::Page { page, next }) = answer {
        // The next page is asked for first, so that the coordinator reads it while this one is compressed.
        let ahead = async { Some(ask(client, Request::Page { id, cursor: Some(next?) }).await) };
        let (ahead, written) = join(ahead, async { writer.add_page(page) }).await;
        written?;
        answer = ahead.transpose()?;
    }
    ensure!(answer.is_none(), UNEXPECTED);
    ask(client, Request::Keep { id, manifest: manifest.clone() }).await?;
    let kept = || format!("its blocks are kept all the same, until `pactfs admin backup delete {name}`");
    writer.finish().with_context(kept)?;
    publish(partial, &file, folder).with_context(kept)?;
    Ok(manifest)
}

fn publish(partial: NamedTempFile, file: &Path, folder: &Path) -> Result<()> {
    partial.as_file().sync_all()?;
    partial.persist_noclobber(file)?;
    Ok(File::open(folder)?.sync_all()?)
}

async fn list(context: &Context, client: &Client) -> Result<()> {
    let Response::Backups(mut backups) = ask(client, Request::List).await? else { bail!(UNEXPECTED) };
    backups.sort_by_key(|backup| backup.position);
    let named =
        || backups.iter().map(|backup| (backup.name.strip_prefix(BACKUP_SNAPSHOT_PREFIX).unwrap_or_default(), backup));
    let described =
        named().map(|(name, it)| json!({"name": name, "position": it.position, "created_ms": it.created_ms}));
    context.report(&described.collect::<Vec<_>>(), || {
        table(named().map(|(name, it)| row![name, units::date(it.created_ms)]))
    })
}

/// Reads the whole file.
pub fn check(file: &Path) -> Result<Manifest> {
    let read_all = || {
        let (mut reader, manifest) = open(file)?;
        pactfs_net::formats::known().check("it", manifest.format).map_err(anyhow::Error::msg)?;
        while reader.next_page()?.is_some() {}
        anyhow::Ok(manifest)
    };
    read_all().with_context(|| format!("cannot use the backup {}", file.display()))
}

/// Shows its progress as it is read.
pub fn open(file: &Path) -> Result<(BackupReader<impl Read + use<>>, Manifest)> {
    let file = File::open(file)?;
    BackupReader::open(output::byte_progress(Some(file.metadata()?.len())).wrap_read(BufReader::new(file)))
}

pub fn describe(Manifest { name, position, created_ms, files, .. }: &Manifest) -> Value {
    json!({"name": name, "position": position, "created_ms": created_ms, "files": files})
}

pub fn in_words(manifest: &Manifest) -> String {
    format!("backup {} ({} files, made at {})", manifest.name, manifest.files, units::date(manifest.created_ms))
}

pub async fn ask(client: &Client, request: Request) -> Result<Response> {
    match client.request(&coordinator::Request::Backup(request)).await? {
        coordinator::Response::Backup(response) => Ok(*response),
        _ => bail!(UNEXPECTED),
    }
}
