//! One try at making a point: enter the catalog, take a snapshot, bring the last point's tables up to it in rounds, and publish.

use std::collections::HashSet;
use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::quota::{Quota, QuotaSubject};

use super::changes::{self, NameChanges, SAVED_PATH_BYTES_MAX};
use super::round::run_round;
use super::sending::Sender;
use crate::register::{make_witness, pin_name, release, witnesses};
use crate::stored::catalog::{Catalog, Point, PointDraft, PointTables, manifest_name};
use crate::stored::objects::{PackId, PointId};
use crate::stored::rows::name_key;
use crate::stored::store::{Damaged, LABEL, TargetAddress};
use crate::stored::table::PagedTable;
use crate::upkeep::{check_packs_of, delete_packs, needed_packs, verified_packs};

/// These bound a round's memory, and the work that a kill can waste.
const ROUND_NAMES_MAX: usize = 50_000;
const ROUND_BYTES_MAX: u64 = 256 << 30;
const DAY_MS: u64 = 86_400_000;

const DISMISSED: &str = "another `backup create` or `backup prune` has dismissed this run; run it again";

/// The cluster has what the run has just made in its target.
#[derive(Debug)]
pub struct InsideTheCluster;

impl fmt::Display for InsideTheCluster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the target is stored in this very cluster, and would be lost with it; use another, and `pactfs backup forget` this one")
    }
}

impl std::error::Error for InsideTheCluster {}

pub struct Run<'r> {
    pub client: &'r Client,
    pub sender: Sender,
    pub is_afresh: bool,
    pub compares_all: bool,
    pub lacks_deep_paths: bool,
    /// Changed names that the cluster had not reported.
    pub names_missed: u64,
}

