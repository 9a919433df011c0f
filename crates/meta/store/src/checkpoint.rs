//! Copying and comparing a whole store while commits go on.
//!
//! A checkpoint lists current versions by key, and then superseded ones by `(until, key)`. That list depends only on
//! the batches applied, and not on the engine or on when it was flushed. Pages are asked for by cursor, so a lost or
//! repeated request does no harm.
//!
//! A store that is in packs can send those instead, as they are stored, which spares both ends the work for each row.

use std::io;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use arc_swap::ArcSwap;
use pactfs_types::Position;
use pactfs_types::metadata_backup::{BackupRow, BackupRowEnd};
use serde::{Deserialize, Serialize};

use crate::engine::{Engine, EngineWrite, FencedPack, are_well_formed};
use crate::layout;
use crate::span::KeyRange;
use crate::store::Store;
use crate::version::{KEY_BYTES_MAX, Key, RowVersion, VersionEnd};
use crate::view::LayerStack;

/// At least what a version's positions and lengths take in an encoded page.
const VERSION_OVERHEAD_BYTES: usize = 32;
/// An import gathers this much before it writes, so that small pages do not each cost a sync.
const IMPORT_WRITE_BYTES: usize = 32 << 20;
/// A digest looks for a newer view this often.
const DIGEST_PAGE_BYTES: usize = 1 << 20;

/// Equal on stores that have applied the same batches.
pub type Digest = [u8; 32];

/// A store's contents at one position. Its reads block.
pub struct Checkpoint {
    view: Arc<ArcSwap<LayerStack>>,
}

/// A place in a checkpoint. The default is its start.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageCursor(CursorAt);

/// Names the version just passed. Places sort in the checkpoint's order.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum CursorAt {
    #[default]
    Start,
    Current(Key),
    Superseded(Position, Key),
}

impl PageCursor {
    fn after(key: &Key, version: &RowVersion) -> Self {
        Self(match version.end {
            VersionEnd::Until(until) => CursorAt::Superseded(until, key.clone()),
            VersionEnd::Open | VersionEnd::Timeless => CursorAt::Current(key.clone()),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    position: Position,
    start: PageCursor,
    versions: Vec<(Key, RowVersion)>,
    is_last: bool,
}

impl Page {
    /// The position of the checkpoint that this is part of.
    pub fn position(&self) -> Position {
        self.position
    }

    /// Where the next page starts, unless this is the last.
    pub fn next(&self) -> Option<PageCursor> {
        self.versions.last().filter(|_| !self.is_last).map(|(key, version)| PageCursor::after(key, version))
    }

    fn is_well_formed(&self) -> bool {
        let places = self.versions.iter().map(|(key, version)| PageCursor::after(key, version));
        let is_possible = |version: &RowVersion| match version.end {
            VersionEnd::Until(until) => version.from < until && until <= self.position,
            VersionEnd::Open | VersionEnd::Timeless => version.from <= self.position,
        };
        (self.is_last || !self.versions.is_empty())
            && std::iter::once(self.start.clone()).chain(places).is_sorted_by(|a, b| a < b)
            && self.versions.iter().all(|(key, version)| key.len() <= KEY_BYTES_MAX && is_possible(version))
    }
}

/// Part of a checkpoint, as it is stored. The last part is empty. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackPage {
    position: Position,
    after: Key,
    packs: Vec<FencedPack>,
}

impl PackPage {
    /// What the next page comes after, unless this is the last. The first comes after the empty key.
    pub fn next(&self) -> Option<Key> {
        self.packs.last().map(|pack| pack.fence.clone())
    }

    /// Reads every entry, which takes about as long as storing them. A malformed page is refused with `InvalidInput`.
    pub fn check(self) -> io::Result<CheckedPacks> {
        if are_well_formed(&self.after, &self.packs) { Ok(CheckedPacks(self)) } else { Err(not_next(self.position)) }
    }
}

/// A page that has passed [`PackPage::check`].
pub struct CheckedPacks(PackPage);

fn not_next(position: Position) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, format!("not the next page of the checkpoint at {position}"))
}

