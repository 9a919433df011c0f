//! A disk in memory that can fill up, rot, and show what a loss of power would leave.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, DiskSpace, File};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SECTOR_BYTES: usize = 512;
const PAGE_BYTES: u64 = 4096;

#[derive(Clone, Default)]
pub struct FaultyDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    files: Vec<Content>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    writes_until_full: Option<usize>,
    /// While this is `Some`, it gathers what a loss of power just before each sync could leave.
    wrecks: Option<Vec<FaultyDisk>>,
    most_pages_at_once: usize,
    reads_until_failing: Option<usize>,
}

#[derive(Clone, Default)]
struct Content {
    latest: Vec<u8>,
    synced: Vec<u8>,
    /// Written, and not yet given to the disk.
    dirty_pages: BTreeSet<u64>,
    /// Each page that a cache would have dropped, and whether it has been read since.
    forgotten_pages: BTreeMap<u64, bool>,
}

struct Handle(FaultyDisk, usize);

impl FaultyDisk {
    pub fn shared(&self) -> Arc<dyn Disk> {
        Arc::new(self.clone())
    }

    pub fn fill_after(&self, writes: Option<usize>) {
        self.0.lock().writes_until_full = writes;
    }

    pub fn fail_reads_after(&self, reads: Option<usize>) {
        self.0.lock().reads_until_failing = reads;
    }

    pub fn content(&self, name: &str) -> Vec<u8> {
        let state = self.0.lock();
        state.files[state.names[name]].latest.clone()
    }

    /// The most that one call has given the disk to write.
    pub fn longest_queue_bytes(&self) -> u64 {
        self.0.lock().most_pages_at_once as u64 * PAGE_BYTES
    }

    /// For each page that a cache would have dropped, whether it has been read since.
    pub fn take_forgotten_pages(&self, name: &str) -> Vec<bool> {
        let state = &mut *self.0.lock();
        std::mem::take(&mut state.files[state.names[name]].forgotten_pages).into_values().collect()
    }

    pub fn wreck(&self) -> Self {
        self.0.lock().wreck(0)
    }

    pub fn wrecks_during(&self, work: impl FnOnce()) -> Vec<Self> {
        self.0.lock().wrecks = Some(Vec::new());
        work();
        self.0.lock().wrecks.take().unwrap()
    }

    pub fn edit(&self, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let mut state = self.0.lock();
        let index = state.names[name];
        let content = &mut state.files[index];
        edit(&mut content.latest);
        content.synced = content.latest.clone();
    }
}

impl State {
    fn wreck(&self, seed: u64) -> FaultyDisk {
        let mut rng = SmallRng::seed_from_u64(seed);
        let names = if rng.random() { &self.names } else { &self.synced_names };
        let mut wreck = State::default();
        for (name, &index) in names {
            let Content { latest, synced, .. } = &self.files[index];
            let mut left = synced.clone();
            if rng.random() {
                left.resize(latest.len(), 0);
            }
            for (old, new) in left.chunks_mut(SECTOR_BYTES).zip(latest.chunks(SECTOR_BYTES)).filter(|_| rng.random()) {
                let bytes = old.len().min(new.len());
                old[..bytes].copy_from_slice(&new[..bytes]);
            }
            wreck.names.insert(name.clone(), wreck.files.len());
            wreck.files.push(Content { latest: left.clone(), synced: left, ..Content::default() });
        }
        wreck.synced_names = wreck.names.clone();
        FaultyDisk(Arc::new(Mutex::new(wreck)))
    }

    fn before_sync(&mut self) {
        if let Some(mut wrecks) = self.wrecks.take() {
            for _ in 0..3 {
                wrecks.push(self.wreck(wrecks.len() as u64));
            }
            self.wrecks = Some(wrecks);
        }
    }

    fn take_space(&mut self) -> io::Result<()> {
        if let Some(writes) = &mut self.writes_until_full {
            *writes = writes.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }
}

impl Disk for FaultyDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Handle(self.clone(), *self.0.lock().names.get(name).ok_or(io::ErrorKind::NotFound)?)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        let index = state.files.len();
        state.files.push(Content::default());
        state.names.insert(name.to_owned(), index);
        Ok(Arc::new(Handle(self.clone(), index)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let index = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), index);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn create_folder(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn list(&self, _: &str) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn sync_folder(&self, _: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.before_sync();
        state.synced_names = state.names.clone();
        Ok(())
    }

    fn space(&self) -> io::Result<DiskSpace> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.0.lock().files[self.1].latest.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if let Some(reads) = &mut self.0.0.lock().reads_until_failing {
            const EIO: i32 = 5;
            *reads = reads.checked_sub(1).ok_or(io::Error::from_raw_os_error(EIO))?;
        }
        let range = offset as usize..offset as usize + buffer.len();
        let content = &mut self.0.0.lock().files[self.1];
        buffer.copy_from_slice(content.latest.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        let pages = offset / PAGE_BYTES..(offset + buffer.len() as u64).div_ceil(PAGE_BYTES);
        content.forgotten_pages.range_mut(pages).for_each(|(_, is_read)| *is_read = true);
        Ok(())
    }

    fn forget_cached(&self, offset: u64, bytes: u64) {
        let content = &mut self.0.0.lock().files[self.1];
        let pages = offset.div_ceil(PAGE_BYTES)..(offset + bytes).min(content.latest.len() as u64) / PAGE_BYTES;
        content.forgotten_pages.extend(pages.map(|page| (page, false)));
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.0.0.lock();
        state.take_space()?;
        let (content, end) = (&mut state.files[self.1].latest, offset as usize + data.len());
        content.resize(end.max(content.len()), 0);
        content[offset as usize..end].copy_from_slice(data);
        state.files[self.1].dirty_pages.extend(offset / PAGE_BYTES..(end as u64).div_ceil(PAGE_BYTES));
        Ok(())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        let mut state = self.0.0.lock();
        state.take_space()?;
        state.files[self.1].latest.resize(size as usize, 0);
        Ok(())
    }

    fn punch_hole(&self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn write_back(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let state = &mut *self.0.0.lock();
        let pages = offset / PAGE_BYTES..(offset + bytes).div_ceil(PAGE_BYTES);
        let dirty = &mut state.files[self.1].dirty_pages;
        state.most_pages_at_once = state.most_pages_at_once.max(dirty.range(pages.clone()).count());
        dirty.retain(|page| !pages.contains(page));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.write_back(0, u64::MAX)?;
        let mut state = self.0.0.lock();
        state.before_sync();
        let content = &mut state.files[self.1];
        content.synced = content.latest.clone();
        Ok(())
    }
}
