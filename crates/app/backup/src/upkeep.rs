//! Verifying and pruning, by marking what the points reach. A page that many points share is read once.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pactfs_types::Error;
use serde::Serialize;

use crate::scratch::Scratch;
use crate::stored::catalog::{Catalog, POINTS, PointTables, manifest_name};
use crate::stored::objects::{Blob, PACKS, PackId, PointId, Target, decode};
use crate::stored::rows::{CountedPiece, SavedName, SavedSpan, offset_in};
use crate::stored::store::{Damaged, Patience, is_full};
use crate::stored::table::TablePage;
use crate::tasks::run_all;

const DRAFT_PATIENCE: Patience = Patience { failing: Duration::from_secs(10), silent: Duration::from_secs(900) };

const PAGES_AT_ONCE: usize = 64;
const REQUESTS_AT_ONCE: usize = 16;

/// A depth-first search of points' tables.
#[derive(Default)]
struct Marker {
    pages: HashSet<Blob>,
    unread: Vec<(Blob, TableKind)>,
    /// Those of the pages and spans that it has come to.
    packs: HashSet<PackId>,
    /// If it is set, only this run's pages are read. No earlier page leads to anything of that run's.
    only: Option<PointId>,
}

#[derive(Clone, Copy)]
enum TableKind {
    Names,
    Pieces,
}

impl Marker {
    fn begin(&mut self, tables: PointTables) {
        self.reach(tables.names.0, TableKind::Names);
        self.reach(tables.pieces.0, TableKind::Pieces);
    }

    fn reach(&mut self, pages: impl IntoIterator<Item = Blob>, kind: TableKind) {
        let pages = pages.into_iter().filter(|page| self.only.is_none_or(|run| page.pack.run == run));
        self.unread.extend(pages.filter(|page| self.pages.insert(*page)).map(|page| (page, kind)));
    }

    /// Reads some more pages, and gives the blobs of their spans.
    async fn advance(&mut self, target: &Target) -> Result<Option<BTreeSet<Blob>>> {
        let some = self.unread.split_off(self.unread.len().saturating_sub(PAGES_AT_ONCE));
        if some.is_empty() {
            return Ok(None);
        }
        self.packs.extend(some.iter().map(|(page, _)| page.pack));
        let read = |(blob, kind)| {
            let target = target.clone();
            async move { Ok((TablePage::read(&target, Some(blob)).await?, kind)) }
        };
        let mut blobs = BTreeSet::new();
        for (page, kind) in run_all(REQUESTS_AT_ONCE, some.into_iter().map(read)).await? {
            match page {
                TablePage::Branch(children) => self.reach(children.into_iter().map(|child| child.1), kind),
                TablePage::Leaf(rows) => {
                    for (key, value) in rows {
                        match (kind, offset_in(&key)) {
                            (TableKind::Names, Some(_)) => _ = blobs.insert(decode::<SavedSpan>(&value)?.piece.blob),
                            (TableKind::Names, None) => _ = SavedName::from_row(&value)?,
                            (TableKind::Pieces, _) => _ = decode::<CountedPiece>(&value)?,
                        }
                    }
                }
            }
        }
        self.packs.extend(blobs.iter().map(|blob| blob.pack));
        Ok(Some(blobs))
    }

    /// Marks a point. With `checked`, it also reads the bytes of files that are not in that yet, and gives how many.
    async fn mark_point(&mut self, target: &Target, id: PointId, checked: Option<&Scratch>) -> Result<u64> {
        self.mark(target, target.manifest(id).await?.tables, checked).await
    }

    async fn mark(&mut self, target: &Target, tables: PointTables, checked: Option<&Scratch>) -> Result<u64> {
        self.begin(tables);
        let mut bytes_read = 0;
        while let Some(blobs) = self.advance(target).await? {
            let Some(checked) = checked else { continue };
            let mut new = Vec::new();
            for blob in blobs {
                new.extend(checked.first(&blob, &())?.is_none().then_some(blob));
            }
            bytes_read += new.iter().map(|blob| u64::from(blob.bytes)).sum::<u64>();
            check_blobs(target, &new).await?;
        }
        Ok(bytes_read)
    }
}

pub async fn check_blobs(target: &Target, blobs: &[Blob]) -> Result<()> {
    let read = |blobs: &[Blob]| {
        let (target, blobs) = (target.clone(), blobs.to_vec());
        async move { target.read(&blobs).await.map(drop) }
    };
    run_all(REQUESTS_AT_ONCE, blobs.chunk_by(|a, b| a.pack == b.pack).map(read)).await.map(drop)
}

