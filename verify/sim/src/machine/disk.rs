//! A simulated disk as one process uses it, with crash injection.
//!
//! Blocking work cannot be stopped halfway, so a crash in the middle of it works the other way round. When a *fuse*
//! burns down, the disk sets a copy of itself aside and the process is marked dead. The work runs on, but nothing that
//! it does from then on is seen: the next process gets that copy.

use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, DiskSpace, File};
use parking_lot::{Mutex, MutexGuard};

use super::Process;
use super::image::{Image, ImageNode};

const TOTAL_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

struct State {
    image: Image,
    is_full: bool,
    /// It takes writes, but says that it has no room.
    is_nearly_full: bool,
    /// How many more changes the disk takes before that process dies.
    fuse: Option<(usize, Arc<Process>)>,
    at_death: Option<Image>,
}

impl SimDisk {
    pub fn new(image: Image, is_full: bool) -> Self {
        Self(Arc::new(Mutex::new(State { image, is_full, is_nearly_full: false, fuse: None, at_death: None })))
    }

    pub fn is_full(&self) -> bool {
        self.0.lock().is_full
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    #[cfg(test)]
    pub fn set_nearly_full(&self, is_nearly_full: bool) {
        self.0.lock().is_nearly_full = is_nearly_full;
    }

    pub fn kill_after(&self, changes: usize, process: Arc<Process>) {
        self.0.lock().fuse = Some((changes, process));
    }

    pub fn put_out_fuse(&self) {
        self.0.lock().fuse = None;
    }

    /// Works on what the next process would find, if the machine kept its power.
    pub fn with_image<T>(&self, work: impl FnOnce(&mut Image) -> T) -> T {
        let State { image, at_death, .. } = &mut *self.0.lock();
        work(at_death.as_mut().unwrap_or(image))
    }

    pub fn copy_image(&self) -> Image {
        self.with_image(|image| image.without_open_files())
    }

    fn lock_to_change(&self) -> MutexGuard<'_, State> {
        let mut state = self.0.lock();
        match state.fuse.take() {
            Some((0, process)) => {
                state.at_death = Some(state.image.without_open_files());
                process.kill();
            }
            fuse => state.fuse = fuse.map(|(changes, process)| (changes - 1, process)),
        }
        state
    }
}

impl Disk for SimDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.0.lock().image.look_up(name)? {
            ImageNode::File(inode) => Ok(Arc::new(SimFile { disk: self.clone(), inode })),
            ImageNode::Folder => Err(io::ErrorKind::IsADirectory.into()),
        }
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let image = &mut self.lock_to_change().image;
        let inode = image.new_inode();
        image.change_names(vec![(name.to_owned(), Some(ImageNode::File(inode)))])?;
        Ok(Arc::new(SimFile { disk: self.clone(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let image = &mut self.lock_to_change().image;
        image.change_names(vec![(to.to_owned(), Some(image.look_up(from)?)), (from.to_owned(), None)])
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let image = &mut self.lock_to_change().image;
        image.look_up(name)?;
        image.change_names(vec![(name.to_owned(), None)])
    }

    fn create_folder(&self, name: &str) -> io::Result<()> {
        if self.0.lock().image.look_up(name).is_ok() {
            return Ok(());
        }
        name.rsplit_once('/').map_or(Ok(()), |(parent, _)| self.create_folder(parent))?;
        self.lock_to_change().image.change_names(vec![(name.to_owned(), Some(ImageNode::Folder))])
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let image = &self.0.lock().image;
        image.look_up(folder).map(|_| image.list(folder))
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.lock_to_change().image.sync_folder(folder);
        Ok(())
    }

    fn space(&self) -> io::Result<DiskSpace> {
        let State { is_full, is_nearly_full, .. } = *self.0.lock();
        Ok(DiskSpace { total_bytes: TOTAL_BYTES, free_bytes: if is_full || is_nearly_full { 0 } else { TOTAL_BYTES } })
    }
}

struct SimFile {
    disk: SimDisk,
    inode: u64,
}

impl File for SimFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().image.inode(self.inode).size() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.0.lock().image.inode(self.inode).read(offset as usize, buffer)
    }

    /// Half of all files are in the page cache, so that both ways of reading are taken.
    fn read_cached_onto(&self, offset: u64, bytes: usize, out: &mut Vec<u8>) -> io::Result<()> {
        if self.inode.is_multiple_of(2) {
            self.read_onto(offset, bytes, out)
        } else {
            Err(io::ErrorKind::WouldBlock.into())
        }
    }

    fn is_cached(&self, _offset: u64, _bytes: usize) -> bool {
        self.inode.is_multiple_of(2)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let State { image, is_full, .. } = &mut *self.disk.lock_to_change();
        image.inode(self.inode).write(offset as usize, data, *is_full)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.disk.lock_to_change().image.inode(self.inode).set_size(size as usize);
        Ok(())
    }

    fn punch_hole(&self, offset: u64, bytes: u64) -> io::Result<()> {
        self.disk.lock_to_change().image.inode(self.inode).punch_hole(offset as usize, bytes as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.lock_to_change().image.inode(self.inode).sync();
        Ok(())
    }
}
