//! `admin restore`: loading a backup of the metadata into blank namenodes, finding what it lacks, and finishing.
//!
//! It keeps no state. Killed before one namenode has stored the whole backup it has changed nothing, and run again after
//! that, it only repeats the search.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use pactfs_client::Client;
use pactfs_host::Host;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::metadata_backup::{
    BackupManifest, BackupRequest, BackupResponse, LoadRequest, NamenodeHolding, RestoreStage,
};
use pactfs_types::op::Op;
use pactfs_types::{ErrorKind, NodeName};
use serde_json::json;

use super::asking::UNEXPECTED;
use super::damage::Damage;
use super::metadata_backup::{self as backup, ask};
use crate::context::Context;
use crate::{output, units};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// For a namenode to store a page, or to sync them all.
const STORING_TIME_MAX: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct RestoreArgs {
    /// What `admin backup` wrote
    #[arg(required_unless_present = "finish")]
    file: Option<PathBuf>,
    /// Accept the restored filesystem: let writes go on, and let the datanodes delete everything that it does not use
    #[arg(long, conflicts_with = "file")]
    finish: bool,
    // Lets a restore end with files lost; there is no gain to measure. Off, since a datanode that is down, or another
    // backup, may still make them whole. Turn it on when neither can. See journal/metadata-backup.md.
    /// Finish although files are lost, or snapshots need datanodes that are down. It then deletes no snapshot
    #[arg(long, conflicts_with = "file")]
    force: bool,
}

impl RestoreArgs {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        match self.file {
            Some(file) => restore(context, client, &file).await,
            None => finish(context, client, self.force).await,
        }
    }
}

async fn restore(context: &Context, client: &Client, file: &Path) -> Result<()> {
    let manifest = backup::check(file)?;
    let is_known = pactfs_net::formats::known().check("it", manifest.format).map_err(anyhow::Error::msg);
    is_known.with_context(|| format!("cannot use the backup {}", file.display()))?;
    // Always the same one, so that of two restores at once only one is loaded. The others copy it.
    let first = context.config()?.roster.namenodes.iter().map(|namenode| namenode.name).min();
    let namenode = Namenode { client, name: first.context("the cluster's file names no namenode")? };
    match namenode.holding().await?.last_restore.filter(|it| it.stage != RestoreStage::Finished) {
        None => namenode.load(file, &manifest).await?,
        Some(unfinished) => ensure!(
            unfinished.manifest == manifest,
            "the restore of {} is unfinished; to restore another instead, start every namenode on an empty data folder",
            backup::in_words(&unfinished.manifest)
        ),
    }
    await_coordinator(client).await.context("the backup is loaded; mend this, and run the command again")?;
    await_datanodes(client, namenode.holding().await?.datanodes).await?;

    let damage = assess(context, client, Duration::MAX).await?;
    let warning = format!(
        "Every change since {} is undone. Keys that the datanodes knew to be revoked stay so: check `pactfs user list`.",
        units::date(manifest.created_ms)
    );
    let mut report = damage.added_to(backup::describe(&manifest));
    report["warning"] = warning.as_str().into();
    context.report(&report, || {
        format!(
            "restored {}\n{}{warning}\nFiles can be read. Writes wait, and no block is deleted, until `pactfs admin \
             restore --finish`.",
            backup::in_words(&manifest),
            damage.in_words("`--finish` will delete")
        )
    })?;
    damage.require_no_lost_files()
}

