//! The engine of a real namenode: redb, a copy-on-write B-tree in one file. journal/database.md says why.
//!
//! A successor is built under another name and renamed into place, so the file `rows` is always a whole database.
//! A damaged one is renamed too, since most of it is sound, and the other namenodes may be no better off.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pactfs_host::Disk;
use redb::{Database, ReadableDatabase, WriteTransaction};

use super::checked_file::CheckedFile;
use super::patient_file::PatientFile;
use super::trees::{self, Trees};
use super::{
    Engine, EngineEntries, EngineSnapshot, EngineWrite, FencedPack, KeyRange, Opened, Scrub, damage, is_damage,
};
use crate::header;
use crate::version::Value;

const FILE: &str = "rows";
const TEMPORARY_PREFIX: &str = "rows.next-";
const ASIDE_PREFIX: &str = "rows.aside-";
/// Ends the name of a store that is set aside, and that only an operator may remove.
const KEPT_SUFFIX: &str = ".kept";
/// Meant for branch pages and hot leaves. The kernel caches the rest, and gives that memory back when it is needed.
const CACHE_BYTES: usize = 512 << 20;
/// A frozen copy is read once, in order.
const FROZEN_CACHE_BYTES: usize = 8 << 20;

pub struct BtreeEngine {
    disk: Arc<dyn Disk>,
    latest: Arc<BtreeSnapshot>,
    /// The file's name until it succeeds.
    successor_name: Option<String>,
    successors_made: Arc<AtomicU64>,
}

struct BtreeSnapshot {
    trees: Trees,
    /// Dropping the database would close it under the trees.
    database: Arc<Database>,
    file: PatientFile,
    disk: Arc<dyn Disk>,
}

impl BtreeEngine {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Opened> {
        let reopened = match Self::reopen(disk.clone()) {
            Ok(engine) => Some(engine),
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) if is_damage(&error) => {
                let taken = names_with(&*disk, ASIDE_PREFIX)?;
                let mut names = (0..).map(|number| format!("{ASIDE_PREFIX}{number}"));
                let is_free = |name: &String| taken.iter().all(|it| it.trim_end_matches(KEPT_SUFFIX) != name);
                let name = names.find(is_free).expect("numbers do not run out");
                tracing::error!(%error, "the database is damaged; keeping it as {name} until this namenode has rejoined");
                disk.rename(FILE, &name)?;
                disk.sync_folder("")?;
                None
            }
            Err(error) => return Err(error),
        };
        names_with(&*disk, TEMPORARY_PREFIX)?.iter().try_for_each(|abandoned| disk.remove(abandoned))?;
        let was_damaged = !names_with(&*disk, ASIDE_PREFIX)?.is_empty();
        let afresh =
            || Self::create(disk, Arc::default(), false).and_then(|mut engine| engine.succeed().map(|()| engine));
        Ok(Opened { engine: Box::new(reopened.map_or_else(afresh, Ok)?), was_damaged })
    }

    fn reopen(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let file = PatientFile::held(CheckedFile::open(pactfs_host::open_durable(&*disk, FILE)?)?);
        let latest = BtreeSnapshot::take(open_database(&file, CACHE_BYTES)?, file, disk.clone())?;
        latest.get(header::HEADER_KEY)?.map(|header| header::decode_header(&header)).transpose()?;
        // If the disk is full, what redb has written goes on waiting.
        _ = latest.file.settle();
        disk.sync_folder("")?;
        Ok(Self { disk, latest, successor_name: None, successors_made: Arc::default() })
    }

    fn create(disk: Arc<dyn Disk>, successors_made: Arc<AtomicU64>, is_packing: bool) -> io::Result<Self> {
        let name = temporary_name(&successors_made);
        let file = PatientFile::new(CheckedFile::over_empty(disk.create(&name)?));
        let database = open_database(&file, CACHE_BYTES)?;
        commit(&database, |it| if is_packing { trees::pack(it, 0) } else { trees::write(it, &[]) })
            .map_err(from_redb)?;
        let latest = BtreeSnapshot::take(database, file, disk.clone())?;
        Ok(Self { disk, latest, successor_name: Some(name), successors_made })
    }

    fn change(&mut self, change: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error>) -> io::Result<()> {
        let BtreeSnapshot { database, file, .. } = &*self.latest;
        file.settle().map_err(from_backend)?;
        // The disk's refusals never reach redb, so this is a failed read, after which redb serves nothing more.
        self.latest.or_stop(commit(database, change).map_err(from_redb));
        file.settle().map_err(from_backend)?;
        self.latest = self.latest.or_stop(BtreeSnapshot::take(database.clone(), file.clone(), self.disk.clone()));
        Ok(())
    }
}

impl Engine for BtreeEngine {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot> {
        self.latest.clone()
    }

    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()> {
        self.change(|transaction| trees::write(transaction, edits))
    }

    fn pack(&mut self, bytes: usize) -> io::Result<()> {
        // A frozen copy would have to keep every page that this uses again.
        if !self.latest.file.checked().frozen_copies().is_empty() {
            return Ok(());
        }
        self.change(|transaction| trees::pack(transaction, bytes))
    }

    fn append_packs(&mut self, packs: &[FencedPack]) -> io::Result<()> {
        self.change(|transaction| trees::append_packs(transaction, packs))
    }

