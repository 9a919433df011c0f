//! The catalog says which points exist and which run may still make one. It changes by compare-and-swap, so there are no locks.
//!
//! A run enters the catalog before it writes anything, and by that dismisses all earlier runs, which can then publish nothing.
//! It builds only on the newest point, the draft and its own packs. Pruning keeps those.

use anyhow::{Context, Result, ensure};
use pactfs_types::Position;
use pactfs_types::quota::{Quota, QuotaSubject};
use serde::{Deserialize, Serialize};

use super::objects::{PACKS, PointId, Target};
use super::store::LABEL;
use super::table::PagedTable;

const CATALOGS: &str = "catalog";
pub const POINTS: &str = "points";
const RACES_MAX: usize = 100;

/// Since format 4.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// Oldest first.
    pub points: Vec<PointId>,
    /// Only release 0.4.0 lists more than one.
    pub runs: Vec<PointId>,
    pub draft: Option<PointDraft>,
}

impl Catalog {
    /// Enough to store its successor, with some to spare.
    pub fn spare_bytes(&self) -> usize {
        (16 * self.points.len()).max(16 << 10).next_power_of_two()
    }

    pub fn publish(&mut self, run: PointId) {
        if self.runs.contains(&run) {
            self.points.push(run);
            (self.runs, self.draft) = (Vec::new(), None);
        }
    }
}

/// How far a run has got, for the next to go on from. Since format 4.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PointDraft {
    pub run: PointId,
    /// Whether it builds on the newest point.
    pub has_base: bool,
    pub tables: PointTables,
}

/// Since format 4.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct PointTables {
    pub(crate) names: PagedTable,
    pub(crate) pieces: PagedTable,
    /// Names of anything but folders.
    pub files: u64,
    /// Without holes. Clones and hard links count each time.
    pub bytes: u64,
}

/// A point's manifest. Since format 4.
#[derive(Clone, Serialize, Deserialize)]
pub struct Point {
    pub id: PointId,
    pub predecessor: Option<PointId>,
    /// The first point that was made of this filesystem and history.
    pub lineage: PointId,
    pub position: Position,
    pub created_ms: u64,
    pub tables: PointTables,
    /// Whether some paths were too long to be included.
    pub lacks_deep_paths: bool,
    pub quotas: Vec<(QuotaSubject, Quota)>,
    pub folder_quotas: Vec<(String, Quota)>,
}

impl Target {
    pub(crate) async fn catalog(&self) -> Result<Catalog> {
        Ok(self.newest_catalog().await?.1)
    }

    /// With the numbers of all that are stored, in order.
    pub(crate) async fn newest_catalog(&self) -> Result<(Vec<u64>, Catalog)> {
        for _ in 0..RACES_MAX {
            let names = self.store.list(CATALOGS).await?.objects;
            let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.parse().ok()).collect();
            numbers.sort_unstable();
            let catalog = match numbers.last() {
                Some(&newest) => self.record(&catalog_name(newest)).await?,
                None => {
                    let is_new = self.store.list(POINTS).await?.objects.is_empty()
                        && self.store.list(PACKS).await?.folders.is_empty();
                    // A disk that has been unmounted looks the same.
                    ensure!(
                        self.store.get(LABEL).await?.is_some(),
                        "{} now has no {LABEL}; mount its disk",
                        self.store.address
                    );
                    is_new.then(Catalog::default)
                }
            };
            if let Some(catalog) = catalog {
                return Ok((numbers, catalog));
            }
        }
        Err(self.store.damaged(CATALOGS, "is missing"))
    }

    /// Applies `change` until the newest catalog is one that it leaves alone, and gives that.
    ///
    /// That a number could be taken proves nothing, since it may have been used and deleted long ago. Only reading does.
    pub(crate) async fn change_catalog(&self, mut change: impl FnMut(&mut Catalog)) -> Result<Catalog> {
        for _ in 0..RACES_MAX {
            let (mut numbers, old) = self.newest_catalog().await?;
            let (newest, mut new) = (numbers.pop().unwrap_or(0), old.clone());
            change(&mut new);
            if new == old {
                for number in numbers {
                    self.store.delete(&catalog_name(number)).await?;
                }
                return Ok(new);
            }
            let name = catalog_name(newest + 1);
            self.store.put_in_spare_room(&name, self.seal_record(&name, &new)).await?;
        }
        anyhow::bail!("the catalog of {} keeps changing; try again", self.store.address)
    }

    pub(crate) async fn manifest(&self, id: PointId) -> Result<Point> {
        let name = manifest_name(id);
        let point: Point = self.record(&name).await?.ok_or_else(|| self.store.damaged(&name, "is missing"))?;
        ensure!(point.id == id, self.store.damaged(&name, &format!("is a copy of point {}", point.id)));
        Ok(point)
    }

    /// Oldest first, with an error in place of each whose manifest cannot be read.
    pub async fn points(&self) -> Result<Vec<Result<Point>>> {
        let read = |id| {
            let target = self.clone();
            async move {
                // A target that is out of reach fails the whole, since its catalog cannot be read either.
                let read = target.manifest(id).await;
                Ok((read.is_ok() || target.catalog().await?.points.contains(&id)).then_some(read))
            }
        };
        let points = crate::tasks::run_all(16, self.catalog().await?.points.into_iter().map(read)).await?;
        Ok(points.into_iter().flatten().collect())
    }

    /// A failure to read a point says nothing if that has been pruned meanwhile.
    pub(crate) async fn unless_pruned<T>(&self, id: PointId, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(_) if !self.catalog().await?.points.contains(&id) => Ok(None),
            read => read.map(Some),
        }
    }

    /// The one that is named, or else the newest. A named one can be had even if the catalog is damaged.
    pub async fn point(&self, id: Option<PointId>) -> Result<Point> {
        let (catalog, address) = (self.catalog().await, &self.store.address);
        let Some(id) = id else {
            return self.manifest(catalog?.points.pop().with_context(|| format!("{address} has no point yet"))?).await;
        };
        let is_unlisted = catalog.is_ok_and(|catalog| !catalog.points.contains(&id));
        ensure!(!is_unlisted, "{address} has no point {id}; see `pactfs backup list`");
        self.manifest(id).await
    }
}

pub fn manifest_name(id: PointId) -> String {
    format!("{POINTS}/{id}")
}

fn catalog_name(number: u64) -> String {
    format!("{CATALOGS}/{number:020}")
}
