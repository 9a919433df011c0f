//! Layers that a file's readers need, and that no snapshot has: the writes to a file that was removed while open, and those
//! that another client's change followed before we had a snapshot of them. They go to a nameless local file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use fuser::Errno;
use rangemap::RangeMap;
use rustix::fs::{FallocateFlags, fallocate};
use tokio::task::spawn_blocking;

use crate::fault::{FuseError, Result};
use crate::layer::{Layer, Patch};

pub struct Spill {
    /// Each byte has its offset in the file.
    local: Arc<File>,
    /// Whether a range has data there, or is zeros. Elsewhere what lies beneath shows.
    has_data: RangeMap<u64, bool>,
}

impl Spill {
    pub async fn new() -> Result<Self> {
        Ok(Self { local: Arc::new(on_local_disk(tempfile::tempfile).await?), has_data: RangeMap::new() })
    }

    pub async fn add(&mut self, layer: &Layer) -> Result<()> {
        let (local, patches) = (self.local.clone(), layer.patches_in(&(0..u64::MAX)));
        for (offset, patch) in &patches {
            self.has_data.insert(*offset..offset + patch.len(), matches!(patch, Patch::Data(_)));
        }
        on_local_disk(move || {
            let size = local.metadata()?.len();
            for (offset, patch) in patches {
                match patch {
                    Patch::Data(data) => local.write_all_at(&data, offset)?,
                    // Only to give back the space.
                    Patch::Zeros(bytes) => {
                        let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                        _ = fallocate(&*local, how, offset, bytes.min(size.saturating_sub(offset)));
                    }
                }
            }
            Ok(())
        })
        .await
    }

    pub async fn patches_in(&self, range: &Range<u64>) -> Result<Vec<(u64, Patch)>> {
        let cut =
            |(part, &has_data): (&Range<u64>, _)| (part.start.max(range.start)..part.end.min(range.end), has_data);
        let (local, parts) = (self.local.clone(), Vec::from_iter(self.has_data.overlapping(range).map(cut)));
        let read = move |(Range { start, end }, has_data): (Range<u64>, bool)| {
            if !has_data {
                return Ok((start, Patch::Zeros(end - start)));
            }
            let mut data = vec![0; (end - start) as usize];
            local.read_exact_at(&mut data, start).map(|()| (start, Patch::Data(data.into())))
        };
        on_local_disk(move || parts.into_iter().map(read).collect()).await
    }
}

async fn on_local_disk<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    spawn_blocking(work).await.map_err(|_| FuseError::IO)?.map_err(|error| {
        tracing::warn!("cannot keep an open file's writes in $TMPDIR: {error}");
        FuseError(Errno::from(error))
    })
}
