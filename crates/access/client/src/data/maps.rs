//! Client-side file maps, with which a transaction's short reads go straight to the datanodes.
//!
//! Random writes become patches, which leave a file's *base* as it is. So a client keeps the base's *layout* for all its
//! transactions. Each transaction's first read of the file also asks for a [`FileMap`]. That names the base, says which pages are
//! patched at its snapshot, and brings tickets for the others.
//!
//! For example, a task reads 32 ranges of a file that a thousand others are patching. Its first read calls the coordinator. The other
//! 31 call no namenode, unless one meets a patched page or crosses the end of an extent. That one is a
//! [side read](super::side_reads). All are validated as side reads are.
//!
//! The coordinator gives only small maps. A large one comes from another member, with a later side read. A layout of very many
//! extents comes in *windows*, each of which is fetched once reads have missed it for about as much as it costs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::datanode::ReadPermit;
use pactfs_types::file_map::MapWanted;
use pactfs_types::op::{BaseLayout, Extent, FileMap, Located, LocatedBlock, ReadVersion};
use pactfs_types::ticket::{BaseId, ExtentProof, PagesTicket, Signed};
use pactfs_types::{FsPath, Reign};
use parking_lot::Mutex;

use super::range::FileRange;
use super::tickets::TICKET_AGE_MAX;
use crate::link::cluster::ClusterLink;

const LAYOUTS_MAX: usize = 64;
/// A layout takes about 250 bytes for each extent, so all of them together take at most 32 MiB.
const KEPT_EXTENTS_MAX: usize = 128 << 10;
/// A layout is fetched again after this long, since copies move and datanodes go down.
const LAYOUT_LIFE: Duration = Duration::from_secs(30);
const TXN_FILES_MAX: usize = 64;
/// A first read takes only a map that costs little more than the read itself, and so this share of a window.
const FIRST_SHARE: u32 = 16;
/// A transaction that has read a file so often asks for a large map, and again whenever that count has doubled. It asks
/// sooner if it needs no layout.
const READS_BEFORE_LAYOUT: u32 = 4;
const READS_BEFORE_BITMAP: u32 = 2;
/// A side read costs about as much as sending this many extents.
const EXTENTS_PER_MISS: u32 = 32;

/// The layouts that all of a client's transactions share, whoever their users are. A layout alone lets nobody read.
#[derive(Default)]
pub struct Layouts(Mutex<BTreeMap<FsPath, Arc<KeptLayout>>>);

pub struct KeptLayout {
    base: BaseId,
    reign: Reign,
    fetched_at: Instant,
    /// By the offsets at which they begin.
    windows: Mutex<BTreeMap<u64, BaseLayout>>,
    /// The reads that no window has served.
    misses: AtomicU32,
}

impl KeptLayout {
    fn extents(&self) -> usize {
        self.windows.lock().values().map(|window| window.extents.len()).sum()
    }

    fn with_window<T>(&self, offset: u64, look: impl FnOnce(&BaseLayout) -> Option<T>) -> Option<T> {
        self.windows
            .lock()
            .range(..=offset)
            .next_back()
            .map(|(_, it)| it)
            .filter(|it| offset < it.window.end)
            .and_then(look)
    }
}

impl Layouts {
    /// What to ask for, and the layout that the answer may leave out.
    pub fn wish(&self, cluster: &ClusterLink, path: &FsPath, is_first: bool) -> (MapWanted, Option<Arc<KeptLayout>>) {
        let (known, extents) =
            (self.likely(path, cluster.host.now(), cluster.coordinator.reign()), cluster.options.map_extents);
        let (extents_max, from) = if is_first { (extents / FIRST_SHARE, None) } else { (extents, Some(0)) };
        (MapWanted { known: known.as_ref().map(|known| known.base), extents_max, from }, known)
    }

    /// The one that this path has lately led to. Only a transaction's own map can tell whether it still does.
    fn likely(&self, path: &FsPath, now: Instant, reign: Reign) -> Option<Arc<KeptLayout>> {
        let mut layouts = self.0.lock();
        layouts.retain(|_, kept| now < kept.fetched_at + LAYOUT_LIFE && kept.reign >= reign);
        layouts.get(path).cloned()
    }

    /// Joins an answer with its layout. That is either in the answer, and is then kept, or is the `known` one.
    pub fn join(
        &self,
        path: &FsPath,
        mut map: FileMap,
        known: Option<Arc<KeptLayout>>,
        now: Instant,
    ) -> Option<MappedFile> {
        let (base, reign) = (map.base, map.terms?.1.reign);
        let Some(layout) = map.layout.take() else {
            return known.filter(|it| (it.base, it.reign) == (base, reign)).map(|kept| MappedFile { map, kept });
        };
        let mut layouts = self.0.lock();
        let kept = layouts.remove(path).filter(|it| (it.base, it.reign) == (base, reign)).unwrap_or_else(|| {
            Arc::new(KeptLayout { base, reign, fetched_at: now, windows: Mutex::default(), misses: 0.into() })
        });
        kept.windows.lock().insert(layout.window.start, layout);
        layouts.insert(path.clone(), kept.clone());
        if layouts.len() > LAYOUTS_MAX {
            // Many small files must not push out a large one, which costs most to fetch again.
            let least = layouts.iter().min_by_key(|(_, it)| (it.extents(), it.fetched_at))?.0.clone();
            layouts.remove(&least);
        }
        while layouts.values().map(|it| it.extents()).sum::<usize>() > KEPT_EXTENTS_MAX {
            let oldest = layouts.iter().min_by_key(|(_, it)| it.fetched_at)?.0.clone();
            layouts.remove(&oldest);
        }
        Some(MappedFile { map, kept })
    }

