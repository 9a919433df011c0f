//! The fast path for a transaction's short reads, which spares the coordinator.
//!
//! It tries the [cache](crate::data::cache), then for a reader the [cached locations](crate::data::locations), and then
//! a [side read](crate::data::side_reads). If anything goes wrong here, the read is made in the ordinary way.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use pactfs_types::coordinator::{Grant, ReadGrant};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Answer, Extent, Located, Op, ReadVersion};
use pactfs_types::ticket::Signed;
use pactfs_types::{FsPath, Result, checksum};

use super::driver::Driver;
use crate::data::cache::{Cache, CacheLookup, CachedVersion, Fill};
use crate::data::plane::DataPlane;
use crate::data::range::{FileRange, Portion, concatenate};
use crate::data::read_plan::read_as_located;

const FILES_MAX: usize = 64;
/// A fill leaves out a block of which it would have to fetch more than this many times what it keeps.
const FETCHED_PER_KEPT_MAX: u64 = 4;

pub async fn try_short_read(driver: &Arc<Driver>, range: &FileRange) -> Result<Option<Portion>> {
    let plane = &driver.plane;
    if Cache::suits(range) && driver.is_untouched(range) {
        let cached = version(driver, &range.path).await?;
        match plane.cache.read(range, cached) {
            CacheLookup::Hit(bytes) if driver.note_side_read(range) => {
                let version = cached.map(|cached| ReadVersion::unedited(cached.inode));
                return Ok(Some(Portion { parts: vec![bytes], finished: true, version }));
            }
            CacheLookup::Hit(_) | CacheLookup::Miss => {}
            CacheLookup::Fill(fill) => {
                let filling =
                    driver.grant().map(|grant| fetch_region(plane.clone(), grant, driver.warrant.clone(), fill));
                filling.into_iter().for_each(|filling| driver.cluster.host.detach(filling));
            }
        }
    }
    if let Some(located) = locate_for_reader(driver, range).await? {
        let portion = read_as_located(plane, range, located).await?;
        if portion.is_none() {
            driver.locations.forget().await;
        }
        return Ok(portion);
    }
    let Some(grant) = driver.grant_for_side_read(range) else { return Ok(None) };
    match plane.side_reader.locate(ReadGrant::Transaction(grant), driver.warrant.clone(), range).await {
        Some(located) if driver.note_side_read(range) => read_as_located(plane, range, located).await,
        _ => Ok(None),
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

/// Revalidates a file the first time that the transaction reads it while it is hot.
async fn version(driver: &Arc<Driver>, path: &FsPath) -> Result<Option<CachedVersion>> {
    let cache = &driver.plane.cache;
    let has_room = match &*driver.revalidated.lock() {
        files if files.contains_key(path) => return Ok(files[path]),
        files => files.len() < FILES_MAX,
    };
    let Some(since) = cache.stale_since(path).filter(|_| has_room) else { return Ok(None) };
    let results = driver.run(vec![vec![Op::Revalidate { path: path.clone(), since }]]).await?;
    let version = match (results.first().map(Result::as_deref), driver.snapshot()) {
        // No snapshot has a file that this transaction made. And if it has moved any, the path may lead to another
        // there.
        (Some(Ok([Answer::Revalidation(answer)])), Some(snapshot))
            if answer.inode.txn != driver.id && driver.keeps_paths() =>
        {
            cache.revalidate(path, snapshot, answer);
            driver.expect_side_reads();
            Some(CachedVersion { inode: answer.inode, size: answer.size, snapshot })
        }
        _ => None,
    };
    driver.revalidated.lock().insert(path.clone(), version);
    Ok(version)
}

/// It is no part of the transaction's reads, since nobody has seen these bytes yet.
async fn fetch_region(plane: Arc<DataPlane>, grant: Signed<Grant>, warrant: Option<Warrant>, fill: Fill) {
    let Some(mut located) = plane.side_reader.locate(ReadGrant::Transaction(grant), warrant, &fill.range).await else {
        return;
    };
    keep_dense_blocks(&mut located);
    let valid = located.extents.iter().map(|it| it.file_offset..it.file_offset + u64::from(it.bytes)).collect();
    if let Ok(Some(Portion { parts, finished: true, .. })) = read_as_located(&plane, &fill.range, located).await {
        plane.cache.fill(fill, concatenate(parts), valid);
    }
}

/// Leaves out the small pieces of other blocks that a patched file has, since each would cost a chunk and often a
/// request.
fn keep_dense_blocks(Located { extents, blocks, .. }: &mut Located) {
    let mut shares = BTreeMap::<u32, (u64, Range<u32>)>::new();
    for &Extent { block, block_offset, bytes, .. } in &*extents {
        let (kept, span) = shares.entry(block).or_insert((0, block_offset..block_offset));
        *kept += u64::from(bytes);
        *span = span.start.min(block_offset)..span.end.max(block_offset.saturating_add(bytes));
    }
    extents.retain(|extent| {
        let (kept, span) = shares[&extent.block].clone();
        let fetched = blocks.get(extent.block as usize).map(|block| checksum::whole_chunks(span, block.bytes).len());
        fetched.is_some_and(|fetched| fetched as u64 <= FETCHED_PER_KEPT_MAX * kept)
    });
}
