//! `admin restore`: the coordinator of a two-phase commit that loads a backup into every namenode, and the checks before
//! and after it.
//!
//! It keeps no state. Killed before the commit it has changed nothing, and run again after it, it only repeats the checks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use pactfs_client::{Client, Options};
use pactfs_types::backup::{DiskOrigin, Holding, Manifest, Request, Response, RestoreRequest};
use pactfs_types::op::{BACKUP_SNAPSHOT_PREFIX, JOB_SNAPSHOT_PREFIX};
use pactfs_types::{Era, ErrorKind, NodeName, block_manager, coordinator};
use serde_json::json;

use super::asking::{UNEXPECTED, see_through};
use super::backup;
use crate::context::Context;
use crate::{output, units};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// How long a node that is expected is waited for, before the restore goes on without it.
const STRAGGLER_TIME: Duration = Duration::from_secs(10);
/// Of one request to the namenodes. A dead one uses them up in seconds, and a busy one has `--timeout` for each.
const TRIES_MAX: u32 = 40;

#[derive(Args)]
#[command(
    after_help = "Example:\n  pactfs admin restore /backups/2027-01-05 && pactfs fsck && pactfs admin restore --finish"
)]
pub struct RestoreArgs {
    /// What `admin backup` wrote
    #[arg(required_unless_present = "finish")]
    file: Option<PathBuf>,
    /// Accept the restored filesystem, and let the datanodes delete everything that it does not use
    #[arg(long, conflicts_with = "file")]
    finish: bool,
    /// Finish although files are lost, or snapshots need datanodes that are down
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
    let namenodes = NamenodeGroup::gather(context, client).await?;
    let mut expected: BTreeSet<_> = manifest.datanodes.iter().copied().collect();
    if !namenodes.is_restoring(&manifest).await? {
        let datanodes = namenodes.hear_datanodes(&manifest).await?;
        namenodes.load(file, &manifest, &datanodes).await?;
        expected.extend(datanodes.into_keys());
    }
    namenodes.await_service(&manifest, context.timeout).await?;

    let damage = Damage::assess(context, client, expected).await?;
    let mut report = backup::describe(&manifest);
    damage.describe(&mut report);
    let since = units::date(manifest.created_ms);
    let warning = format!(
        "Every change since {since} is undone. Keys that were revoked since then work again: repeat those revocations now, \
         and any changes to users, quotas and permissions."
    );
    report["warning"] = warning.as_str().into();
    context.report(&report, || {
        format!(
            "restored {}\n{}{warning}\nNo space is reclaimed until `pactfs admin restore --finish`.",
            backup::in_words(&manifest),
            damage.in_words("`--finish` will delete")
        )
    })?;
    damage.require_no_lost_files()
}