impl Run<'_> {
    /// It fails if another run has entered the catalog since that was as `before`.
    pub async fn make_point(&mut self, before: &Catalog, warn: impl Fn(&str)) -> Result<Point> {
        let predecessor = before.points.last().copied();
        let (client, target, id) = (self.client, &self.sender.target.clone(), self.sender.run);
        let witnesses = witnesses(client, target).await?;
        let base = match predecessor.filter(|_| !self.is_afresh) {
            Some(last) if witnesses.contains(&last) => Some(target.manifest(last).await?),
            Some(last) => bail!(
                "the newest point in {}, {last}, {}. Use another target, or give --afresh to send everything again to this one",
                target.store.address,
                match witnesses.is_empty() {
                    true =>
                        "is of another filesystem, or this one was rolled back or restored to before its backups began",
                    false =>
                        "is not the last that this cluster made: the cluster or the target was rolled back or restored",
                }
            ),
            None => None,
        };
        // A draft is of use only to a run that trusts all that it was built on.
        let draft = before.draft.filter(|it| witnesses.contains(&it.run) && it.has_base == base.is_some());
        self.check_not_on_own_gateway().await?;
        let draft = self.enter(before, draft, warn).await?;

        let pin = pin_name(target, id);
        client.create_snapshot(&pin).await?;
        self.check_still_witnessed(base.iter().map(|it| it.id).chain(draft.map(|it| it.run)).collect()).await?;
        make_witness(client, target, id).await?;
        let pins = client.snapshots().await?;
        let taken = pins.iter().find(|it| it.name == pin).context("the backup's snapshot has been deleted")?;
        let quotas = quotas(client).await?;

        let published = base.as_ref().map(|base| base.tables).unwrap_or_default();
        let mut tables = draft.map_or(published, |draft| draft.tables);
        let (snapshot, pieces) = (self.sender.snapshot(), base.as_ref().map(|base| base.tables.pieces));
        // The cluster can say what has changed only if the tables show the whole of a snapshot that it still has.
        let last_pin = base.as_ref().filter(|base| draft.is_none() && !base.lacks_deep_paths).and_then(|base| {
            let was = (pin_name(target, base.id), base.position, base.created_ms);
            pins.iter().find(|it| (it.name.clone(), it.position, it.created_ms) == was)
        });
        if let Some(last_pin) = last_pin {
            self.apply(changes::by_asking(client, &last_pin.name, &pin).await?, &mut tables, pieces).await?;
        }
        // A name that the cluster once left out would stay wrong in every later point, so each day's first point checks them all.
        if self.compares_all || last_pin.is_none_or(|it| it.created_ms / DAY_MS != taken.created_ms / DAY_MS) {
            let changes = changes::by_comparing(&snapshot, target, tables.names).await?;
            let names = self.apply(changes, &mut tables, pieces).await?;
            self.names_missed = if last_pin.is_some() { names } else { 0 };
        }
        self.apply(changes::among_kept_files(&snapshot, target, tables.names).await?, &mut tables, pieces).await?;

        let folder_quotas = snapshot.folder_quotas().await?.into_iter().map(|it| (it.path.to_string(), it.quota));
        let point = Point {
            id,
            predecessor,
            lineage: base.map_or(id, |base| base.lineage),
            position: taken.position,
            created_ms: taken.created_ms,
            tables,
            lacks_deep_paths: self.lacks_deep_paths,
            quotas,
            folder_quotas: folder_quotas.filter(|(path, _)| path.len() <= SAVED_PATH_BYTES_MAX).collect(),
        };
        // Each request has found the snapshot by its name.
        ensure!(client.snapshots().await?.contains(taken), "the backup's snapshot was deleted or replaced meanwhile");
        let name = manifest_name(id);
        target.store.put_if_absent(&name, target.seal_record(&name, &point)).await?;
        // A clone of the target's disk has its label, and may have stood in its place for a while. Its catalog lacks this run,
        // so all is looked for between two readings of that.
        ensure!(target.catalog().await?.runs.contains(&id), DISMISSED);
        match draft {
            // The `prune` of release 0.4.0 deletes the packs of a draft whose run has been dismissed.
            Some(_) => needed_packs(target, tables).await.map(drop)?,
            None => check_packs_of(target, tables, id).await?,
        }
        target.manifest(id).await?;
        let catalog = target.change_catalog(|it| it.publish(id)).await?;
        ensure!(catalog.points.contains(&id), DISMISSED);
        Ok(point)
    }

    /// A gateway shows a top folder as a bucket. The cluster may also hold a mere copy of the target, so only a new object tells.
    async fn check_not_on_own_gateway(&self) -> Result<()> {
        let store = &self.sender.target.store;
        let TargetAddress::S3 { bucket, prefix, .. } = &store.address else { return Ok(()) };
        let has = async |name: &str| {
            let Ok(path) = format!("/{bucket}/{prefix}/{name}").parse::<FsPath>() else { return Ok(false) };
            match self.client.lstat(&path).await {
                Err(error) if error.kind.ends_transaction() => Err(error),
                found => Ok(found.is_ok()),
            }
        };
        if has(LABEL).await? {
            let probe = format!("probe-{}", self.sender.run);
            store.put_if_absent(&probe, "probe".into()).await?;
            let is_inside = has(&probe).await;
            store.delete(&probe).await?;
            ensure!(!is_inside?, InsideTheCluster);
        }
        Ok(())
    }

    /// The run may have waited for its target for any time, so its snapshot may be of another history than it began in.
    async fn check_still_witnessed(&self, built_on: Vec<PointId>) -> Result<()> {
        let (target, id) = (&self.sender.target, self.sender.run);
        let witnesses = witnesses(self.client, target).await?;
        if built_on.iter().all(|run| witnesses.contains(run)) {
            return Ok(());
        }
        ensure!(target.catalog().await?.runs.contains(&id), DISMISSED);
        bail!("the cluster was rolled back or restored as this run began; restore what it has lost before you go on")
    }

    /// Takes the place of all earlier runs, and frees what they hold outside `draft`. Gives that, unless it is damaged.
    async fn enter(
        &self,
        before: &Catalog,
        draft: Option<PointDraft>,
        warn: impl Fn(&str),
    ) -> Result<Option<PointDraft>> {
        let (target, id) = (&self.sender.target, self.sender.run);
        let needed = match draft {
            // It is the remedy for damage, and so trusts no byte in the target.
            Some(draft) if self.is_afresh => verified_packs(target, draft.tables).await,
            _ => needed_packs(target, draft.map(|it| it.tables).unwrap_or_default()).await,
        };
        let (draft, needed) = match needed {
            Err(error) if error.is::<Damaged>() => {
                warn(&format!("what an earlier run has sent cannot be used, and is sent again: {error:#}"));
                (None, HashSet::new())
            }
            needed => (draft, needed?),
        };
        let enter = |it: &mut Catalog| {
            if (it.points.last(), &it.runs, it.draft) == (before.points.last(), &before.runs, before.draft) {
                (it.runs, it.draft) = (vec![id], draft);
            }
        };
        let catalog = target.change_catalog(enter).await?;
        ensure!(catalog.runs == [id], DISMISSED);
        if let Err(error) = self.clear_away(&before.runs, &needed).await {
            warn(&format!("what an earlier run has left stays until `pactfs backup prune`: {error:#}"));
        }
        target.store.keep_spare_room(catalog.spare_bytes()).await?;
        target.store.make_shared_folder(&id.packs()).await?;
        Ok(draft)
    }

    /// After a failure, leaves the catalog and frees what the run holds outside the draft.
    pub async fn withdraw(&self, before: &Catalog) -> Result<()> {
        let (target, id) = (&self.sender.target, self.sender.run);
        let leave = |it: &mut Catalog| {
            if it.runs == [id] {
                it.runs.clear();
            }
        };
        let catalog = target.change_catalog(leave).await?;
        // A later point may have been built on this run's draft.
        if catalog.runs.contains(&id) || catalog.points.last() != before.points.last() {
            return Ok(());
        }
        let needed = needed_packs(target, catalog.draft.map(|it| it.tables).unwrap_or_default()).await?;
        self.clear_away(&[id], &needed).await
    }

    /// The `runs` must have left the catalog, with no point made since they entered it.
    async fn clear_away(&self, runs: &[PointId], needed: &HashSet<PackId>) -> Result<()> {
        let target = &self.sender.target;
        for &run in runs {
            delete_packs(target, run, needed).await?;
            target.store.sweep(&run.packs()).await?;
        }
        release(self.client, target).await
    }

    /// Gives how many names it has changed.
    async fn apply(
        &mut self,
        mut changes: NameChanges,
        tables: &mut PointTables,
        base: Option<PagedTable>,
    ) -> Result<u64> {
        let (mut is_last, mut names, own_folder) = (false, 0, name_key(&self.sender.run.packs()));
        while !is_last {
            let (mut round, mut bytes) = (Vec::new(), 0_u64);
            while !is_last && round.len() < ROUND_NAMES_MAX && bytes < ROUND_BYTES_MAX {
                match changes.try_next().await? {
                    Some(change) if change.key.ends_with(&own_folder) => bail!(InsideTheCluster),
                    Some(change) if change.key.len() > SAVED_PATH_BYTES_MAX => {
                        self.lacks_deep_paths |= change.now.is_some()
                    }
                    Some(change) => {
                        bytes = bytes.saturating_add(change.weight());
                        round.push(change);
                    }
                    None => is_last = true,
                }
            }
            names += round.len() as u64;
            *tables = run_round(&mut self.sender, *tables, base.unwrap_or_default(), round).await?;
            if !is_last {
                let draft = PointDraft { run: self.sender.run, has_base: base.is_some(), tables: *tables };
                let save = |it: &mut Catalog| {
                    if it.runs == [draft.run] {
                        it.draft = Some(draft);
                    }
                };
                let catalog = self.sender.target.change_catalog(save).await?;
                ensure!(catalog.runs.contains(&draft.run), DISMISSED);
            }
        }
        Ok(names)
    }
}

async fn quotas(client: &Client) -> Result<Vec<(QuotaSubject, Quota)>> {
    let Response::Quotas(reports) = client.request(&Request::Quotas).await? else {
        bail!("the coordinator's list of quotas makes no sense");
    };
    Ok(reports.into_iter().filter(|it| it.quota != Quota::default()).map(|it| (it.subject, it.quota)).collect())
}
