//! Fetching ahead of a sequential reader.
//!
//! The kernel's own read-ahead is usually 128 KiB, far too little to cover a request to the coordinator and one to a datanode.
//! Ours starts only once a reader has shown itself sequential, because in a transaction all that is fetched counts as
//! read, and can conflict.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::file::Version;

const WINDOW_BYTES: u64 = 1 << 20;
/// Over all of a mount's readers.
pub const WINDOWS_MAX: usize = 256;
const AHEAD_BYTES_MAX: u64 = 16 << 20;
const BEHIND_BYTES_MAX: u64 = 4 << 20;
const STREAK_BYTES_MIN: u64 = 256 << 10;
/// The kernel's requests overtake each other, so a read within this many of its own lengths continues a streak.
const DISORDER_READS_MAX: u64 = 8;

/// Gives `None` if it failed. Dropping its last clone cancels it.
type Fetch = Shared<RemoteHandle<Option<Bytes>>>;

/// One for each open handle.
#[derive(Default)]
pub struct ReadAhead {
    version: u64,
    streak_bytes: u64,
    streak_end: u64,
    /// By offset.
    windows: BTreeMap<u64, (Fetch, OwnedSemaphorePermit)>,
}

impl ReadAhead {
    /// Notes a read and fetches ahead of it. The result gives its bytes, or `None` if the caller must fetch them.
    pub fn read(
        &mut self,
        version: &Arc<Version>,
        range: Range<u64>,
        budget: &Arc<Semaphore>,
    ) -> impl Future<Output = Option<Bytes>> + use<> {
        let disorder_bytes = DISORDER_READS_MAX * (range.end - range.start);
        if version.serial != self.version || range.start.abs_diff(self.streak_end) > disorder_bytes {
            *self = Self { version: version.serial, ..Self::default() };
        }
        self.streak_end = self.streak_end.max(range.end);
        self.streak_bytes += range.end - range.start;
        self.windows.retain(|offset, _| offset + BEHIND_BYTES_MAX > range.start);
        if self.streak_bytes >= STREAK_BYTES_MIN {
            let end = version.size.min(range.end + (self.streak_bytes * 4).min(AHEAD_BYTES_MAX));
            windows_of(range.start..end).try_for_each(|offset| self.start(version, offset, budget));
        }
        let found = windows_of(range.clone()).map(|offset| Some((offset, self.windows.get(&offset)?.0.clone())));
        let found: Option<Vec<_>> = found.collect();
        async move {
            let mut parts = Vec::new();
            for (offset, fetch) in found? {
                let window = fetch.await?;
                let within = |at: u64| at.saturating_sub(offset).min(window.len() as u64) as usize;
                parts.push(window.slice(within(range.start)..within(range.end)));
            }
            if parts.len() == 1 { parts.pop() } else { Some(parts.concat().into()) }
        }
    }

    /// Gives `None` once the budget is spent.
    fn start(&mut self, version: &Arc<Version>, offset: u64, budget: &Arc<Semaphore>) -> Option<()> {
        if let Entry::Vacant(window) = self.windows.entry(offset) {
            let (room, version) = (budget.clone().try_acquire_owned().ok()?, version.clone());
            let (work, fetch) = async move { version.read(offset..offset + WINDOW_BYTES).await.ok() }.remote_handle();
            tokio::spawn(work);
            window.insert((fetch.shared(), room));
        }
        Some(())
    }
}

fn windows_of(range: Range<u64>) -> impl Iterator<Item = u64> {
    (range.start - range.start % WINDOW_BYTES..range.end).step_by(WINDOW_BYTES as usize)
}
