//! A copy-on-write snapshot of a file, as a volume manager makes one: before a page is first overwritten, its old
//! content is kept in a side file.
//!
//! redb reuses no page that was freed since its oldest reader began. Under a reader that stays for minutes the database
//! would grow by all that is flushed meanwhile, and it never shrinks. The side file holds each page once at most, and has
//! no name, so its space comes back when the snapshot is dropped or the process dies.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use pactfs_host::File;
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;

const PAGE: u64 = 4096;
/// The kernel takes more than a few milliseconds to free a larger file.
const FREED_INLINE_BYTES_MAX: u64 = 16 << 20;

/// To its users it is a file on a full disk: it can be read, and takes no writes.
pub(super) struct FrozenFile {
    live: Arc<dyn File>,
    size: u64,
    side: Arc<dyn File>,
    /// Never held through I/O.
    kept: Mutex<KeptPages>,
    /// Shared by reads of the live file, which must not be cut short under them.
    pub resizing: RwLock<()>,
}

#[derive(Default)]
struct KeptPages {
    /// By page number. A page of zeros has no offset, and takes no room.
    offsets: FxHashMap<u64, Option<u64>>,
    side_bytes: u64,
}

impl FrozenFile {
    /// From now on, the one writer of `live` must call [`FrozenFile::keep`] before each change.
    pub fn new(live: Arc<dyn File>, side: Arc<dyn File>) -> io::Result<Self> {
        Ok(Self { size: live.size()?, live, side, kept: Mutex::default(), resizing: RwLock::default() })
    }

    /// Keeps the pages that a change to these bytes would lose.
    pub fn keep(&self, bytes: Range<u64>) -> io::Result<()> {
        for number in pages_of(bytes.start..bytes.end.min(self.size)) {
            if self.kept.lock().offsets.contains_key(&number) {
                continue;
            }
            let mut page = [0; PAGE as usize];
            self.live.read_at(number * PAGE, &mut page[..PAGE.min(self.size - number * PAGE) as usize])?;
            let offset = (page != [0; PAGE as usize]).then(|| self.kept.lock().side_bytes);
            offset.map_or(Ok(()), |offset| self.side.write_at(offset, &page))?;
            let mut kept = self.kept.lock();
            kept.side_bytes += offset.map_or(0, |_| PAGE);
            kept.offsets.insert(number, offset);
        }
        Ok(())
    }
}

impl File for FrozenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.size)
    }

    fn read_at(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let end = offset + out.len() as u64;
        if end > self.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        // The live file comes first: a page that has still not been kept afterwards was not being overwritten.
        let resizing = self.resizing.read();
        let live_end = self.live.size()?.clamp(offset, end);
        if live_end > offset {
            self.live.read_at(offset, &mut out[..(live_end - offset) as usize])?;
        }
        drop(resizing);
        for number in pages_of(offset..end) {
            let part = offset.max(number * PAGE)..end.min((number + 1) * PAGE);
            let out = &mut out[(part.start - offset) as usize..(part.end - offset) as usize];
            let kept = self.kept.lock().offsets.get(&number).copied();
            match kept {
                Some(Some(kept_at)) => self.side.read_at(kept_at + part.start % PAGE, out)?,
                Some(None) => out.fill(0),
                None if part.end > live_end => return Err(io::ErrorKind::UnexpectedEof.into()),
                None => {}
            }
        }
        Ok(())
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn set_size(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn punch_hole(&self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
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

fn pages_of(bytes: Range<u64>) -> Range<u64> {
    if bytes.is_empty() { 0..0 } else { bytes.start / PAGE..bytes.end.div_ceil(PAGE) }
}
