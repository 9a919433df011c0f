//! One try at making a point: enter the catalog, take a snapshot, bring the last point's tables up to it in rounds, and publish.

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use pactfs_client::Client;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::quota::{Quota, QuotaSubject};

use super::changes::{self, NameChanges, SAVED_PATH_BYTES_MAX};
use super::round::run_round;
use super::sending::Sender;
use crate::register::{make_witness, pin_name, witnesses};
use crate::stored::catalog::{Catalog, Point, PointDraft, PointTables, manifest_name};
use crate::stored::objects::PointId;
use crate::stored::table::PagedTable;

/// These bound a round's memory, and the work that a kill can waste.
const ROUND_NAMES_MAX: usize = 50_000;
const ROUND_BYTES_MAX: u64 = 256 << 30;
const DAY_MS: u64 = 86_400_000;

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
    /// It fails if `predecessor` does not stay the newest point.
    pub async fn make_point(&mut self, predecessor: Option<PointId>) -> Result<Point> {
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
        let catalog = target.change_catalog(|it| it.runs.extend((!it.runs.contains(&id)).then_some(id))).await?;
        ensure!(catalog.points.last() == predecessor.as_ref(), "another point was made meanwhile");

        let pin = pin_name(target, id);
        client.create_snapshot(&pin).await?;
        make_witness(client, target, id).await?;
        let pins = client.snapshots().await?;
        let taken = pins.iter().find(|it| it.name == pin).context("the backup's snapshot has been deleted")?;
        let quotas = quotas(client).await?;

        let published = base.as_ref().map(|base| base.tables).unwrap_or_default();
        // A draft is of use only to a run that trusts all that it was built on.
        let draft = catalog.draft.filter(|it| witnesses.contains(&it.run) && it.has_base == base.is_some());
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
        target.put_record(&manifest_name(id), &point).await?;
        let catalog = target.change_catalog(|it| it.publish(id)).await?;
        ensure!(catalog.points.contains(&id), "another point was made meanwhile");
        Ok(point)
    }

    /// Gives how many names it has changed.
    async fn apply(
        &mut self,
        mut changes: NameChanges,
        tables: &mut PointTables,
        base: Option<PagedTable>,
    ) -> Result<u64> {
        let (mut is_last, mut names) = (false, 0);
        while !is_last {
            let (mut round, mut bytes) = (Vec::new(), 0_u64);
            while !is_last && round.len() < ROUND_NAMES_MAX && bytes < ROUND_BYTES_MAX {
                match changes.try_next().await? {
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
                let mut is_first_try = true;
                // A rival's draft is as good as ours, so we do not insist.
                let save = |it: &mut Catalog| {
                    if std::mem::take(&mut is_first_try) && it.runs.contains(&draft.run) {
                        it.draft = Some(draft);
                    }
                };
                let catalog = self.sender.target.change_catalog(save).await?;
                ensure!(catalog.runs.contains(&draft.run), "another point was made meanwhile");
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
