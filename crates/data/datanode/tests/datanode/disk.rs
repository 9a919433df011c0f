//! A disk in memory that keeps no more than the [`Disk`] trait promises.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, DiskSpace, File};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[derive(Clone, Default)]
pub struct TestDisk(Arc<Mutex<State>>);

#[derive(Default)]
pub struct State {
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    files: Vec<Content>,
    /// Changes and syncs so far.
    pub steps: u64,
    /// What a power cut just before this step would leave is put in `wreck`. The disk itself carries on.
    pub cut_power_at: Option<u64>,
    pub wreck: Option<TestDisk>,
    pub bytes_read: u64,
    pub reads: u32,
    pub syncs: u32,
    /// The length of each stretch that was to be read ahead.
    pub read_ahead: Vec<u64>,
    /// A file whose first sector cannot be read.
    pub bad_sector_in: Option<String>,
    pub fail_syncs: bool,
    pub syncs_hang: bool,
    pub fail_writes: Option<io::ErrorKind>,
    pub fail_one_byte_writes: bool,
    pub space: Option<DiskSpace>,
}

#[derive(Default)]
struct Content {
    now: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
}

fn write(content: &mut Vec<u8>, offset: usize, data: &[u8]) {
    content.resize(content.len().max(offset + data.len()), 0);
    content[offset..][..data.len()].copy_from_slice(data);
}

impl TestDisk {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    fn step(&self) -> MutexGuard<'_, State> {
        let mut state = self.state();
        if state.cut_power_at == Some(state.steps) {
            state.wreck = Some(state.after_power_cut(state.steps));
        }
        state.steps += 1;
        state
    }

    pub fn content(&self, name: &str) -> Vec<u8> {
        let state = self.state();
        state.files[state.names[name]].now.clone()
    }

    pub fn flip_bit(&self, name: &str, offset: usize, bit: usize) {
        let state = &mut *self.state();
        let content = &mut state.files[state.names[name]];
        content.now[offset] ^= 1 << bit;
        content.durable = content.now.clone();
    }

    /// Flips a bit of the stored bytes that start as `data` does.
    pub fn rot(&self, data: &[u8]) {
        // They follow a table of chunks that starts on a page.
        let in_page = |page: &[u8]| (8..=256).step_by(8).find(|&at| page.get(at..at + 64) == Some(&data[..64]));
        let find = |name: &String| {
            self.content(name).chunks(4096).enumerate().find_map(|(nth, page)| Some(nth * 4096 + in_page(page)?))
        };
        let names = self.list("segments").unwrap().into_iter().map(|name| format!("segments/{name}"));
        let (at, name) = names.filter_map(|name| Some((find(&name)?, name))).next().expect("the bytes are stored");
        self.flip_bit(&name, at + 100, 3);
    }

    /// The pages of all files that are not zeros.
    pub fn pages_in_use(&self) -> usize {
        let state = self.state();
        let pages = state.names.values().flat_map(|file| state.files[*file].now.chunks(4096));
        pages.filter(|page| page.iter().any(|byte| *byte != 0)).count()
    }
}

impl State {
    /// Each unsynced write is kept, lost, cut short or garbled, and each unsynced name kept or lost.
    pub fn after_power_cut(&self, seed: u64) -> TestDisk {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut names = self.durable_names.clone();
        names.retain(|name, _| self.names.contains_key(name) || random.random());
        names.extend(self.names.clone().into_iter().filter(|_| random.random()));
        let survive = |content: &Content| {
            let mut kept = content.durable.clone();
            for (offset, data) in &content.unsynced {
                match random.random_range(0..6) {
                    0 => {}
                    1 => write(&mut kept, *offset, &data[..random.random_range(0..=data.len())]),
                    2 => write(&mut kept, *offset, &vec![random.random_range(1..255); data.len()]),
                    _ => write(&mut kept, *offset, data),
                }
            }
            Content { now: kept.clone(), durable: kept, unsynced: Vec::new() }
        };
        let files = self.files.iter().map(survive).collect();
        TestDisk(Arc::new(Mutex::new(Self { durable_names: names.clone(), names, files, ..Self::default() })))
    }

    /// What the next process finds when this one is killed: all that was written, though not all of it durable.
    pub fn after_kill(&self) -> TestDisk {
        let copy = |content: &Content| Content {
            now: content.now.clone(),
            durable: content.durable.clone(),
            unsynced: content.unsynced.clone(),
        };
        let (names, durable_names) = (self.names.clone(), self.durable_names.clone());
        let files = self.files.iter().map(copy).collect();
        TestDisk(Arc::new(Mutex::new(Self { names, durable_names, files, ..Self::default() })))
    }
}

fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

impl Disk for TestDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = *self.state().names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(TestFile(self.clone(), file)))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.step();
        let file = state.files.len();
        state.files.push(Content::default());
        state.names.insert(name.to_owned(), file);
        Ok(Arc::new(TestFile(self.clone(), file)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.step();
        let file = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.step().names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn create_folder(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = format!("{folder}/");
        Ok(self.state().names.keys().filter_map(|name| Some(name.strip_prefix(&prefix)?.to_owned())).collect())
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let state = &mut *self.step();
        state.durable_names.retain(|name, _| folder_of(name) != folder);
        state.durable_names.extend(state.names.clone().into_iter().filter(|(name, _)| folder_of(name) == folder));
        Ok(())
    }

    fn space(&self) -> io::Result<DiskSpace> {
        Ok(self.state().space.unwrap_or(DiskSpace { total_bytes: 1 << 40, free_bytes: 1 << 40 }))
    }
}

struct TestFile(TestDisk, usize);

impl TestFile {
    fn change(&self, offset: u64, data: Vec<u8>) {
        let content = &mut self.0.step().files[self.1];
        write(&mut content.now, offset as usize, &data);
        content.unsynced.push((offset as usize, data));
    }
}

impl File for TestFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.state().files[self.1].now.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.0.state();
        if offset == 0 && state.bad_sector_in.as_ref().is_some_and(|name| state.names.get(name) == Some(&self.1)) {
            return Err(io::Error::other("the sector is bad"));
        }
        state.reads += 1;
        state.bytes_read += buffer.len() as u64;
        let found = state.files[self.1].now.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(found.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if let Some(kind) = self.0.state().fail_writes {
            return Err(kind.into());
        }
        if data.len() == 1 && self.0.state().fail_one_byte_writes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.change(offset, data.to_vec());
        Ok(())
    }

    fn read_ahead(&self, _offset: u64, bytes: u64) {
        self.0.state().read_ahead.push(bytes);
    }

    fn set_size(&self, _size: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn punch_hole(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let bytes = bytes.min(self.size()?.saturating_sub(offset));
        if bytes > 0 {
            self.change(offset, vec![0; bytes as usize]);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        while self.0.state().syncs_hang {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        let mut state = self.0.step();
        state.syncs += 1;
        if state.fail_syncs {
            return Err(io::Error::other("the disk is failing"));
        }
        let content = &mut state.files[self.1];
        content.unsynced.drain(..).for_each(|(offset, data)| write(&mut content.durable, offset, &data));
        Ok(())
    }
}
