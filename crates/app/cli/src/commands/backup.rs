//! `backup`: copies of the whole filesystem outside the cluster.

use std::io::Read;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use pactfs_backup::{Backup, BackupKey, Created, Point, PointId, Store, Target, TargetAddress};
use pactfs_client::Client;
use pactfs_types::{Error, Format, FsPath};
use serde_json::json;

use crate::context::Threads::{Many, One};
use crate::context::{Context, block_on, refuse_under_transaction};
use crate::output::{self, row, table};
use crate::units::{self, size};

/// Keep copies of the whole filesystem in a folder or in S3, and restore from them. For administrators
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs backup create s3://vault/pactfs --key backup.key --every 5m")]
#[command(defer = true)]
pub enum BackupCommand {
    /// Add a point, which is one snapshot. It sends only what the last point lacks
    #[command(after_help = "Example:\n  pactfs backup create /mnt/vault --key backup.key")]
    Create(CreateArgs),
    /// Show the points, oldest first. It needs no cluster
    #[command(after_help = "Example:\n  pactfs backup list /mnt/vault")]
    List(TargetArgs),
    /// Read all that the points need, and check it. Exits 1 if anything is damaged. It needs no cluster
    #[command(after_help = "Example:\n  pactfs backup verify /mnt/vault")]
    Verify(TargetArgs),
    /// Delete all but the newest points, once those have been verified. It needs no cluster
    #[command(after_help = "Example:\n  pactfs backup prune --keep 2000 /mnt/vault")]
    Prune {
        #[command(flatten)]
        target: TargetArgs,
        /// How many points to keep
        #[arg(long, value_name = "N")]
        keep: NonZeroUsize,
    },
    /// Bring back everything, a tree or a file. It replaces nothing, appears whole, and resumes if run again
    #[command(after_help = "Example:\n  pactfs backup restore /mnt/vault /projects/x /projects/x-monday")]
    Restore {
        #[command(flatten)]
        target: TargetArgs,
        /// The point to restore from [default: the one that an unfinished run took, or else the newest]
        #[arg(long, value_name = "ID")]
        point: Option<PointId>,
        /// What to restore, by its name at that point
        #[arg(default_value = "/")]
        path: FsPath,
        /// The name to give it [default: PATH]
        to: Option<FsPath>,
    },
    /// Stop the cluster's alerts about a target, and free the snapshot that the cluster keeps for it. The target is not touched
    #[command(after_help = "Example:\n  pactfs backup forget /mnt/vault")]
    Forget {
        /// As `pactfs status` shows it
        target: String,
    },
    /// Carry out the order on stdin. The tasks of `create` run this
    #[command(hide = true)]
    Send,
}

#[derive(Args)]
pub struct TargetArgs {
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_* variables
    target: String,
    /// A file of at least 32 random bytes, with which the target is encrypted
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl TargetArgs {
    fn load(&self) -> Result<(TargetAddress, Option<BackupKey>)> {
        let variables =
            std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Ok((TargetAddress::parse(&self.target, variables)?, self.key.as_deref().map(BackupKey::load).transpose()?))
    }

    async fn open(&self, context: &Context) -> Result<Target> {
        let (address, key) = self.load()?;
        let store = Store::open(address, context.timeout.into()).await?;
        let mut troubles = store.trouble.subscribe();
        tokio::spawn(async move {
            while troubles.changed().await.is_ok() {
                troubles.borrow_and_update().iter().for_each(|why| output::note(format!("pactfs: {why}")));
                tokio::time::sleep(Duration::from_secs(10)).await;
            }
        });
        Target::open(store, key).await
    }
}

#[derive(Args)]
pub struct CreateArgs {
    #[command(flatten)]
    target: TargetArgs,
    /// Go on until interrupted, and begin a point this often
    #[arg(long, value_name = "TIME", value_parser = units::parse_duration_or_seconds)]
    every: Option<Duration>,
    /// Send everything again, because the target is damaged, or its points are of another filesystem or history. They stay
    #[arg(long, conflicts_with = "every")]
    afresh: bool,
    /// Compare every name with the last point, as the first point of each day does, rather than only those that the cluster says have changed
    #[arg(long)]
    compare_all: bool,
    /// Have the workers send the bytes when there are this many
    #[arg(long, value_name = "SIZE", default_value = "4GiB", value_parser = units::parse_size)]
    workers_above: u64,
}

impl CreateArgs {
    async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let (address, key) = self.target.load()?;
        require_format(client).await?;
        if key.is_none() {
            output::note(format!("Without --key, the backup in {address} is not encrypted."));
        }
        let has_schedulers = !context.config()?.roster.schedulers.is_empty();
        let jobs = Some((context.jobs(context.timeout)?, self.workers_above)).filter(|_| has_schedulers);
        let Self { every, afresh: is_afresh, compare_all: compares_all, .. } = self;
        let backup = Backup { client: client.clone(), address, key, jobs, every, is_afresh, compares_all };
        loop {
            let began = Instant::now();
            // Each run finds out for itself whether the metadata was restored.
            client.forget_commits();
            let created = backup.create(|warning| output::note(format!("pactfs: {warning}"))).await;
            let announced = created.and_then(|created| announce(context, created));
            let Some(every) = every else { return announced };
            announced.unwrap_or_else(|error| output::note(format!("pactfs: no point was made: {error:#}")));
            tokio::time::sleep(every.max(Duration::from_secs(1)).saturating_sub(began.elapsed())).await;
        }
    }
}