/// The packs that some tables need. It fails as [`Damaged`] if one is missing.
pub async fn needed_packs(target: &Target, tables: PointTables) -> Result<HashSet<PackId>> {
    find_packs(target, tables, None).await
}

/// Fails if a pack of this run's that the tables need is missing. It costs in proportion to what the run has changed.
pub async fn check_packs_of(target: &Target, tables: PointTables, run: PointId) -> Result<()> {
    find_packs(target, tables, Some(run)).await.map(drop)
}

/// Deletes the packs of a living run that neither its `tables` nor its saved draft need.
pub async fn delete_unused_packs(target: &Target, tables: PointTables, run: PointId) -> Result<()> {
    let mut needed = find_packs(target, tables, Some(run)).await?;
    if let Some(draft) = target.catalog().await?.draft {
        needed.extend(find_packs(target, draft.tables, Some(run)).await?);
    }
    delete_packs(target, run, &needed).await.map(drop)
}

async fn find_packs(target: &Target, tables: PointTables, only: Option<PointId>) -> Result<HashSet<PackId>> {
    let mut marker = Marker { only, ..Marker::default() };
    marker.mark(target, tables, None).await?;
    marker.packs.retain(|pack| only.is_none_or(|run| pack.run == run));
    let stored = stored_packs(target, BTreeSet::from_iter(marker.packs.iter().map(|pack| pack.run))).await?;
    match marker.packs.difference(&stored).next() {
        Some(pack) => Err(target.store.damaged(&pack.name(), "is missing")),
        None => Ok(marker.packs),
    }
}

/// The same, but it reads all that the tables need. A wrong sum is damage too, and so is a pack that stays unreadable.
pub async fn verified_packs(target: &Target, tables: PointTables) -> Result<HashSet<PackId>> {
    let mut marker = Marker::default();
    marker.mark(&judging(target).await?, tables, Some(&Scratch::new()?)).await?;
    Ok(marker.packs)
}

/// The same target, in which an object that stays unreadable is [`Damaged`].
pub async fn judging(target: &Target) -> Result<Target> {
    Ok(Target { store: target.store.judging_after(DRAFT_PATIENCE).await?, ..target.clone() })
}

async fn stored_packs(target: &Target, runs: impl IntoIterator<Item = PointId>) -> Result<HashSet<PackId>> {
    let mut packs = HashSet::new();
    for run in runs {
        let names = target.store.list(&run.packs()).await?.objects;
        packs.extend(names.iter().filter_map(|name| Some(PackId { run, random: u64::from_str_radix(name, 16).ok()? })));
    }
    Ok(packs)
}

/// Deletes a run's packs but for the `needed`, and gives how many.
pub async fn delete_packs(target: &Target, run: PointId, needed: &HashSet<PackId>) -> Result<usize> {
    let delete = |&pack: &PackId| {
        let store = target.store.clone();
        async move { store.delete(&pack.name()).await }
    };
    Ok(run_all(REQUESTS_AT_ONCE, stored_packs(target, [run]).await?.difference(needed).map(delete)).await?.len())
}

#[derive(Default, Serialize)]
pub struct Verified {
    pub points: u64,
    /// Of files, as they are stored.
    pub bytes_read: u64,
}

/// Reads all that any point needs, and checks its sums. It stops at the first damage, and begins with the newest point.
pub async fn verify(target: &Target) -> Result<Verified> {
    'again: loop {
        let (mut marker, mut verified, checked) = (Marker::default(), Verified::default(), Scratch::new()?);
        for id in target.catalog().await?.points.into_iter().rev() {
            let read = marker.mark_point(target, id, Some(&checked)).await;
            let read = read.with_context(|| format!("point {id} cannot be restored whole"));
            let Some(bytes) = target.unless_pruned(id, read).await? else { continue 'again };
            (verified.points, verified.bytes_read) = (verified.points + 1, verified.bytes_read + bytes);
        }
        ensure!(verified.points > 0, "{} has no point yet", target.store.address);
        return Ok(verified);
    }
}

#[derive(Default, Serialize)]
pub struct Pruned {
    pub points_kept: usize,
    pub packs_deleted: usize,
}

