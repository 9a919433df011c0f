//! Layers that a file's readers need, and that no snapshot has: the writes to a file that was removed while open, and those
//! that another client's change followed before we had a snapshot of them. They go to a nameless local file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use fuser::Errno;
use parking_lot::Mutex;
use rangemap::{RangeMap, RangeSet};
use rustix::fs::{FallocateFlags, fallocate};
use tokio::task::spawn_blocking;

use crate::fault::{FuseError, Result};
use crate::layer::{Layer, Patch};

pub struct Spill {
    /// Each byte has its offset in the file.
    local: Arc<File>,
    /// Whether a range has data there, or is zeros. Elsewhere what lies beneath shows.
    has_data: RangeMap<u64, bool>,
    writeback: Arc<Mutex<Writeback>>,
}

/// A write that the disk loses later reads as zeros, and only a sync tells of that, once. So none is read before a sync.
#[derive(Default)]
enum Writeback {
    #[default]
    Done,
    Pending,
    Failed,
}

impl Writeback {
    fn begin(&mut self) {
        if let Self::Done = self {
            *self = Self::Pending;
        }
    }

    fn finish(&mut self, local: &File) -> io::Result<()> {
        if let Self::Pending = self {
            *self = if local.sync_data().is_ok() { Self::Done } else { Self::Failed };
        }
        if let Self::Failed = self { Err(rustix::io::Errno::IO.into()) } else { Ok(()) }
    }
}

impl Spill {
    pub async fn new() -> Result<Self> {
        on_local_disk(tempfile::tempfile).await.map(Self::in_file)
    }

    fn in_file(local: File) -> Self {
        Self { local: Arc::new(local), has_data: RangeMap::new(), writeback: Arc::default() }
    }

    pub async fn add(&mut self, layer: &Layer) -> Result<()> {
        let patches = layer.patches_in(&(0..u64::MAX));
        // A file that is written afresh gets a new spill, which has lost nothing. If none can be made, the old one serves on.
        if matches!(patches.first(), Some((0, Patch::Zeros(u64::MAX))))
            && !self.has_data.is_empty()
            && let Ok(new) = Self::new().await
        {
            *self = new;
        }
        let local = self.local.clone();
        for (offset, patch) in &patches {
            self.has_data.insert(*offset..offset + patch.len(), patch.has_data());
        }
        let writeback = self.writeback.clone();
        on_local_disk(move || {
            let mut writeback = writeback.lock();
            writeback.begin();
            let size = local.metadata()?.len();
            for (offset, patch) in patches {
                match patch.data()? {
                    Some(data) => local.write_all_at(&data, offset)?,
                    // Only to give back the space.
                    None => {
                        let how = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                        _ = fallocate(&*local, how, offset, patch.len().min(size.saturating_sub(offset)));
                    }
                }
            }
            Ok(())
        })
        .await
    }

    /// A spill that has lost a write refuses every read, so it reads only where `newer` patches leave something showing.
    pub async fn patches_beneath(&self, newer: &[(u64, Patch)], range: &Range<u64>) -> Result<Vec<(u64, Patch)>> {
        let showing = covered_by(newer).gaps(range).reduce(|first, last| first.start..last.end);
        if let Some(showing) = showing { self.patches_in(&showing).await } else { Ok(Vec::new()) }
    }

    async fn patches_in(&self, range: &Range<u64>) -> Result<Vec<(u64, Patch)>> {
        let cut =
            |(part, &has_data): (&Range<u64>, _)| (part.start.max(range.start)..part.end.min(range.end), has_data);
        let (local, parts) = (self.local.clone(), Vec::from_iter(self.has_data.overlapping(range).map(cut)));
        let writeback = self.writeback.clone();
        let read = move |(Range { start, end }, has_data): (Range<u64>, bool)| {
            if !has_data {
                return Ok((start, Patch::Zeros(end - start)));
            }
            writeback.lock().finish(&local)?;
            let mut data = vec![0; (end - start) as usize];
            local.read_exact_at(&mut data, start).map(|()| (start, Patch::Data(data.into())))
        };
        on_local_disk(move || parts.into_iter().map(read).collect()).await
    }
}

pub fn covered_by(patches: &[(u64, Patch)]) -> RangeSet<u64> {
    patches.iter().map(|(offset, patch)| *offset..offset + patch.len()).collect()
}

pub async fn on_local_disk<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> Result<T> {
    spawn_blocking(work).await.map_err(|_| FuseError::IO)?.map_err(|error| {
        tracing::warn!("cannot keep an open file's writes in $TMPDIR: {error}");
        FuseError(Errno::from(error))
    })
}

#[cfg(test)]
mod tests {
    use pactfs_client::Files;
    use pactfs_types::FsPath;

    use super::*;
    use crate::layer::Buffers;
    use crate::tenants::{Grip, Tenant};

    /// `/dev/zero` is a disk that takes every write, reads as zeros, and fails a sync.
    #[tokio::test]
    async fn writes_that_the_disk_has_lost_are_never_read_as_zeros() {
        let mut spill = Spill::in_file(File::options().read(true).write(true).open("/dev/zero").unwrap());
        let tenant = Arc::new(Tenant {
            number: 0,
            files: Files::join("unused"),
            client: None,
            shares_pieces: false,
            headroom: None,
        });
        let mut layer = Layer::new(0, Grip { tenant, path: FsPath::root() }, 0, &Buffers::default());
        layer.write(0, "data".into());
        layer.close_tail();
        spill.add(&layer).await.unwrap();
        for _ in 0..2 {
            assert_eq!(spill.patches_in(&(0..4)).await.err(), Some(FuseError::IO));
        }

        layer.truncate(0);
        layer.write(0, "anew".into());
        layer.close_tail();
        assert!(spill.patches_beneath(&layer.patches_in(&(0..4)), &(0..4)).await.unwrap().is_empty());
        spill.add(&layer).await.unwrap();
        assert!(matches!(&spill.patches_in(&(0..4)).await.unwrap()[..], [(0, Patch::Data(data))] if data == "anew"));
    }
}