    pub fn forget(&self, path: &FsPath) {
        self.0.lock().remove(path);
    }
}

/// A file at one transaction's snapshot.
pub struct MappedFile {
    map: FileMap,
    kept: Arc<KeptLayout>,
}

impl MappedFile {
    /// Gives `None` unless all of `range` lies in one extent and one ticket's range, and none of it is patched.
    pub fn find(&self, range: &FileRange) -> Option<MappedRange> {
        let (KeptLayout { base, reign, .. }, ticket) = (&*self.kept, self.map.ticket_at(range.offset)?);
        let (extent, proof, block) = self.kept.with_window(range.offset, |layout| {
            let (extent, proof) = layout.extent_at(range.offset, *base, *reign)?;
            Some((extent, proof, layout.blocks[extent.block as usize].clone()))
        })?;
        let start = extent.block_offset.checked_add((range.offset - extent.file_offset) as u32)?;
        let range = start..start.checked_add(range.length.try_into().ok()?)?;
        let is_whole = ticket.claim.readable(&proof.claim, range.clone()).first() == Some(&range);
        is_whole.then_some(MappedRange { range, block, proof, ticket })
    }

    /// Notes a read that it could not serve, and says whether to ask for the window that begins there.
    pub fn note_miss(&self, offset: u64, extents_max: u32) -> Option<MapWanted> {
        self.kept.with_window(offset, |_| Some(())).is_none().then_some(())?;
        let misses = self.kept.misses.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        let is_due = misses.is_multiple_of(extents_max.div_ceil(EXTENTS_PER_MISS));
        is_due.then_some(MapWanted { known: None, extents_max, from: Some(offset) })
    }
}

/// A range of a block, with the two-part permit to read it.
#[derive(Clone)]
pub struct MappedRange {
    pub range: Range<u32>,
    pub block: LocatedBlock,
    proof: Signed<ExtentProof>,
    ticket: Signed<PagesTicket>,
}

impl MappedRange {
    pub fn version(&self) -> ReadVersion {
        ReadVersion::unedited(self.proof.claim.base.file)
    }

    /// The parts of another range of the same block that its permit shows.
    pub fn readable(&self, wanted: Range<u32>) -> Vec<Range<u32>> {
        self.ticket.claim.readable(&self.proof.claim, wanted)
    }

    /// What fetches these `parts` of the block, as if it were a file that has holes between them. There is at least one.
    pub fn into_plan(self, path: &FsPath, parts: &[Range<u32>]) -> (FileRange, Located, ReadPermit) {
        let (offset, end) = (u64::from(parts[0].start), u64::from(parts[parts.len() - 1].end));
        let extent = |part: &Range<u32>| Extent {
            file_offset: part.start.into(),
            bytes: part.end - part.start,
            block: 0,
            block_offset: part.start,
        };
        let (extents, version) = (parts.iter().map(extent).collect(), self.version());
        let (blocks, holders) = (vec![self.block], Vec::new());
        let located = Located { end, end_of_file: false, extents, blocks, version, is_writable: false, holders };
        let range = FileRange { path: path.clone(), offset, length: end - offset };
        (range, located, ReadPermit::Mapped(Box::new((self.proof, self.ticket))))
    }
}

/// The maps of one transaction.
#[derive(Default)]
pub struct TxnMaps(Mutex<BTreeMap<FsPath, TxnFile>>);

#[derive(Default)]
struct TxnFile {
    /// Since it last had a map.
    reads: u32,
    /// With the time at which it was asked for.
    map: Option<(Instant, Arc<MappedFile>)>,
}

pub enum MapLookup {
    Found(Arc<MappedFile>),
    /// This read should ask the coordinator for the map, if that is small.
    First,
    /// It should ask a member for the map, but perhaps only if the layout is known.
    Due {
        needs_known_layout: bool,
    },
    Unmapped,
}

impl TxnMaps {
    /// Call this for each short read.
    pub fn look_up(&self, path: &FsPath, now: Instant, reign: Reign) -> MapLookup {
        let mut files = self.0.lock();
        if !files.contains_key(path) && files.len() < TXN_FILES_MAX {
            files.insert(path.clone(), TxnFile::default());
        }
        let Some(file) = files.get_mut(path) else { return MapLookup::Unmapped };
        match &file.map {
            Some((asked_at, map)) if now - *asked_at < TICKET_AGE_MAX && map.kept.reign >= reign => {
                return MapLookup::Found(map.clone());
            }
            // Its tickets are too old, and it has shown that it goes on reading this file.
            Some(_) => *file = TxnFile { reads: READS_BEFORE_LAYOUT, map: None },
            None => file.reads = file.reads.saturating_add(1),
        }
        match file.reads {
            1 => MapLookup::First,
            reads @ READS_BEFORE_BITMAP.. if reads.is_power_of_two() => {
                MapLookup::Due { needs_known_layout: reads < READS_BEFORE_LAYOUT }
            }
            _ => MapLookup::Unmapped,
        }
    }

    pub fn keep(&self, path: &FsPath, asked_at: Instant, map: Arc<MappedFile>) {
        self.0.lock().get_mut(path).into_iter().for_each(|file| file.map = Some((asked_at, map.clone())));
    }

    /// The next read of the file asks for its map again.
    pub fn forget(&self, path: &FsPath) {
        self.0.lock().remove(path);
    }
}
