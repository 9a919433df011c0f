//! Local storage for one run: in memory while the worker's budget lasts, and otherwise spilled to a file.
//!
//! Files are never synced, and a worker that starts removes them all. Their checksums stay in memory.
//!
//! So does every run's index, which has a budget of its own. A run for whose index there is no room is not shelved.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use pactfs_job_api::runs::RunId;
use pactfs_records::{Error, RunIndex, Sorter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::Xxh3Default;

/// What one checksum covers. A reduce often wants less than this of a run.
const PAGE_BYTES: usize = 8 << 10;
/// A piece this large wastes at most an eighth by keeping its first and last pages whole.
const UNCOPIED_BYTES_MIN: usize = 16 * PAGE_BYTES;
/// A larger run goes to a file, even if there is memory for it.
const IN_MEMORY_BYTES_MAX: u64 = 512 << 20;
/// Runs leave a tenth of the disk to tasks, or this much if that is less.
const RESERVE_BYTES_MAX: u64 = 16 << 30;

/// About what it takes to know of one more run, beside its index.
pub(super) const ENTRY_BYTES: usize = 512;

/// Where a worker has room for runs.
pub(crate) struct RunStorage {
    /// A permit for each byte.
    memory: Arc<Semaphore>,
    index_memory: Arc<Semaphore>,
    /// What is left free on the disk, if that is less than a tenth of it.
    reserve_bytes_max: u64,
    /// Set once runs have had to give way to tasks. New ones then leave those half of the disk more, which is what one may use.
    pub is_wanted_by_tasks: AtomicBool,
    folder: PathBuf,
    files_made: AtomicU64,
    /// The final size of the files that are being written, which the disk's free space does not show yet.
    promised_bytes: AtomicU64,
}

/// One map's sorted output, on this worker. Dropping it frees its memory or removes its file, which may block.
pub struct Run {
    pub fingerprint: u64,
    pub index: RunIndex,
    _index_budget: OwnedSemaphorePermit,
    place: RunContent,
}

enum RunContent {
    Memory { content: Bytes, _budget: OwnedSemaphorePermit },
    File(RunFile),
}

/// The file is opened for each read, so that holding runs costs no descriptors.
struct RunFile {
    path: PathBuf,
    page_sums: Vec<u32>,
}

impl RunStorage {
    pub fn clear(folder: PathBuf, memory_bytes: usize, index_bytes: usize) -> io::Result<Self> {
        _ = fs::remove_dir_all(&folder);
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let [memory, index_memory] = [memory_bytes, index_bytes].map(|bytes| Arc::new(Semaphore::new(bytes)));
        let (is_wanted_by_tasks, files_made, promised_bytes) = Default::default();
        Ok(Self {
            memory,
            index_memory,
            reserve_bytes_max: RESERVE_BYTES_MAX,
            is_wanted_by_tasks,
            folder,
            files_made,
            promised_bytes,
        })
    }

    /// Gives the sorter back if there is no room. It blocks.
    pub fn sort_into_run(&self, sorter: Sorter) -> pactfs_records::Result<Result<Run, Box<Sorter>>> {
        // The sorter may add a last newline.
        let bytes_max = sorter.bytes() + 1;
        let beside_index = ENTRY_BYTES + (bytes_max as usize).div_ceil(PAGE_BYTES) * size_of::<u32>();
        let wanted = u32::try_from(beside_index + sorter.index_bytes_max()).unwrap_or(u32::MAX);
        let Ok(mut index_budget) = self.index_memory.clone().try_acquire_many_owned(wanted) else {
            return Ok(Err(Box::new(sorter)));
        };
        let run = move |fingerprint, index: RunIndex, place| {
            let needed = index_budget.split(beside_index + index.memory_bytes());
            Run { fingerprint, index, _index_budget: needed.unwrap_or(index_budget), place }
        };
        if bytes_max <= IN_MEMORY_BYTES_MAX
            && let Ok(budget) = self.memory.clone().try_acquire_many_owned(bytes_max as u32)
        {
            let mut content = Vec::with_capacity(budget.num_permits());
            let index = sorter.finish(&mut content)?;
            let fingerprint = xxhash_rust::xxh3::xxh3_64(&content);
            let place = RunContent::Memory { content: content.into(), _budget: budget };
            return Ok(Ok(run(fingerprint, index, place)));
        }
        let promised_bytes = self.promised_bytes.fetch_add(bytes_max, Ordering::Relaxed) + bytes_max;
        let made = match self.disk_has_room(promised_bytes) {
            true => self.write_file(sorter).map(|(fingerprint, index, file)| Ok(run(fingerprint, index, file))),
            false => Ok(Err(Box::new(sorter))),
        };
        self.promised_bytes.fetch_sub(bytes_max, Ordering::Relaxed);
        made
    }

    /// Returns the run's fingerprint first.
    fn write_file(&self, sorter: Sorter) -> pactfs_records::Result<(u64, RunIndex, RunContent)> {
        let path = self.folder.join(self.files_made.fetch_add(1, Ordering::Relaxed).to_string());
        let file = File::create(&path).map_err(Error::Scratch)?;
        let made = RunFile { path, page_sums: Vec::new() };
        let mut writer = FileWriter { file, made, bytes: 0, fingerprint: Xxh3Default::new() };
        let index = sorter.finish(&mut writer)?;
        Ok((writer.fingerprint.digest(), index, RunContent::File(writer.made)))
    }

    fn disk_has_room(&self, bytes: u64) -> bool {
        rustix::fs::statvfs(&self.folder).is_ok_and(|disk| {
            let total_bytes = disk.f_blocks * disk.f_frsize;
            let for_tasks = if self.is_wanted_by_tasks.load(Ordering::Relaxed) { total_bytes / 2 } else { 0 };
            disk.f_bavail * disk.f_frsize >= bytes + for_tasks + (total_bytes / 10).min(self.reserve_bytes_max)
        })
    }
}

impl Run {
    pub fn id(&self, map: u32) -> RunId {
        RunId { map, bytes: self.bytes(), fingerprint: self.fingerprint }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.index.run_bytes()
    }

    pub(crate) fn is_in_memory(&self) -> bool {
        matches!(self.place, RunContent::Memory { .. })
    }

    /// It blocks, unless the run is in memory.
    pub(crate) fn read(&self, Range { start, end }: Range<u64>) -> io::Result<Bytes> {
        if start > end || end > self.bytes() {
            return Err(io::Error::other(format!("a run of {} bytes has no bytes {start} to {end}", self.bytes())));
        }
        let (start, end) = (start as usize, end as usize);
        match &self.place {
            RunContent::Memory { content, .. } => Ok(content.slice(start..end)),
            RunContent::File(RunFile { path, page_sums }) => {
                let from = start / PAGE_BYTES * PAGE_BYTES;
                let mut pages = vec![0; end.next_multiple_of(PAGE_BYTES).min(self.bytes() as usize) - from];
                File::open(path)?.read_exact_at(&mut pages, from as u64)?;
                let mut sums = pages.chunks(PAGE_BYTES).zip(&page_sums[from / PAGE_BYTES..]);
                if sums.any(|(page, &sum)| crc32fast::hash(page) != sum) {
                    return Err(io::Error::other(format!("{} fails its checksum", path.display())));
                }
                let wanted = Bytes::from(pages).slice(start - from..end - from);
                // A small piece is copied, or a reduce would hold a page of memory for each of thousands.
                Ok(if wanted.len() < UNCOPIED_BYTES_MIN { Bytes::copy_from_slice(&wanted) } else { wanted })
            }
        }
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}

struct FileWriter {
    file: File,
    made: RunFile,
    bytes: u64,
    fingerprint: Xxh3Default,
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_all(bytes)?;
        self.fingerprint.update(bytes);
        let mut rest = bytes;
        while !rest.is_empty() {
            let (sums, filled) = (&mut self.made.page_sums, self.bytes as usize % PAGE_BYTES);
            let (piece, later) = rest.split_at(rest.len().min(PAGE_BYTES - filled));
            let mut sum = crc32fast::Hasher::new_with_initial(sums.pop_if(|_| filled > 0).unwrap_or(0));
            sum.update(piece);
            sums.push(sum.finalize());
            (self.bytes, rest) = (self.bytes + piece.len() as u64, later);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pactfs_records::{Partitioning, SortBudget};

    use super::*;

    const RUN_BYTES: u64 = 7 * 30_000;

    /// It may fill the disk, so that it does not matter how full this machine's is.
    fn storage(folder: &tempfile::TempDir, memory_bytes: usize) -> RunStorage {
        RunStorage { reserve_bytes_max: 0, ..RunStorage::clear(folder.path().into(), memory_bytes, 1 << 20).unwrap() }
    }

    fn sort_into_run(storage: &RunStorage) -> Run {
        let budget = SortBudget { memory_bytes: 1 << 20, scratch: storage.folder.clone() };
        let mut sorter = Sorter::new(Partitioning::WHOLE, budget);
        (0..RUN_BYTES / 7).for_each(|line| sorter.push(format!("{line:06}\n").as_bytes()).unwrap());
        storage.sort_into_run(sorter).unwrap().ok().expect("there is room")
    }

    #[test]
    fn a_run_that_does_not_fit_in_memory_reads_the_same_from_its_file() {
        let folder = tempfile::tempdir().unwrap();
        let storage = storage(&folder, RUN_BYTES as usize + 1);
        let (first, second) = (sort_into_run(&storage), sort_into_run(&storage));
        assert!(first.is_in_memory() && !second.is_in_memory());
        assert_eq!(first.fingerprint, second.fingerprint);
        for range in [0..RUN_BYTES, 0..0, 8191..8193, 65_000..140_000, RUN_BYTES - 1..RUN_BYTES] {
            assert_eq!(first.read(range.clone()).unwrap(), second.read(range).unwrap());
        }
        assert!(first.read(0..RUN_BYTES + 1).unwrap_err().to_string().contains("has no bytes"));

        drop((first, second));
        assert!(sort_into_run(&storage).is_in_memory());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn no_more_runs_are_shelved_than_there_is_memory_for_the_indexes_of() {
        let lines = String::from_iter((0..3000).map(|line| format!("{line:0130}\n").chars().rev().collect::<String>()));
        for partitioning in [Partitioning::Hash { parts: 10_000 }, Partitioning::Range { parts: 10_000 }] {
            for memory_bytes in [0, 1 << 30] {
                let folder = tempfile::tempdir().unwrap();
                let storage = storage(&folder, memory_bytes);
                let sort_into_run = || {
                    let budget = SortBudget { memory_bytes: 1 << 20, scratch: storage.folder.clone() };
                    let mut sorter = Sorter::new(partitioning, budget);
                    sorter.push(lines.as_bytes()).unwrap();
                    let bytes_max = sorter.index_bytes_max();
                    storage
                        .sort_into_run(sorter)
                        .unwrap()
                        .ok()
                        .inspect(|run| assert!(run.index.memory_bytes() <= bytes_max))
                };
                let mut runs = Vec::from_iter(std::iter::from_fn(sort_into_run).take(50));
                let bytes: usize = runs.iter().map(|run| run.index.memory_bytes()).sum();
                assert!((600 << 10..1 << 20).contains(&bytes), "{bytes}");
                runs.pop();
                assert!(sort_into_run().is_some());
            }
        }
    }

    #[test]
    fn a_damaged_page_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let run = sort_into_run(&storage(&folder, 0));
        File::options().write(true).open(folder.path().join("0")).unwrap().write_all_at(b"!", 9000).unwrap();
        assert!(run.read(0..8192).is_ok());
        assert!(run.read(8999..9001).unwrap_err().to_string().contains("fails its checksum"));
    }
}
