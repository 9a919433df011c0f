//! The engine of a real namenode: redb, a copy-on-write B-tree in one file. journal/database.md says why.
//!
//! A successor is built under another name and renamed into place, so the file `rows` is always a whole database.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pactfs_host::{Disk, File};
use redb::{Database, ReadableDatabase};

use super::checked_file::CheckedFile;
use super::patient_file::PatientFile;
use super::trees::{self, Trees};
use super::{
    Engine, EngineEntries, EngineSnapshot, EngineWrite, FrozenEngine, KeyRange, Opened, SuccessorFile, damage,
    is_damage,
};
use crate::version::Value;

const FILE: &str = "rows";
const TEMPORARY_PREFIX: &str = "rows.next-";
/// Meant for branch pages and hot leaves. The kernel caches the rest, and gives that memory back when it is needed.
const CACHE_BYTES: usize = 512 << 20;
/// A frozen file is read once through. And a cache would hide from `vouch` the rot that came after a page was read.
const FROZEN_CACHE_BYTES: usize = 0;

pub struct BtreeEngine {
    folder: StoreFolder,
    latest: Arc<BtreeSnapshot>,
    /// The file's name until it succeeds.
    successor_name: Option<TemporaryName>,
}

struct BtreeSnapshot {
    trees: Trees,
    /// Dropping the database would close it under the trees.
    database: Arc<Database>,
    file: PatientFile,
}

#[derive(Clone)]
struct StoreFolder {
    disk: Arc<dyn Disk>,
    temporaries_made: Arc<AtomicU64>,
}

/// Dropping it removes the name, unless the file has been renamed.
struct TemporaryName {
    disk: Arc<dyn Disk>,
    name: String,
}

impl StoreFolder {
    fn create_temporary(&self) -> io::Result<(TemporaryName, Arc<dyn File>)> {
        let name = format!("{TEMPORARY_PREFIX}{}", self.temporaries_made.fetch_add(1, Ordering::Relaxed));
        let file = self.disk.create(&name)?;
        Ok((TemporaryName { disk: self.disk.clone(), name }, file))
    }
}

impl Drop for TemporaryName {
    fn drop(&mut self) {
        if let Err(error) = self.disk.remove(&self.name)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, self.name, "cannot remove a temporary file; the next start will");
        }
    }
}

impl BtreeEngine {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Opened> {
        for abandoned in disk.list("")?.iter().filter(|name| name.starts_with(TEMPORARY_PREFIX)) {
            disk.remove(abandoned)?;
        }
        let folder = StoreFolder { disk, temporaries_made: Arc::default() };
        let was_damaged = match folder.disk.open(FILE).and_then(|file| Self::over(folder.clone(), file, None)) {
            Ok(engine) => return Ok(Opened { engine: Box::new(engine), was_damaged: false }),
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            Err(error) if is_damage(&error) => {
                tracing::error!(%error, "the database is damaged; starting an empty one");
                true
            }
            Err(error) => return Err(error),
        };
        let mut engine = Self::create(folder)?;
        engine.succeed()?;
        Ok(Opened { engine: Box::new(engine), was_damaged })
    }

    fn over(folder: StoreFolder, file: Arc<dyn File>, successor_name: Option<TemporaryName>) -> io::Result<Self> {
        let file = PatientFile::new(CheckedFile::open(file)?);
        // The last process may have died just before a sync, and we must not call durable what only the kernel holds.
        redb::StorageBackend::sync_data(&file).map_err(from_backend)?;
        folder.disk.sync_folder("")?;
        Ok(Self { folder, latest: BtreeSnapshot::take(open_database(&file, CACHE_BYTES)?, file)?, successor_name })
    }

    fn create(folder: StoreFolder) -> io::Result<Self> {
        let (name, file) = folder.create_temporary()?;
        let file = PatientFile::new(CheckedFile::over_empty(file));
        let database = open_database(&file, CACHE_BYTES)?;
        commit(&database, &[]).map_err(from_redb)?;
        Ok(Self { folder, latest: BtreeSnapshot::take(database, file)?, successor_name: Some(name) })
    }
}