impl Store {
    /// Freezes the contents at [`Store::applied`], at once and without I/O. Each page of the database that is
    /// overwritten while the checkpoint lasts takes room once more, so drop it when done.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { view: self.checkpoint_view() }
    }

    /// Begins to receive a checkpoint of `position`, beside the present contents. Blocks.
    pub fn import(&self, position: Position) -> io::Result<Import> {
        Ok(Import::new(self.clone(), self.successor()?, position))
    }

    /// As [`Store::import`], for a checkpoint that comes in packs.
    pub fn import_packs(&self, position: Position) -> io::Result<PackImport> {
        let wanted = Some(Key::default());
        Ok(PackImport { import: self.import(position)?, wanted, pending: Vec::new(), pending_bytes: 0 })
    }
}

impl Checkpoint {
    pub fn position(&self) -> Position {
        self.view.load().position()
    }

    /// About `bytes` of the packs that follow `after`. `None` unless all rows were in packs when the store was
    /// [flushed this far](Store::flush_checkpoints).
    pub fn packs(&self, after: Key, bytes: usize) -> Option<PackPage> {
        let view = Some(self.view.load_full()).filter(|view| view.layers.is_empty())?;
        Some(PackPage { position: view.position(), packs: view.base.packs(&after, bytes)?, after })
    }

    /// The page that begins at `start`. It ends with the version that takes it to `bytes`, so it is never empty too soon.
    pub fn page(&self, start: &PageCursor, bytes: usize) -> Page {
        let mut page = Page { position: self.position(), start: start.clone(), versions: Vec::new(), is_last: true };
        let (view, mut filled) = (self.view.load_full(), 0);
        for (key, version) in versions(&view, start) {
            filled += size(&key, &version);
            page.versions.push((key, version));
            if filled >= bytes {
                page.is_last = false;
                break;
            }
        }
        page
    }

    /// Reads every row.
    pub fn digest(&self) -> Digest {
        let mut hasher = blake3::Hasher::new();
        let mut pending = self.position().0.to_be_bytes().to_vec();
        let mut next = Some(PageCursor::default());
        while let Some(start) = next {
            let page = self.page(&start, DIGEST_PAGE_BYTES);
            for version in &page.versions {
                pending = postcard::to_extend(version, pending).expect("writing to a vector cannot fail");
            }
            // BLAKE3 is several times faster on long inputs.
            hasher.update(&pending);
            pending.clear();
            next = page.next();
        }
        hasher.finalize().into()
    }
}

fn versions<'a>(
    view: &'a LayerStack,
    PageCursor(place): &'a PageCursor,
) -> impl Iterator<Item = (Key, RowVersion)> + 'a {
    let (current_start, superseded_after) = match place {
        CursorAt::Start => (Some(Bound::Unbounded), None),
        CursorAt::Current(key) => (Some(Bound::Excluded(key)), None),
        CursorAt::Superseded(until, key) => (None, Some((*until, &key[..]))),
    };
    let scan = |start| view.scan(KeyRange::new::<Key>((start, Bound::Unbounded)), Position::NEWEST, usize::MAX);
    let superseded = view.superseded(superseded_after, Position::NEWEST);
    let superseded = superseded
        .map(|old| (old.key, RowVersion { from: old.from, end: VersionEnd::Until(old.until), value: old.value }));
    current_start.map(scan).into_iter().flatten().chain(superseded)
}

fn size(key: &[u8], version: &RowVersion) -> usize {
    key.len() + version.value.len() + VERSION_OVERHEAD_BYTES
}

/// A checkpoint on its way into a store, which is untouched until [`Import::finish`]. Dropping it, or a crash, abandons it.
pub struct Import {
    store: Store,
    engine: Box<dyn Engine>,
    position: Position,
    wanted: Option<PageCursor>,
    pending: Vec<EngineWrite>,
    pending_bytes: usize,
}

impl Import {
    pub(crate) fn new(store: Store, engine: Box<dyn Engine>, position: Position) -> Self {
        Self { store, engine, position, wanted: Some(PageCursor::default()), pending: Vec::new(), pending_bytes: 0 }
    }

    /// Where the next page must start, or `None` once the last has been added.
    pub fn wanted(&self) -> Option<&PageCursor> {
        self.wanted.as_ref()
    }