impl BackupCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        if matches!(self, Self::Create(_) | Self::Restore { .. } | Self::Forget { .. }) {
            refuse_under_transaction("a backup")?;
        }
        match self {
            Self::Create(create) => context.with_client(Many, async |client| create.run(context, client).await),
            Self::List(target) => block_on(One, async { list(context, &target.open(context).await?.points().await?) }),
            Self::Verify(target) => block_on(Many, async {
                let found = pactfs_backup::verify(&target.open(context).await?).await?;
                context
                    .report(&found, || format!("{} points are intact; {} read", found.points, size(found.bytes_read)))
            }),
            Self::Prune { target, keep } => block_on(Many, async {
                let done = pactfs_backup::prune(&target.open(context).await?, keep).await?;
                context.announce(&done, || {
                    format!("{} points kept, {} packs deleted", done.points_kept, done.packs_deleted)
                })
            }),
            Self::Restore { target, point, path, to } => context.with_client(Many, async |client| {
                let target = target.open(context).await?;
                require_format(client).await?;
                let (to, tell) = (to.as_ref().unwrap_or(&path), |news: &str| output::note(news));
                let done = pactfs_backup::restore(client, &target, point, &path, to, tell).await?;
                let point = done.point;
                let report =
                    json!({"point": point.id.to_string(), "files": done.files, "bytes_written": done.bytes_written});
                context.announce(&report, || {
                    format!("{} files restored from point {}, of {}", done.files, point.id, time(&point))
                })
            }),
            Self::Forget { target } => {
                context.with_client(One, async |client| pactfs_backup::forget(client, &target).await)
            }
            Self::Send => context.with_files(Many, async |files| {
                let mut order = Vec::new();
                std::io::stdin().read_to_end(&mut order)?;
                output::print(&pactfs_backup::send_order(files, &order).await?)
            }),
        }
    }
}

async fn require_format(client: &Client) -> Result<(), Error> {
    if client.status().await?.format >= Format(4) { Ok(()) } else { Err(Error::before_finalize("a backup")) }
}

fn announce(context: &Context, Created { point, bytes_sent, bytes_sent_by_workers }: Created) -> Result<()> {
    let report = json!({
        "point": point.id.to_string(),
        "files": point.tables.files,
        "bytes_sent": bytes_sent,
        "bytes_sent_by_workers": bytes_sent_by_workers,
    });
    context
        .announce(&report, || format!("point {} has {} files; {} sent", point.id, point.tables.files, size(bytes_sent)))
}

fn list(context: &Context, read: &[Result<Point>]) -> Result<()> {
    let points = || read.iter().flatten();
    let to_json = |point: &Point| {
        json!({
            "point": point.id.to_string(),
            "created_ms": point.created_ms,
            "files": point.tables.files,
            "bytes": point.tables.bytes,
            "position": point.position,
            "lineage": point.lineage.to_string(),
        })
    };
    context.report(&Vec::from_iter(points().map(to_json)), || {
        let rows = points().map(|it| row![it.id, time(it), it.tables.files, size(it.tables.bytes), it.lineage]);
        table([row!["POINT", "TIME", "FILES", "SIZE", "LINEAGE"]].into_iter().chain(rows))
    })?;
    let failures = Vec::from_iter(read.iter().filter_map(|it| it.as_ref().err()).map(|error| format!("{error:#}")));
    ensure!(failures.is_empty(), "some points cannot be listed:\n{}", failures.join("\n"));
    Ok(())
}

fn time(point: &Point) -> impl std::fmt::Display {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(point.created_ms))
}