    fn freeze(&mut self) -> io::Result<Option<Arc<dyn EngineSnapshot>>> {
        let live = self.latest.file.checked();
        // Our cache may have the only sound copy of a page.
        if live.is_suspect() {
            return Ok(None);
        }
        let name = temporary_name(&self.successors_made);
        let side = self.disk.create(&name)?;
        self.disk.remove(&name)?;
        // It is never settled.
        let file = PatientFile::held(live.freeze(side)?);
        Ok(Some(BtreeSnapshot::take(open_database(&file, FROZEN_CACHE_BYTES)?, file, self.disk.clone())?))
    }

    fn successor(&mut self) -> io::Result<Box<dyn Engine>> {
        Ok(Box::new(Self::create(self.disk.clone(), self.successors_made.clone(), self.latest.trees.is_packing)?))
    }

    fn succeed(&mut self) -> io::Result<()> {
        self.latest.file.settle().map_err(from_backend)?;
        // A crash leaves the old file or the new under the name.
        self.disk.rename(self.successor_name.as_ref().expect("only a successor succeeds"), FILE)?;
        self.successor_name = None;
        // There is no way back: after an error here the store would go on flushing to a file that has lost its name.
        self.latest.or_stop(self.disk.sync_folder(""));
        Ok(())
    }

    fn peek_damaged(&self) -> io::Result<Vec<io::Result<Arc<dyn EngineSnapshot>>>> {
        let peek = |name: &String| {
            // It is never settled.
            let file = PatientFile::held(CheckedFile::open_condemned(self.disk.open(name)?)?);
            Ok(BtreeSnapshot::take(open_database(&file, CACHE_BYTES)?, file, self.disk.clone())?
                as Arc<dyn EngineSnapshot>)
        };
        Ok(unsettled_names(&*self.disk)?.iter().map(peek).collect())
    }

    fn keep_damaged(&mut self) -> io::Result<()> {
        for name in unsettled_names(&*self.disk)? {
            self.disk.rename(&name, &format!("{name}{KEPT_SUFFIX}"))?;
        }
        self.disk.sync_folder("")
    }

    fn discard_damaged(&mut self) -> io::Result<bool> {
        unsettled_names(&*self.disk)?.iter().try_for_each(|name| self.disk.remove(name))?;
        Ok(!names_with(&*self.disk, ASIDE_PREFIX)?.is_empty())
    }
}

impl Drop for BtreeEngine {
    fn drop(&mut self) {
        if let Some(name) = &self.successor_name
            && let Err(error) = self.disk.remove(name)
        {
            tracing::warn!(%error, name, "cannot remove an abandoned import; the next start will");
        }
    }
}

impl BtreeSnapshot {
    fn take(database: Arc<Database>, file: PatientFile, disk: Arc<dyn Disk>) -> io::Result<Arc<Self>> {
        let trees = Trees::open(&database.begin_read().map_err(from_redb)?).map_err(from_redb)?;
        Ok(Arc::new(Self { trees, database, file, disk }))
    }

    fn or_stop<T>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| super::stop(self, &error))
    }
}

impl Drop for BtreeSnapshot {
    /// redb commits as it closes, and would wait for the disk on whichever thread lets go of a frozen copy.
    fn drop(&mut self) {
        self.file.checked().close_if_frozen();
    }
}

impl EngineSnapshot for BtreeSnapshot {
    fn get(&self, key: &[u8]) -> io::Result<Option<Value>> {
        self.trees.get(key).map_err(from_redb)
    }

    fn scan(&self, span: KeyRange) -> EngineEntries<'_> {
        Box::new(self.trees.scan(span).map(|entry| entry.map_err(from_redb)))
    }

    fn is_packed(&self) -> bool {
        self.trees.is_packed()
    }

    fn packs(&self, after: &[u8], bytes: usize) -> io::Result<Vec<FencedPack>> {
        self.trees.packs(after, bytes).map_err(from_redb)
    }

    fn reusable_bytes(&self) -> u64 {
        self.trees.freed_bytes
    }

    fn condemn(&self) {
        self.file.checked().condemn();
    }

    fn scrub(&self, scrub: Scrub) -> io::Result<Option<Scrub>> {
        self.file.checked().scrub(scrub)
    }

    fn oldest_read(&self) -> Option<u64> {
        self.file.checked().oldest_read()
    }

    fn oldest_write(&self) -> Option<u64> {
        self.file.checked().oldest_write()
    }

    fn is_in_place(&self) -> bool {
        self.disk.is_in_place() && self.file.checked().is_in_place(&*self.disk, FILE)
    }
}

/// The next start removes a file of such a name.
fn temporary_name(made: &AtomicU64) -> String {
    format!("{TEMPORARY_PREFIX}{}", made.fetch_add(1, Ordering::Relaxed))
}

fn names_with(disk: &dyn Disk, prefix: &str) -> io::Result<Vec<String>> {
    Ok(disk.list("")?.into_iter().filter(|name| name.starts_with(prefix)).collect())
}

fn unsettled_names(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(names_with(disk, ASIDE_PREFIX)?.into_iter().filter(|name| !name.ends_with(KEPT_SUFFIX)).collect())
}

fn open_database(file: &PatientFile, cache_bytes: usize) -> io::Result<Arc<Database>> {
    Ok(Arc::new(Database::builder().set_cache_size(cache_bytes).create_with_backend(file.clone()).map_err(from_redb)?))
}

fn commit(
    database: &Database,
    change: impl FnOnce(&WriteTransaction) -> Result<(), redb::Error>,
) -> Result<(), redb::Error> {
    let mut transaction = database.begin_write()?;
    // Saves the allocator's state, or a restart after a crash would walk the whole file. It also syncs the pages
    // before the header that points to them, which our checksums depend on.
    transaction.set_quick_repair(true);
    change(&transaction)?;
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
