//! The fast path for a transaction's short reads, which spares the coordinator.
//!
//! It tries the file's [map](crate::data::maps), then for a reader the [cached locations](crate::data::locations), and then
//! a [side read](crate::data::side_reads). If anything goes wrong here, the read is made in the ordinary way.

use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::coordinator::ReadGrant;
use pactfs_types::op::{Answer, FileMap, Located, Op};
use pactfs_types::{FsPath, Result};

use super::driver::Driver;
use crate::data::cache::{CacheLookup, Fill};
use crate::data::maps::{KeptLayout, MapLookup, MappedRange};
use crate::data::plane::DataPlane;
use crate::data::range::{FileRange, Portion, concatenate, locate_step};
use crate::data::read_plan::{read_as_located, read_as_permitted};
use crate::link::errors::unexpected;

/// The inner error is the coordinator's refusal of this read.
pub async fn try_short_read(driver: &Arc<Driver>, range: &FileRange) -> Result<Option<Result<Portion>>> {
    let (plane, cluster) = (&driver.plane, &driver.cluster);
    if !driver.is_untouched(range) {
        return Ok(None);
    }
    let asked_at = cluster.host.now();
    let (wanted, known) = match driver.maps.look_up(&range.path, asked_at, cluster.coordinator.reign()) {
        MapLookup::First => return read_and_map(driver, range).await,
        MapLookup::Found(map) => match map.find(range) {
            Some(mapped) if driver.note_side_read(range) => {
                return Ok(read_mapped(driver, &range.path, mapped).await?.map(Ok));
            }
            _ => (map.note_miss(range.offset, cluster.options.map_extents), None),
        },
        MapLookup::Due { needs_known_layout } => {
            let (wanted, known) = plane.layouts.wish(cluster, &range.path, false);
            ((known.is_some() || !needs_known_layout).then_some(wanted), known)
        }
        MapLookup::Unmapped => (None, None),
    };
    if wanted.is_none()
        && let Some(located) = locate_for_reader(driver, range).await?
    {
        let portion = read_as_located(plane, range, located).await?;
        if portion.is_none() {
            driver.locations.forget().await;
        }
        return Ok(portion.map(Ok));
    }
    let Some(grant) = driver.grant_for_side_read(range) else { return Ok(None) };
    let grant = ReadGrant::Transaction(grant);
    let found = plane.side_reader.locate_and_map(grant, driver.warrant.clone(), range, wanted).await;
    let Some((located, map)) = found.filter(|_| driver.note_side_read(range)) else { return Ok(None) };
    if let Some(portion) = map.and_then(|map| keep_map(driver, range, map, known, asked_at)) {
        return Ok(Some(Ok(portion)));
    }
    Ok(read_as_located(plane, range, located).await?.map(Ok))
}

/// Gives `range` too, if the map finds that in the cache.
fn keep_map(
    driver: &Driver,
    range: &FileRange,
    map: FileMap,
    known: Option<Arc<KeptLayout>>,
    asked_at: Instant,
) -> Option<Portion> {
    let map = Arc::new(driver.plane.layouts.join(&range.path, map, known, asked_at)?);
    driver.maps.keep(&range.path, asked_at, map.clone());
    read_cached(&driver.plane, &range.path, &map.find(range)?)
}

/// Has the coordinator locate `range`, and give the file's map in the same answer if that is small.
async fn read_and_map(driver: &Arc<Driver>, range: &FileRange) -> Result<Option<Result<Portion>>> {
    let (plane, path, asked_at) = (&driver.plane, &range.path, driver.cluster.host.now());
    let (wanted, known) = plane.layouts.wish(&driver.cluster, path, true);
    let mut step = locate_step(range.clone());
    step.push(Op::Map { path: path.clone(), wanted });
    let answers = match driver.run_locating(vec![step], range.length).await?.pop().ok_or_else(unexpected)? {
        Ok(answers) => answers,
        Err(refusal) => return Ok(Some(Err(refusal))),
    };
    let Ok([Answer::Located(located), Answer::Map(map)]) = <[Answer; 2]>::try_from(answers) else {
        return Err(unexpected());
    };
    // If another caller has changed a name meanwhile, the map may be of another file.
    if driver.is_untouched(range)
        && let Some(portion) = map.and_then(|map| keep_map(driver, range, *map, known, asked_at))
    {
        return Ok(Some(Ok(Portion { version: Some(located.version), ..portion })));
    }
    if located.blocks.iter().any(|block| block.id.txn == driver.id) {
        return Ok(None);
    }
    Ok(read_as_located(plane, range, located).await?.map(Ok))
}

async fn read_mapped(driver: &Driver, path: &FsPath, mapped: MappedRange) -> Result<Option<Portion>> {
    if let Some(portion) = read_cached(&driver.plane, path, &mapped) {
        return Ok(Some(portion));
    }
    let parts = [mapped.range.clone()];
    let (range, located, permit) = mapped.into_plan(path, &parts);
    let portion = read_as_permitted(&driver.plane, &range, located, Some(permit)).await?;
    if portion.is_none() {
        driver.plane.layouts.forget(path);
        driver.maps.forget(path);
    }
    Ok(portion)
}

fn read_cached(plane: &Arc<DataPlane>, path: &FsPath, mapped: &MappedRange) -> Option<Portion> {
    match plane.cache.read(mapped.version().inode, mapped.block.id, &mapped.range) {
        CacheLookup::Hit(bytes) => {
            return Some(Portion { parts: vec![bytes], finished: true, version: Some(mapped.version()) });
        }
        CacheLookup::Miss => {}
        CacheLookup::Fill(fill) => {
            plane.cluster.host.detach(fetch_region(plane.clone(), path.clone(), mapped.clone(), fill))
        }
    }
    None
}

/// It is no part of the transaction's reads, since nobody has seen these bytes yet.
async fn fetch_region(plane: Arc<DataPlane>, path: FsPath, mapped: MappedRange, fill: Fill) {
    let valid = mapped.readable(fill.region.clone());
    let (range, located, permit) = mapped.into_plan(&path, &valid);
    if let Ok(Some(Portion { parts, finished: true, .. })) =
        read_as_permitted(&plane, &range, located, Some(permit)).await
    {
        plane.cache.fill(fill, concatenate(parts), valid);
    }
}

async fn locate_for_reader(driver: &Arc<Driver>, range: &FileRange) -> Result<Option<Located>> {
    if !driver.is_reader() || !driver.is_untouched(range) {
        return Ok(None);
    }
    let located =
        driver.locations.locate(range, driver.cluster.host.now(), |region| driver.locate(vec![region])).await?;
    // Its own appends may since have filled a hole, or moved the end.
    let is_snapshots = |located: &Located| located.blocks.iter().all(|block| block.id.txn != driver.id);
    Ok(located.filter(|located| located.is_solid(range.length) && is_snapshots(located)))
}
