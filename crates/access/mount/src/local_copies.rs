//! Copies of open versions on the local disk, for when the cluster no longer keeps them.
//!
//! A version that has been replaced or removed lives only by its pin, and that ends with the mount's session, as after a pause. So
//! such a version is copied to a nameless file in `$TMPDIR`. So is any small file that stays open, since it may be replaced during
//! the pause. A copy is read only where the answer would otherwise be `ESTALE`.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::fault::Result;
use crate::read_ahead::ReadSource;
use crate::spill::on_local_disk;

/// Each copy takes at least one unit, so these bound our descriptors as well as our bytes.
const UNIT_BYTES: u64 = 16 << 20;
const UNITS_MAX: usize = 256;
/// A file is small if it has only one piece.
const PIECE_BYTES: u64 = 4 << 20;
const PIECES_AT_ONCE_MAX: usize = 4;
/// Most small files are closed sooner than this.
const BRIEF_OPEN_TIME: Duration = Duration::from_millis(20);
const RETRY_GAP: Duration = Duration::from_secs(5);

/// One version's.
#[derive(Default)]
pub struct LocalCopy {
    is_begun: AtomicBool,
    whole: OnceLock<(Arc<File>, OwnedSemaphorePermit)>,
}

impl LocalCopy {
    pub fn is_whole(&self) -> bool {
        self.whole.get().is_some()
    }

    /// `None` unless it has been made.
    pub async fn read(&self, range: Range<u64>) -> Option<Result<Bytes>> {
        let (file, mut data) = (self.whole.get()?.0.clone(), vec![0; (range.end - range.start) as usize]);
        Some(on_local_disk(move || file.read_exact_at(&mut data, range.start).map(|()| data.into())).await)
    }
}

pub trait Copied: ReadSource {
    fn local_copy(&self) -> &LocalCopy;
}

#[derive(Clone)]
pub struct LocalCopies {
    units: Arc<Semaphore>,
    fetching: Arc<Semaphore>,
}

impl Default for LocalCopies {
    fn default() -> Self {
        Self { units: Semaphore::new(UNITS_MAX).into(), fetching: Semaphore::new(PIECES_AT_ONCE_MAX).into() }
    }
}

impl LocalCopies {
    /// For a version that only its pin keeps. The copying ends if its readers close it.
    pub fn begin(&self, version: &Arc<impl Copied>) {
        if version.size() == 0 || version.local_copy().is_begun.swap(true, Ordering::SeqCst) {
            return;
        }
        let (copies, version) = (self.clone(), Arc::downgrade(version));
        tokio::spawn(async move {
            if copies.make(&version).await.is_none() {
                tokio::time::sleep(RETRY_GAP).await;
                version.upgrade().inspect(|it| it.local_copy().is_begun.store(false, Ordering::SeqCst));
            }
        });
    }

    /// For a version that has just been opened. Such copies leave half the room to those that are known to be needed.
    pub fn begin_if_small(&self, version: &Arc<impl Copied>) {
        if (1..=PIECE_BYTES).contains(&version.size()) {
            let (copies, version) = (self.clone(), Arc::downgrade(version));
            tokio::spawn(async move {
                tokio::time::sleep(BRIEF_OPEN_TIME).await;
                let has_room = copies.units.available_permits() > UNITS_MAX / 2;
                version.upgrade().filter(|_| has_room).inspect(|it| copies.begin(it));
            });
        }
    }

    async fn make(&self, version: &Weak<impl Copied>) -> Option<()> {
        let size = version.upgrade()?.size();
        let units = self.units.clone().try_acquire_many_owned(size.div_ceil(UNIT_BYTES).try_into().ok()?).ok()?;
        let file = Arc::new(on_local_disk(|| Ok(tempfile::tempfile())).await.ok()?.ok()?);
        for start in (0..size).step_by(PIECE_BYTES as usize) {
            let _fetching = self.fetching.acquire().await.ok()?;
            // Other programs need the disk too, and so do the writes to removed files.
            let disk = rustix::fs::fstatvfs(&*file).ok()?;
            let spare_bytes = (disk.f_blocks * disk.f_frsize / 2).min(UNIT_BYTES * UNITS_MAX as u64);
            (disk.f_bavail * disk.f_frsize >= spare_bytes + size - start).then_some(())?;
            let end = size.min(start + PIECE_BYTES);
            let piece = version.upgrade()?.read(start..end).await.ok().filter(|it| it.len() as u64 == end - start)?;
            let file = file.clone();
            on_local_disk(move || file.write_all_at(&piece, start)).await.ok()?;
        }
        version.upgrade()?.local_copy().whole.set((file, units)).ok()
    }
}
