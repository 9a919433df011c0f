//! The overflow of a file that was removed while open.
//!
//! Such a file is written in a transaction that never commits, and a transaction has a size. When that is partly used up,
//! further writes go to a nameless local file, which is laid over what the transaction has. A crash leaves nothing of either.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use fuser::Errno;
use rangemap::RangeSet;
use tokio::task::spawn_blocking;

use crate::fault::{FuseError, Result};
use crate::read_ahead::ReadSource;

pub struct Spill {
    /// Each byte has its offset in the file.
    local: Arc<File>,
    written: RangeSet<u64>,
    /// How much of what lies beneath has not been truncated away.
    kept_bytes: u64,
    pub size: u64,
}

impl Spill {
    pub async fn over(size: u64) -> Result<Self> {
        let local = Arc::new(on_local_disk(tempfile::tempfile).await?);
        Ok(Self { local, written: RangeSet::new(), kept_bytes: size, size })
    }

    pub async fn write(&mut self, offset: u64, data: Bytes) -> Result<()> {
        let (local, end) = (self.local.clone(), offset + data.len() as u64);
        if offset < end {
            on_local_disk(move || local.write_all_at(&data, offset)).await?;
            self.written.insert(offset..end);
            self.size = self.size.max(end);
        }
        Ok(())
    }

    pub async fn truncate(&mut self, size: u64) {
        self.written.remove(size..u64::MAX);
        (self.kept_bytes, self.size) = (self.kept_bytes.min(size), size);
        // Only to give back the space.
        let (local, used_bytes) = (self.local.clone(), self.written.last().map_or(0, |last| last.end));
        _ = on_local_disk(move || local.set_len(used_bytes)).await;
    }

    /// Cut short at the end of the file.
    pub async fn read(&self, beneath: &impl ReadSource, range: Range<u64>) -> Result<Vec<u8>> {
        let Range { start, end } = range.start.min(self.size)..range.end.min(self.size);
        let mut data = Vec::new();
        if self.written.gaps(&(start..end)).next().is_some_and(|gap| gap.start < self.kept_bytes) {
            data = beneath.read(start..end.min(self.kept_bytes)).await?.to_vec();
        }
        data.resize((end - start) as usize, 0);
        let parts = self.written.overlapping(start..end).map(|part| part.start.max(start)..part.end.min(end));
        let (local, parts) = (self.local.clone(), Vec::from_iter(parts));
        on_local_disk(move || {
            for part in parts {
                let place = (part.start - start) as usize..(part.end - start) as usize;
                local.read_exact_at(&mut data[place], part.start)?;
            }
            Ok(data)
        })
        .await
    }
}

async fn on_local_disk<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    spawn_blocking(work).await.map_err(|_| FuseError::IO)?.map_err(|error| {
        tracing::warn!("cannot keep a removed file's writes in $TMPDIR: {error}");
        FuseError(Errno::from(error))
    })
}
