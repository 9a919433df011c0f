//! Write-behind for `outputs`: a large file is uploaded while its command is still writing it.
//!
//! This is only a guess, since the command may yet change or remove the file. So nothing names those blocks until it has
//! ended and each segment has been read again, and found to have the same hash. The rest are reclaimed like any garbage.
//!
//! Temporary files often match `outputs` too, as those of `samtools sort` match `*.bam`. So a file is followed only once it
//! has been growing for a good share of its command's life. One that took less also adds little by being uploaded afterwards.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Staged, Transaction};
use pactfs_host::Host;
use pactfs_types::config::BLOCK_BYTES_MAX;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use crate::error::AttemptResult;
use crate::work_directory::AttemptFolder;
use crate::working_folder::{OutputEntry, WorkingFolder};

/// Outputs are read and uploaded in segments of this size, which are whole blocks.
pub(crate) const SEGMENT_BYTES: u64 = BLOCK_BYTES_MAX as u64;
/// Small enough to stay in the processor's cache between being read and being hashed.
const HASH_STEP_BYTES: usize = 256 << 10;
const LOOK_GAP_MIN: Duration = Duration::from_millis(250);
/// Looks come no closer than this fraction of the command's age, and take no more than this fraction of a core.
const LOOK_GAP_DIVISOR: u32 = 100;
/// A file is followed once it has been growing for this fraction of the command's age.
const GROWING_DIVISOR: u32 = 4;

/// What one attempt has uploaded early, by path below its working folder.
#[derive(Default)]
pub(crate) struct WriteBehind(BTreeMap<String, WatchedFile>);

struct WatchedFile {
    /// The command's age when the file was first seen.
    appeared: Duration,
    bytes: u64,
    is_followed: bool,
    /// From the start of the file.
    segments: Vec<UploadedSegment>,
}

/// [`SEGMENT_BYTES`] of a file as they once were.
pub(crate) struct UploadedSegment {
    hash: u128,
    staged: Staged,
}

impl WriteBehind {
    /// Runs beside the command, and uploads at most `bytes_max`. Any trouble is left for the final upload to meet.
    pub async fn follow(
        &mut self,
        host: &Host,
        txn: &Transaction,
        folder: &AttemptFolder,
        outputs: &[String],
        bytes_max: u64,
    ) -> Infallible {
        if !outputs.is_empty() {
            _ = self.try_to_follow(host, txn, folder, outputs.into(), bytes_max / SEGMENT_BYTES).await;
        }
        std::future::pending().await
    }

    pub fn take(&mut self, name: &str) -> Vec<UploadedSegment> {
        self.0.remove(name).map(|file| file.segments).unwrap_or_default()
    }

    async fn try_to_follow(
        &mut self,
        host: &Host,
        txn: &Transaction,
        folder: &AttemptFolder,
        outputs: Arc<[String]>,
        mut segments_left: u64,
    ) -> AttemptResult<()> {
        let (start, path, account) = (host.now(), folder.folder.path.clone(), folder.account);
        host.sleep(LOOK_GAP_MIN).await;
        let folder = Arc::new(host.blocking(move || WorkingFolder::open(&path, account)).await?);
        while segments_left > 0 {
            let (looked_at, looked_in, outputs) = (host.now(), folder.clone(), outputs.clone());
            self.note_sizes(host.blocking(move || sizes(&looked_in, &outputs)).await, looked_at - start);
            let gap = ((host.now() - looked_at) * LOOK_GAP_DIVISOR).max((looked_at - start) / LOOK_GAP_DIVISOR);
            for (name, file) in self.0.iter_mut().filter(|(_, file)| file.is_followed) {
                while (file.segments.len() as u64) < file.bytes / SEGMENT_BYTES && segments_left > 0 {
                    let (folder, name, offset) =
                        (folder.clone(), name.clone(), file.segments.len() as u64 * SEGMENT_BYTES);
                    let read = move || {
                        let data = read_range(&folder.open_file(&name)?.0, offset, SEGMENT_BYTES)?;
                        io::Result::Ok((xxh3_128(&data), data))
                    };
                    let Ok((hash, data)) = host.blocking(read).await else { break };
                    segments_left -= 1;
                    file.segments.push(UploadedSegment { hash, staged: txn.stage_tentatively(data.into()).await? });
                }
            }
            host.sleep(gap.max(LOOK_GAP_MIN)).await;
        }
        Ok(())
    }

    fn note_sizes(&mut self, sizes: Vec<(String, u64)>, age: Duration) {
        let mut before = std::mem::take(&mut self.0);
        for (name, bytes) in sizes {
            let new = || WatchedFile { appeared: age, bytes, is_followed: false, segments: Vec::new() };
            let mut file = before.remove(&name).filter(|file| file.bytes <= bytes).unwrap_or_else(new);
            file.is_followed |= bytes > file.bytes && (age - file.appeared) * GROWING_DIVISOR >= age;
            self.0.insert(name, WatchedFile { bytes, ..file });
        }
        // A search fails if a file is removed under it, so one that it missed may well be there.
        self.0.extend(before.into_iter().filter(|(_, file)| !file.segments.is_empty()));
    }
}

impl UploadedSegment {
    /// What was uploaded, if `file` still has those bytes at `offset`. It blocks.
    pub fn confirm(self, file: &File, offset: u64) -> Option<Staged> {
        let (mut hash, mut step) = (Xxh3::new(), vec![0; HASH_STEP_BYTES]);
        for offset in (offset..offset + SEGMENT_BYTES).step_by(HASH_STEP_BYTES) {
            file.read_exact_at(&mut step, offset).ok()?;
            hash.update(&step);
        }
        (hash.digest128() == self.hash).then_some(self.staged)
    }
}

/// The size of each file that `outputs` names so far. An entry that matches nothing yet must not hide the others.
fn sizes(folder: &WorkingFolder, outputs: &[String]) -> Vec<(String, u64)> {
    let entries = BTreeMap::from_iter(outputs.chunks(1).flat_map(|output| folder.find(output).unwrap_or_default()));
    let size = |(name, entry)| if let OutputEntry::File { bytes } = entry { Some((name, bytes)) } else { None };
    entries.into_iter().filter_map(size).collect()
}

pub(crate) fn read_range(file: &File, offset: u64, bytes: u64) -> io::Result<Vec<u8>> {
    let mut data = Vec::new();
    pactfs_host::File::read_onto(file, offset, bytes as usize, &mut data).map(|()| data)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merges_output_is_followed_but_not_a_sorts_spills() {
        let mut watching = WriteBehind::default();
        for second in 1..=100_u64 {
            let grown = |from: u64, to: u64| second.min(to).checked_sub(from);
            let files = [("merged", grown(2, 100)), ("spill-0", grown(25, 31)), ("spill-1", grown(56, 62))];
            let sizes = files.into_iter().filter_map(|(name, bytes)| Some((name.to_owned(), bytes?)));
            watching.note_sizes(sizes.collect(), Duration::from_secs(second));
        }
        let followed = watching.0.iter().filter(|(_, file)| file.is_followed).map(|(name, _)| name);
        assert_eq!(Vec::from_iter(followed), ["merged"]);
    }
}