async fn finish(context: &Context, client: &Client, force: bool) -> Result<()> {
    // This waits for a coordinator, so one of those that answer next is up to date.
    client.datanodes().await?;
    let answers = client.request_of_each_namenode(&coordinator::Request::Restore(RestoreRequest::Inspect)).await;
    let holdings = answers.into_iter().filter(|answer| !is_silence(answer)).map(holding).collect::<Result<Vec<_>>>()?;
    if holdings.iter().all(|it| it.unfinished_restore.is_none()) {
        ensure!(
            holdings.iter().any(|it| it.era > Era(0)),
            "no backup has been restored, so there is nothing to finish"
        );
        return context.report(&json!({"finished": true}), || "the restore is finished already".to_owned());
    }

    let heard = holdings.iter().flat_map(|it| &it.datanodes).map(|&(name, _)| name);
    let damage = Damage::assess(context, client, heard.collect()).await?;
    if !force {
        damage.require_no_lost_files().context("the restore stays unfinished; remove them, or give --force")?;
        ensure!(
            damage.snapshots.is_empty() || damage.datanodes_down.is_empty(),
            "the restore stays unfinished; start or forget the datanodes that are down, or give --force\n{}",
            damage.in_words("It would delete")
        );
    }
    for name in &damage.snapshots {
        let deleted = match name.strip_prefix(BACKUP_SNAPSHOT_PREFIX) {
            Some(name) => {
                client.request(&coordinator::Request::Backup(Request::Delete { name: name.into() })).await.map(drop)
            }
            None => client.delete_snapshot(name).await,
        };
        deleted.or_else(|error| if error.kind == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
    }
    backup::ask(client, Request::FinishRestore).await?;
    let mut report = json!({"finished": true});
    damage.describe(&mut report);
    context.report(&report, || {
        let damage = damage.in_words("Deleted");
        format!("the restore is finished, and space is being reclaimed\n{damage}Make a new backup now.")
    })
}

/// The namenodes that take part in a restore: all, or all but one.
struct NamenodeGroup {
    client: Client,
    names: Vec<NodeName>,
    absent: Option<NodeName>,
}

impl NamenodeGroup {
    async fn gather(context: &Context, client: &Client) -> Result<Self> {
        let (mut config, began) = (context.config()?, Instant::now());
        let silent = loop {
            let answers =
                client.request_of_each_namenode(&coordinator::Request::Restore(RestoreRequest::Inspect)).await;
            let answers = config.roster.namenodes.iter().zip(&answers);
            let silent: Vec<_> = answers.filter(|(_, answer)| is_silence(answer)).map(|(it, _)| it.name).collect();
            if silent.is_empty() || began.elapsed() > STRAGGLER_TIME {
                break silent;
            }
            tokio::time::sleep(POLL_PAUSE).await;
        };
        config.roster.namenodes.retain(|namenode| !silent.contains(&namenode.name));
        let names: Vec<_> = config.roster.namenodes.iter().map(|namenode| namenode.name).collect();
        ensure!(
            silent.len() <= 1 && names.len() >= 2,
            "there is no answer from {}; start every namenode on an empty data folder",
            output::list(&silent)
        );
        let client = Client::connect(&config, Options { timeout: context.timeout, ..Options::default() })?;
        Ok(Self { client, names, absent: silent.first().copied() })
    }

    /// Repeats a request until each has answered it.
    async fn ask(&self, request: RestoreRequest) -> Vec<pactfs_types::Result<coordinator::Response>> {
        let request = coordinator::Request::Restore(request);
        let mut answers = self.client.request_of_each_namenode(&request).await;
        for _ in 1..TRIES_MAX {
            if !answers.iter().any(is_silence) {
                break;
            }
            tokio::time::sleep(POLL_PAUSE).await;
            answers = self.client.request_of_each_namenode(&request).await;
        }
        answers
    }

    async fn tell(&self, request: RestoreRequest) -> Result<()> {
        let told = self.ask(request).await.into_iter().try_for_each(|answer| answer.map(drop));
        told.context("nothing has been restored; mend this, and run the command again")
    }

    async fn holdings(&self) -> Result<Vec<Holding>> {
        self.ask(RestoreRequest::Inspect).await.into_iter().map(holding).collect()
    }

    /// Whether an earlier run has committed this restore. If not, it fails unless the namenodes have nothing to lose.
    async fn is_restoring(&self, manifest: &Manifest) -> Result<bool> {
        let holdings = self.holdings().await?;
        if let Some(unfinished) = holdings.iter().find_map(|it| it.unfinished_restore.as_ref()) {
            ensure!(
                unfinished == manifest,
                "the restore of {} is unfinished; to restore another instead, start every namenode on an empty data folder",
                backup::in_words(unfinished)
            );
            return Ok(true);
        }
        for (name, holding) in self.names.iter().zip(holdings) {
            ensure!(
                holding.is_empty && holding.filesystem != Some(manifest.filesystem),
                "{name} holds a filesystem, which a restore would destroy; a backup is only for when every namenode's disk \
                 is lost, and is restored to empty data folders"
            );
        }
        Ok(false)
    }

    /// Waits for the datanodes to say what they belong to.
    async fn hear_datanodes(&self, manifest: &Manifest) -> Result<BTreeMap<NodeName, DiskOrigin>> {
        // Without one, an absent namenode may hold the real filesystem. And only a coordinator hears reports.
        self.client.datanodes().await.context("the empty namenodes have no coordinator")?;
        let (began, mut heard) = (Instant::now(), BTreeMap::<NodeName, DiskOrigin>::new());
        loop {
            let holdings = self.holdings().await?;
            for &(name, disk) in holdings.iter().flat_map(|holding| &holding.datanodes) {
                let known = heard.entry(name).or_default();
                *known = DiskOrigin { filesystem: known.filesystem.or(disk.filesystem), era: known.era.max(disk.era) };
            }
            if manifest.datanodes.iter().all(|name| heard.contains_key(name)) || began.elapsed() > STRAGGLER_TIME {
                ensure!(
                    !heard.is_empty() || manifest.datanodes.is_empty(),
                    "no datanode has called; start them, since only they know of any earlier restore"
                );
                let belongs = |disk: &DiskOrigin| {
                    disk.filesystem.is_none_or(|its| its == manifest.filesystem || Some(its) == holdings[0].filesystem)
                };
                ensure!(heard.is_empty() || heard.values().any(belongs), "this is a backup of another cluster");
                return Ok(heard);
            }
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }

    async fn load(&self, file: &Path, manifest: &Manifest, datanodes: &BTreeMap<NodeName, DiskOrigin>) -> Result<()> {
        let eras = self.holdings().await?.into_iter().map(|it| it.era).chain(datanodes.values().map(|it| it.era));
        let (id, era) = (rand::random(), Era(eras.fold(manifest.position.era(), Era::max).0.saturating_add(1)));
        let (mut reader, reopened) = backup::open(file)?;
        ensure!(reopened == *manifest, "{} was replaced while it was being read", file.display());
        self.tell(RestoreRequest::Begin { id, manifest: reopened, era }).await?;
        for number in 0.. {
            let Some(page) = reader.next_page().context("cannot use the backup")? else { break };
            self.tell(RestoreRequest::Page { id, number, page }).await?;
        }
        self.tell(RestoreRequest::Prepare { id }).await?;
        // They restart at once, so their answers may be lost. What they hold afterwards tells.
        self.client.request_of_each_namenode(&coordinator::Request::Restore(RestoreRequest::Commit { id })).await;
        Ok(())
    }

    /// Returns when the restored filesystem can commit.
    async fn await_service(&self, manifest: &Manifest, patience: Duration) -> Result<()> {
        let began = Instant::now();
        loop {
            if let Some(absent) = self.absent {
                self.client
                    .request_of_each_namenode(&coordinator::Request::DeclareLost { namenode: Some(absent) })
                    .await;
            }
            let holdings = self.holdings().await.context("look at that namenode's log, and run the command again")?;
            let is_restored = holdings.iter().all(|it| it.unfinished_restore.as_ref() == Some(manifest));
            if is_restored && self.client.status().await.is_ok_and(|status| status.writable) {
                return Ok(());
            }
            ensure!(
                began.elapsed() < patience.max(STRAGGLER_TIME),
                "the namenodes are not serving the backup yet; see `pactfs status`, and run the command again"
            );
            tokio::time::sleep(POLL_PAUSE).await;
        }
    }
}

fn is_silence(answer: &pactfs_types::Result<coordinator::Response>) -> bool {
    answer.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable)
}

fn holding(answer: pactfs_types::Result<coordinator::Response>) -> Result<Holding> {
    let coordinator::Response::Backup(response) = answer? else { bail!(UNEXPECTED) };
    let Response::Holding(holding) = *response else { bail!(UNEXPECTED) };
    Ok(holding)
}

/// What a restored filesystem lacks.
#[derive(Default)]
struct Damage {
    lost_files: u64,
    snapshots: BTreeSet<String>,
    datanodes_down: BTreeSet<NodeName>,
}

impl Damage {
    /// Waits for the datanodes to be inventoried, and prints each lost file as it is found, since they may be millions.
    async fn assess(context: &Context, client: &Client, expected: BTreeSet<NodeName>) -> Result<Self> {
        let began = Instant::now();
        while began.elapsed() < STRAGGLER_TIME && !datanodes_down(client, &expected).await?.is_empty() {
            tokio::time::sleep(POLL_PAUSE).await;
        }
        see_through(client, block_manager::Request::AwaitInventories { so_far: None }).await?;
        let mut damage = Self { datanodes_down: datanodes_down(client, &expected).await?, ..Self::default() };
        let (progress, mut cursor) = (output::progress(None, "{spinner} looking for lost files"), None);
        loop {
            let Response::Losses { found, next } = backup::ask(client, Request::FindLosses { cursor }).await? else {
                bail!(UNEXPECTED)
            };
            progress.tick();
            for path in found.files {
                damage.lost_files += 1;
                progress.suspend(|| context.report(&json!({"lost": path}), || format!("lost: {path}")))?;
            }
            // A job's goes with the job, which the scheduler ends.
            damage.snapshots.extend(found.snapshots.into_iter().filter(|name| !name.starts_with(JOB_SNAPSHOT_PREFIX)));
            let Some(next) = next else { break };
            cursor = Some(next);
        }
        // One that stopped meanwhile may have made files and snapshots look lost.
        damage.datanodes_down.extend(datanodes_down(client, &expected).await?);
        Ok(damage)
    }

    fn describe(&self, report: &mut serde_json::Value) {
        report["lost_files"] = self.lost_files.into();
        report["lost_snapshots"] = json!(self.snapshots);
        report["datanodes_down"] = json!(self.datanodes_down);
    }

    /// Whole lines. `fate` is what becomes of the snapshots.
    fn in_words(&self, fate: &str) -> String {
        let mut text = String::new();
        if !self.datanodes_down.is_empty() {
            text += &format!("These datanodes are down: {}.\n", output::list(&self.datanodes_down));
        }
        if !self.snapshots.is_empty() {
            let names = self.snapshots.iter().map(|name| match name.strip_prefix(BACKUP_SNAPSHOT_PREFIX) {
                Some(name) => format!("backup {name}"),
                None => format!("snapshot {name}"),
            });
            let names = output::list(names);
            text +=
                &format!("{fate} these, whose blocks are gone, as when they were deleted after the backup: {names}.\n");
        }
        text
    }

    fn require_no_lost_files(&self) -> Result<()> {
        let hope = match self.datanodes_down.is_empty() {
            true => "no datanode has some of their blocks",
            false => "some of their blocks are on no datanode that is up",
        };
        ensure!(self.lost_files == 0, "{} of the files are lost: {hope}", self.lost_files);
        Ok(())
    }
}

/// Those that the coordinator knows of and does not hear, and those of `expected` that it does not know of.
async fn datanodes_down(client: &Client, expected: &BTreeSet<NodeName>) -> Result<BTreeSet<NodeName>> {
    let mut down = expected.clone();
    for datanode in client.datanodes().await? {
        _ = if datanode.live { down.remove(&datanode.name) } else { down.insert(datanode.name) };
    }
    Ok(down)
}
