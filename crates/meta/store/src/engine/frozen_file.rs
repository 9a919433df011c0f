//! A copy-on-write snapshot of a file, as a volume manager makes one: before a page is first overwritten, its old
//! content is kept in a side file.
//!
//! redb reuses no page that was freed since its oldest reader began. Under a reader that stays for minutes the database
//! would grow by all that is flushed meanwhile, and it never shrinks. The side file holds each page once at most, and has
//! no name, so its space comes back when the snapshot is dropped or the process dies.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_host::File;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::page::PAGE;

/// The kernel takes more than a few milliseconds to free a larger file.
const FREED_INLINE_BYTES_MAX: u64 = 16 << 20;

pub(super) struct FrozenFile {
    live: Arc<dyn File>,
    pub size: u64,
    side: Arc<dyn File>,
    /// Never held across I/O.
    kept: Mutex<KeptPages>,
    is_closed: AtomicBool,
}

#[derive(Default)]
struct KeptPages {
    by_number: FxHashMap<u64, KeptPage>,
    side_bytes: u64,
}

#[derive(Clone, Copy)]
enum KeptPage {
    Zeros,
    At(u64),
}

impl FrozenFile {
    /// `live` is whole pages. From now on its one writer must call [`FrozenFile::keep`] before each change.
    pub fn new(live: Arc<dyn File>, side: Arc<dyn File>) -> io::Result<Self> {
        Ok(Self { size: live.size()?, live, side, kept: Mutex::default(), is_closed: AtomicBool::new(false) })
    }

    /// Keeps the pages that a change to these bytes would lose.
    pub fn keep(&self, bytes: Range<u64>) -> io::Result<()> {
        for number in bytes.start / PAGE..bytes.end.min(self.size).div_ceil(PAGE) {
            if self.find(number).is_some() {
                continue;
            }
            let mut page = [0; PAGE as usize];
            self.live.read_at(number * PAGE, &mut page)?;
            let mut place = KeptPage::Zeros;
            if page != [0; PAGE as usize] {
                let offset = self.kept.lock().side_bytes;
                self.side.write_at(offset, &page)?;
                self.kept.lock().side_bytes += PAGE;
                place = KeptPage::At(offset);
            }
            self.kept.lock().by_number.insert(number, place);
        }
        Ok(())
    }

    fn find(&self, number: u64) -> Option<KeptPage> {
        self.kept.lock().by_number.get(&number).copied()
    }

    /// Reads bytes that lie within one page.
    pub fn read_at(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        assert!(offset % PAGE + out.len() as u64 <= PAGE, "a read of a frozen file spans pages");
        if self.is_closed.load(Ordering::Relaxed) {
            return Err(io::Error::other("the frozen file is closed"));
        }
        // The live file comes first: a page that has still not been kept afterwards was not being changed or cut off.
        let from_live = self.live.read_at(offset, out);
        match self.find(offset / PAGE) {
            None => from_live?,
            Some(KeptPage::Zeros) => out.fill(0),
            Some(KeptPage::At(kept_at)) => self.side.read_at(kept_at + offset % PAGE, out)?,
        }
        Ok(())
    }

    /// Later reads fail at once.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }
}

impl Drop for FrozenFile {
    /// Whoever lets go last may be a thread that serves commits.
    fn drop(&mut self) {
        if self.kept.get_mut().side_bytes > FREED_INLINE_BYTES_MAX {
            let side = std::mem::replace(&mut self.side, self.live.clone());
            drop(std::thread::Builder::new().name("free".into()).spawn(move || drop(side)));
        }
    }
}
