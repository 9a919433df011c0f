//! Verifying and pruning, by marking what the points reach. A page that many points share is read once.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::stored::catalog::{POINTS, manifest_name};
use crate::stored::objects::{Blob, PACKS, PackId, PointId, Target, decode};
use crate::stored::rows::{CountedPiece, SavedName, SavedSpan, offset_in};
use crate::stored::table::TablePage;
use crate::tasks::run_all;

const PAGES_AT_ONCE: usize = 64;
const REQUESTS_AT_ONCE: usize = 16;

/// A depth-first search of points' tables.
#[derive(Default)]
struct Marker {
    pages: HashSet<Blob>,
    unread: Vec<(Blob, TableKind)>,
}

#[derive(Clone, Copy)]
enum TableKind {
    Names,
    Pieces,
}

impl Marker {
    async fn begin(&mut self, target: &Target, id: PointId) -> Result<()> {
        let tables = target.manifest(id).await?.tables;
        self.reach(tables.names.0, TableKind::Names);
        self.reach(tables.pieces.0, TableKind::Pieces);
        Ok(())
    }

    fn reach(&mut self, pages: impl IntoIterator<Item = Blob>, kind: TableKind) {
        self.unread.extend(pages.into_iter().filter(|page| self.pages.insert(*page)).map(|page| (page, kind)));
    }

    /// Reads some more pages, and gives the blobs of their spans.
    async fn advance(&mut self, target: &Target) -> Result<Option<BTreeSet<Blob>>> {
        let some = self.unread.split_off(self.unread.len().saturating_sub(PAGES_AT_ONCE));
        if some.is_empty() {
            return Ok(None);
        }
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
                            (TableKind::Names, None) => _ = decode::<SavedName>(&value)?,
                            (TableKind::Pieces, _) => _ = decode::<CountedPiece>(&value)?,
                        }
                    }
                }
            }
        }
        Ok(Some(blobs))
    }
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
        let (mut marker, mut verified, checked) =
            (Marker::default(), Verified::default(), crate::scratch::Scratch::new()?);
        for id in target.catalog().await?.points.into_iter().rev() {
            let check = async {
                marker.begin(target, id).await?;
                while let Some(blobs) = marker.advance(target).await? {
                    let mut new = Vec::new();
                    for blob in blobs {
                        new.extend(checked.first(&blob, &())?.is_none().then_some(blob));
                    }
                    verified.bytes_read += new.iter().map(|blob| u64::from(blob.bytes)).sum::<u64>();
                    let read = |blobs: &[Blob]| {
                        let (target, blobs) = (target.clone(), blobs.to_vec());
                        async move { target.read(&blobs).await.map(drop) }
                    };
                    run_all(REQUESTS_AT_ONCE, new.chunk_by(|a, b| a.pack == b.pack).map(read)).await?;
                }
                anyhow::Ok(())
            };
            let checked = check.await.with_context(|| format!("point {id} cannot be restored whole"));
            if target.unless_pruned(id, checked).await?.is_none() {
                continue 'again;
            }
            verified.points += 1;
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
pub async fn prune(target: &Target, keep: std::num::NonZeroUsize) -> Result<Pruned> {
    let store = &target.store;
    'again: loop {
        // These are listed first, so that whichever of them may still publish is in the catalog that we read.
        let names = [store.list(PACKS).await?.folders, store.list(POINTS).await?.objects].concat();
        let runs: BTreeSet<PointId> = names.iter().filter_map(|name| name.parse().ok()).collect();
        let catalog =
            target.change_catalog(|it| drop(it.points.drain(..it.points.len().saturating_sub(keep.get())))).await?;

        let (mut marker, mut needed) = (Marker::default(), HashSet::new());
        for &id in &catalog.points {
            let mark = async {
                marker.begin(target, id).await?;
                while let Some(blobs) = marker.advance(target).await? {
                    needed.extend(blobs.iter().map(|blob| blob.pack));
                }
                anyhow::Ok(())
            };
            let marked = mark.await.with_context(|| format!("no pack was deleted, since point {id} cannot be read"));
            // A newer point than we know of may need its packs.
            if target.unless_pruned(id, marked).await?.is_none() {
                continue 'again;
            }
        }
        needed.extend(marker.pages.iter().map(|page| page.pack));

        // A listing that races with a writer, or comes from a stale cache, can pass an old catalog off as the newest.
        let again = target.catalog().await?;
        let is_unknown = |run: &PointId| !catalog.points.contains(run) && !catalog.runs.contains(run);
        if again.points.iter().chain(&again.runs).any(|run| runs.contains(run) && is_unknown(run)) {
            continue 'again;
        }

        let mut pruned = Pruned { points_kept: catalog.points.len(), packs_deleted: 0 };
        for run in runs.into_iter().filter(|run| !catalog.runs.contains(run)) {
            if !catalog.points.contains(&run) {
                store.delete(&manifest_name(run)).await?;
            }
            let names = store.list(&run.packs()).await?.objects;
            let packs =
                names.iter().filter_map(|name| Some(PackId { run, random: u64::from_str_radix(name, 16).ok()? }));
            let delete = |pack: PackId| {
                let store = store.clone();
                async move { store.delete(&pack.name()).await }
            };
            pruned.packs_deleted +=
                run_all(REQUESTS_AT_ONCE, packs.filter(|it| !needed.contains(it)).map(delete)).await?.len();
            store.sweep(&run.packs());
        }
        return Ok(pruned);
    }
}