/// Keeps the newest points, and deletes each pack that neither they nor a run that may yet publish can need.
///
/// No point goes until all that stay have been verified.
pub async fn prune(target: &Target, keep: std::num::NonZeroUsize) -> Result<Pruned> {
    let plan = loop {
        if let Some(plan) = PruningPlan::make(target, keep.get()).await? {
            break plan;
        }
    };
    let strike = || target.change_catalog(|it| it.points.retain(|id| !plan.dropped.contains(id)));
    let finish = async {
        let packs_deleted = match strike().await {
            // With no spare room left, the only room to be had is that of what is to go.
            Err(error) if is_full(&error) => {
                let deleted = plan.delete(target).await?;
                strike().await.map(|_| deleted)?
            }
            Err(error) => return Err(error),
            Ok(_) => plan.delete(target).await?,
        };
        Ok(Pruned { points_kept: plan.kept.len(), packs_deleted })
    };
    match finish.await {
        Err(error) if !plan.has_dropped_nothing(target).await.unwrap_or(false) => {
            Err(Error::unknown(format!("older points may have been deleted; run this again to finish: {error:#}"))
                .into())
        }
        finished => finished,
    }
}

struct PruningPlan {
    kept: Vec<PointId>,
    dropped: BTreeSet<PointId>,
    /// The runs that can write nothing more that matters, with or without a point.
    ended: BTreeSet<PointId>,
    needed: HashSet<PackId>,
}

impl PruningPlan {
    /// `None` if the target has changed meanwhile in a way that matters.
    async fn make(target: &Target, keep: usize) -> Result<Option<Self>> {
        // These are listed first, so that whichever of them may still publish is in the catalog that we read.
        let names = [target.store.list(PACKS).await?.folders, target.store.list(POINTS).await?.objects].concat();
        let mut ended: BTreeSet<PointId> = names.iter().filter_map(|name| name.parse().ok()).collect();
        let (numbers, catalog) = target.newest_catalog().await?;
        // A run enters the catalog before it writes anything. So these answers cannot both be the target's.
        let address = &target.store.address;
        ensure!(
            ended.is_empty() || !numbers.is_empty(),
            "nothing was deleted, since {address} has shown backups and then none"
        );
        ended.retain(|run| !catalog.runs.contains(run));

        let mut needed = match needed_packs(target, catalog.draft.map(|it| it.tables).unwrap_or_default()).await {
            Err(error) if error.is::<Damaged>() => {
                let discard = |it: &mut Catalog| {
                    if it.draft == catalog.draft {
                        (it.runs, it.draft) = (Vec::new(), None);
                    }
                };
                return target.change_catalog(discard).await.map(|_| None);
            }
            needed => needed?,
        };

        let (dropped, kept) = catalog.points.split_at(catalog.points.len().saturating_sub(keep));
        let (mut marker, checked) = (Marker::default(), dropped.first().map(|_| Scratch::new()).transpose()?);
        for &id in kept.iter().rev() {
            let marked = marker.mark_point(target, id, checked.as_ref()).await;
            let marked = marked.with_context(|| format!("nothing was deleted, since point {id} cannot be read"));
            // A newer point than we know of may need its packs.
            if target.unless_pruned(id, marked).await?.is_none() {
                return Ok(None);
            }
        }
        needed.extend(marker.packs);

        // A listing that races with a writer, or comes from a stale cache, can pass an old catalog off as the newest.
        let named = |it: &Catalog| -> BTreeSet<PointId> {
            it.points.iter().chain(&it.runs).copied().chain(it.draft.map(|draft| draft.run)).collect()
        };
        let was_stale = named(&target.catalog().await?).difference(&named(&catalog)).any(|run| ended.contains(run));
        Ok((!was_stale).then(|| Self {
            kept: kept.to_vec(),
            dropped: dropped.iter().copied().collect(),
            ended,
            needed,
        }))
    }

    /// Gives how many packs it has deleted. Manifests go first, so a point that has one is whole.
    async fn delete(&self, target: &Target) -> Result<usize> {
        for &run in self.ended.iter().filter(|run| !self.kept.contains(run)) {
            target.store.delete(&manifest_name(run)).await?;
        }
        let mut deleted = 0;
        for &run in &self.ended {
            deleted += delete_packs(target, run, &self.needed).await?;
            target.store.sweep(&run.packs()).await?;
        }
        Ok(deleted)
    }

    async fn has_dropped_nothing(&self, target: &Target) -> Result<bool> {
        Ok(self.dropped.is_empty()
            || self.dropped.is_subset(&target.points().await?.iter().flatten().map(|it| it.id).collect()))
    }
}