async fn finish(context: &Context, client: &Client, force: bool) -> Result<()> {
    client.datanodes().await?;
    let coordinator = Namenode { client, name: client.status().await?.from };
    let restore = coordinator.holding().await?.last_restore.context("no backup is being restored")?;
    let (manifest, words) = (restore.manifest.clone(), backup::in_words(&restore.manifest));
    if restore.stage == RestoreStage::Finished {
        return context.report(&backup::describe(&manifest), || format!("the restore of {words} is finished already"));
    }
    let damage = match assess(context, client, if force { client.timeout() } else { Duration::MAX }).await {
        Err(error) if force => {
            output::note(format!("pactfs: cannot tell what is lost, so run `pactfs fsck` afterwards: {error:#}"));
            None
        }
        damage => Some(damage?),
    };
    let mut first = pactfs_job_api::restore::fence_lost_history(
        client,
        pactfs_job_api::job::restored(),
        Host::current().wall_clock(),
    )
    .await?;
    if let Some(damage) = damage.as_ref().filter(|_| !force) {
        damage.require_no_lost_files().context("nothing has changed; to finish all the same, add --force")?;
        ensure!(
            damage.snapshots.is_empty() || damage.datanodes_down.is_empty(),
            "{}Start those datanodes, or add --force, which keeps the snapshots",
            damage.in_words("Finishing would delete")
        );
        first.extend(damage.snapshots.iter().map(|name| Op::DeleteSnapshot { name: name.clone() }));
    }
    // The backup's own snapshot was made after its rows were read. With this one its file is good for another restore.
    first.push(Op::CreateSnapshot { name: manifest.snapshot_name() });
    ask(client, BackupRequest::Finish { manifest: manifest.clone(), first }).await?;
    context.announce(&damage.as_ref().map_or(backup::describe(&manifest), |it| it.added_to(backup::describe(&manifest))), || {
        let fate = if force { "If no datanode will return, `pactfs snapshot delete`" } else { "Deleted" };
        let deleted = damage.map(|it| it.in_words(fate)).unwrap_or_default();
        format!("finished the restore of {words}\n{deleted}Writes go on, and what was written after the backup is being deleted.")
    })
}

async fn assess(context: &Context, client: &Client, patience: Duration) -> Result<Damage> {
    Damage::assess(client, patience, |path| context.report(&json!({"lost": path}), || format!("lost: {path}"))).await
}

struct Namenode<'a> {
    client: &'a Client,
    name: NodeName,
}

impl Namenode<'_> {
    /// Repeats the request while the namenode is silent, or awaits another node.
    async fn ask(&self, request: LoadRequest) -> Result<BackupResponse> {
        let patience = if matches!(request, LoadRequest::Inspect) { self.client.timeout() } else { STORING_TIME_MAX };
        let (request, began) = (Request::LoadBackup(Box::new(request)), Instant::now());
        loop {
            match self.client.request_of_namenode(self.name, &request, patience).await {
                Ok(Response::Backup(response)) => return Ok(*response),
                Ok(_) => bail!(UNEXPECTED),
                Err(error) if error.kind == ErrorKind::Unavailable && began.elapsed() < self.client.timeout() => {}
                Err(error) => bail!("{error}"),
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }

    async fn holding(&self) -> Result<NamenodeHolding> {
        let BackupResponse::Holding(holding) = self.ask(LoadRequest::Inspect).await? else { bail!(UNEXPECTED) };
        Ok(holding)
    }

    async fn load(&self, file: &Path, checked: &BackupManifest) -> Result<()> {
        let ((mut reader, manifest), id, mut count) = (backup::open(file)?, rand::random(), 0);
        ensure!(manifest == *checked, "{} was replaced while it was being read", file.display());
        self.ask(LoadRequest::Begin { id, manifest }).await?;
        while let Some(rows) = reader.next_rows().context("cannot use the backup")? {
            self.ask(LoadRequest::Rows { id, number: count, rows }).await?;
            count += 1;
        }
        self.ask(LoadRequest::Commit { id, count }).await.map(drop)
    }
}

/// Copying the rows to a second namenode takes as long as they are many, so only a namenode's silence ends the wait.
async fn await_coordinator(client: &Client) -> Result<()> {
    let (progress, mut all_seen) = (output::progress(None, "{spinner} the namenodes copy the backup"), Instant::now());
    loop {
        let answers = client.request_of_each_namenode(&Request::Status).await;
        if answers.iter().any(|it| matches!(it, Ok(Response::Status(status)) if status.reign.0 > 0)) {
            return Ok(());
        }
        match answers.into_iter().find_map(Result::err) {
            None => all_seen = Instant::now(),
            Some(error) => ensure!(all_seen.elapsed() < client.timeout(), "{error}"),
        }
        progress.tick();
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

/// Gives the datanodes that are known to be running time to join. The backup does not list those that were added since.
async fn await_datanodes(client: &Client, mut awaited: Vec<NodeName>) -> Result<()> {
    let began = Instant::now();
    while !awaited.is_empty() && began.elapsed() < client.timeout() {
        let live = client.datanodes().await?.into_iter().filter(|datanode| datanode.live);
        let live = BTreeSet::from_iter(live.flat_map(|datanode| [Some(datanode.name), datanode.name.adder()]));
        awaited.retain(|name| !live.contains(&Some(*name)));
        tokio::time::sleep(POLL_PAUSE).await;
    }
    Ok(())
}