impl Engine for BtreeEngine {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.latest.clone()
    }

    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()> {
        let BtreeSnapshot { database, file, .. } = &*self.latest;
        file.settle().map_err(from_backend)?;
        // The disk's refusals never reach redb, so this is a failed read, after which redb serves nothing more.
        self.latest.or_stop(commit(database, edits).map_err(from_redb));
        file.settle().map_err(from_backend)?;
        self.latest = self.latest.or_stop(BtreeSnapshot::take(database.clone(), file.clone()));
        Ok(())
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        Ok(Box::new(Self::create(self.folder.clone())?))
    }

    fn succeed(&mut self) -> io::Result<()> {
        self.latest.file.settle().map_err(from_backend)?;
        // A crash leaves the old file or the new under the name.
        self.folder.disk.rename(&self.successor_name.as_ref().expect("only a successor succeeds").name, FILE)?;
        self.successor_name = None;
        // There is no way back: after an error here the store would go on flushing to a file that has lost its name.
        self.latest.or_stop(self.folder.disk.sync_folder(""));
        Ok(())
    }

    fn freeze(&mut self) -> io::Result<Box<dyn FrozenEngine>> {
        let (_, side) = self.folder.create_temporary()?;
        // redb writes even to open a file, and those writes wait in memory for ever.
        let file = PatientFile::new(self.latest.file.checked().freeze(side)?);
        let snapshot =
            open_database(&file, FROZEN_CACHE_BYTES).and_then(|database| BtreeSnapshot::take(database, file));
        Ok(Box::new(FrozenBtree { snapshot: self.latest.or_stop(snapshot), has_suspect: AtomicBool::new(false) }))
    }

    fn successor_file(&mut self) -> io::Result<Box<dyn SuccessorFile>> {
        let (name, file) = self.folder.create_temporary()?;
        Ok(Box::new(SuccessorBtree { folder: self.folder.clone(), name, file }))
    }
}

struct FrozenBtree {
    snapshot: Arc<BtreeSnapshot>,
    /// A page that was read fails its checksum. Only a walk of the trees can tell whether it is in use.
    has_suspect: AtomicBool,
}

impl FrozenEngine for FrozenBtree {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.snapshot.clone()
    }

    fn read(&self, offset: u64, _: usize) -> io::Result<Vec<u8>> {
        match self.snapshot.file.checked().read_stripe(offset) {
            Ok((stripe, is_sound)) => {
                self.has_suspect.fetch_or(!is_sound, Ordering::Relaxed);
                Ok(stripe)
            }
            Err(error) if is_damage(&error) => super::stop(&*self.snapshot, &error),
            Err(error) => Err(error),
        }
    }

    fn vouch(&self) {
        if self.has_suspect.load(Ordering::Relaxed) {
            tracing::info!("a page fails its checksum, as a free one may after a crash; reading all that are in use");
            self.snapshot.or_stop(self.snapshot.trees.read_all_packs().map_err(from_redb));
            // This reads redb's lists of freed pages, and writes only to memory.
            self.snapshot.or_stop(commit(&self.snapshot.database, &[]).map_err(from_redb));
        }
    }
}

struct SuccessorBtree {
    folder: StoreFolder,
    name: TemporaryName,
    file: Arc<dyn File>,
}

impl SuccessorFile for SuccessorBtree {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, data)?;
        // Left to the last sync, all of the file would reach the disk at once.
        if data.is_empty() { Ok(()) } else { self.file.write_back(offset, data.len() as u64) }
    }

    fn open(self: Box<Self>, size: u64) -> io::Result<Box<dyn Engine>> {
        self.file.set_size(size)?;
        self.file.sync()?;
        Ok(Box::new(BtreeEngine::over(self.folder, self.file, Some(self.name))?))
    }
}

impl BtreeSnapshot {
    fn take(database: Arc<Database>, file: PatientFile) -> io::Result<Arc<Self>> {
        let trees = Trees::open(&database.begin_read().map_err(from_redb)?).map_err(from_redb)?;
        Ok(Arc::new(Self { trees, database, file }))
    }

    fn or_stop<T>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| super::stop(self, &error))
    }
}

impl EngineSnapshot for BtreeSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Value>> {
        self.trees.get(key).map_err(from_redb)
    }

    fn scan(&self, span: KeyRange) -> EngineEntries<'_> {
        Box::new(self.trees.scan(span).map(|entry| entry.map_err(from_redb)))
    }

    fn reusable_bytes(&self) -> u64 {
        self.trees.freed_bytes
    }

    fn condemn(&self) {
        self.file.checked().condemn();
    }
}

fn open_database(file: &PatientFile, cache_bytes: usize) -> io::Result<Arc<Database>> {
    Ok(Arc::new(Database::builder().set_cache_size(cache_bytes).create_with_backend(file.clone()).map_err(from_redb)?))
}

fn commit(database: &Database, edits: &[EngineWrite]) -> Result<(), redb::Error> {
    let mut transaction = database.begin_write()?;
    // Saves the allocator's state, or a restart after a crash would walk the whole file. It also syncs the pages
    // before the header that points to them, which our checksums depend on.
    transaction.set_quick_repair(true);
    trees::write(&transaction, edits)?;
    Ok(transaction.commit()?)
}

fn from_redb(error: impl Into<redb::Error>) -> io::Error {
    match error.into() {
        redb::Error::Io(error) => error,
        redb::Error::Corrupted(cause) => damage(cause),
        other => io::Error::other(other.to_string()),
    }
}

fn from_backend(error: redb::BackendError) -> io::Error {
    match error {
        redb::BackendError::Io(error) => error,
        other => io::Error::other(other.to_string()),
    }
}