    /// Blocks. A page that is malformed or not the one wanted is refused with `InvalidInput`. No error changes anything.
    pub fn add(&mut self, page: &Page) -> io::Result<()> {
        if page.position != self.position || self.wanted() != Some(&page.start) || !page.is_well_formed() {
            return Err(not_next(self.position));
        }
        if self.pending_bytes >= IMPORT_WRITE_BYTES {
            self.write_pending()?;
        }
        for (key, version) in &page.versions {
            layout::insert(key, version, &mut self.pending);
            self.pending_bytes += size(key, version);
        }
        self.wanted = page.next();
        Ok(())
    }

    /// Durably replaces all that the store holds, flushed or not. Blocks. A crash leaves the old contents or the new.
    pub fn finish(mut self) -> io::Result<()> {
        if self.wanted.is_some() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("the checkpoint at {} lacks its last page", self.position),
            ));
        }
        self.pending.push(layout::header_edit(self.position, self.store.origin()));
        self.write_pending()?;
        self.store.replace_engine(self.engine)
    }

    fn write_pending(&mut self) -> io::Result<()> {
        self.pending.sort_by(|a, b| a.key.cmp(&b.key));
        // A faulty peer could give one version two ends, and the engine takes each key once.
        self.pending.dedup_by(|a, b| a.key == b.key);
        self.engine.write(&self.pending)?;
        self.pending.clear();
        self.pending_bytes = 0;
        Ok(())
    }
}

/// Packs on their way into an [`Import`].
pub struct PackImport {
    import: Import,
    /// What the next page must come after.
    wanted: Option<Key>,
    pending: Vec<FencedPack>,
    pending_bytes: usize,
}

impl PackImport {
    /// After the last page this gives an import that lacks only [`Import::finish`]. Blocks. A page that is not the next
    /// is refused with `InvalidInput`.
    pub fn take(mut self, CheckedPacks(page): CheckedPacks) -> io::Result<ControlFlow<Import, Self>> {
        if page.position != self.import.position || self.wanted.as_ref() != Some(&page.after) {
            return Err(not_next(self.import.position));
        }
        self.wanted = page.next();
        self.pending_bytes += page.packs.iter().map(|pack| pack.bundles.len()).sum::<usize>();
        self.pending.extend(page.packs);
        if self.pending_bytes >= IMPORT_WRITE_BYTES || self.wanted.is_none() {
            self.import.engine.append_packs(&std::mem::take(&mut self.pending))?;
            self.pending_bytes = 0;
        }
        Ok(match self.wanted {
            Some(_) => ControlFlow::Continue(self),
            None => ControlFlow::Break(Import { wanted: None, ..self.import }),
        })
    }
}

impl Checkpoint {
    /// As [`Self::page`], in the form that a backup has. There are none after the last.
    pub fn backup_rows(&self, after: Option<(Key, BackupRowEnd)>, bytes: usize) -> Vec<BackupRow> {
        let start = PageCursor(match after {
            None => CursorAt::Start,
            Some((key, BackupRowEnd::SupersededAt(until))) => CursorAt::Superseded(until, key),
            Some((key, _)) => CursorAt::Current(key),
        });
        let row = |(key, RowVersion { from, end, value })| {
            let end = match end {
                VersionEnd::Open => BackupRowEnd::Current,
                VersionEnd::Timeless => BackupRowEnd::Unversioned,
                VersionEnd::Until(until) => BackupRowEnd::SupersededAt(until),
            };
            BackupRow { key, written: from, end, value }
        };
        self.page(&start, bytes).versions.into_iter().map(row).collect()
    }
}

impl Import {
    /// As [`Self::add`], for the rows of a backup that follow those so far.
    pub fn add_backup_rows(&mut self, rows: Vec<BackupRow>, is_last: bool) -> io::Result<()> {
        if rows.is_empty() && !is_last {
            return Ok(());
        }
        let version = |BackupRow { key, written, end, value }| {
            let end = match end {
                BackupRowEnd::Current => VersionEnd::Open,
                BackupRowEnd::Unversioned => VersionEnd::Timeless,
                BackupRowEnd::SupersededAt(until) => VersionEnd::Until(until),
            };
            (key, RowVersion { from: written, end, value })
        };
        let (start, versions) = (self.wanted.clone().unwrap_or_default(), rows.into_iter().map(version).collect());
        self.add(&Page { position: self.position, start, versions, is_last })
    }
}
