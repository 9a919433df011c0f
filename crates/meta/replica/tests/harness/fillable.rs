//! A real disk that can be made full: its files can then be overwritten, but cannot grow.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_host::{Disk, DiskSpace, File, LocalDisk};

/// Set one, and those calls wait.
#[derive(Default)]
pub struct Hangs {
    pub reads: AtomicBool,
    /// A scrub makes none of these, since it reads many pages at a time.
    pub reads_of_one_page: AtomicBool,
    pub syncs: AtomicBool,
}

fn wait_while(is_hung: &AtomicBool) {
    while is_hung.load(Ordering::Relaxed) {
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
}

pub struct Fillable<T> {
    pub inner: T,
    pub is_full: Arc<AtomicBool>,
    pub hangs: Arc<Hangs>,
    /// What it says is free, if not the truth.
    pub free_bytes: Option<u64>,
}

impl Fillable<LocalDisk> {
    fn wrap(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Fillable { inner, is_full: self.is_full.clone(), hangs: self.hangs.clone(), free_bytes: None })
    }
}

impl Disk for Fillable<LocalDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.open(name).map(|file| self.wrap(file))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.inner.create(name).map(|file| self.wrap(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.inner.remove(name)
    }

    fn create_folder(&self, name: &str) -> io::Result<()> {
        self.inner.create_folder(name)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.inner.list(folder)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.inner.sync_folder(folder)
    }

    fn space(&self) -> io::Result<DiskSpace> {
        self.inner.space().map(|space| DiskSpace { free_bytes: self.free_bytes.unwrap_or(space.free_bytes), ..space })
    }

    fn is_in_place(&self) -> bool {
        self.inner.is_in_place()
    }
}

impl File for Fillable<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        wait_while(&self.hangs.reads);
        if buffer.len() == 4096 {
            wait_while(&self.hangs.reads_of_one_page);
        }
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        if self.is_full.load(Ordering::Relaxed) && offset + data.len() as u64 > self.size()? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inner.write_at(offset, data)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.inner.set_size(size)
    }

    fn punch_hole(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.inner.punch_hole(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        wait_while(&self.hangs.syncs);
        self.inner.sync()
    }

    fn identity(&self) -> Option<(u64, u64)> {
        self.inner.identity()
    }

    fn forget_cached(&self, offset: u64, bytes: u64) {
        self.inner.forget_cached(offset, bytes);
    }

    fn write_back(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.inner.write_back(offset, bytes)
    }
}
