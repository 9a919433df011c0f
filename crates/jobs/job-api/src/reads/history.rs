//! Gathering the records of a job's tasks in bounded memory, and putting them in order.
//!
//! The submitter can forge any record. That may mislead their own job, but must not fill the scheduler's memory.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pactfs_client::{EarlierRound, Files, TrackedSnapshot};
use pactfs_types::op::Kind;
use pactfs_types::used_rows::{NameRow, ReadRow, UsedRows};
use pactfs_types::{Format, FsPath, Position, Result, wire};
use serde::de::DeserializeOwned;

use super::TaskRows;
use super::digests::Ask;
use super::released::{Converter, Reads};
use super::rows::{Commit, JobRows, Task};
use crate::job::JobId;

/// The most memory for a job's rows, each counted once however many tasks have read it. Beyond it, the job has read too many.
const BYTES_MAX: usize = 128 << 20;
/// The largest file of one task's rows. A forged one could take many times its size in memory.
const FILED_BYTES_MAX: u64 = 48 << 20;
const FILED_VALUES_MAX: usize = 12 << 20;
/// This much of so many files is fetched at once, which is all of most.
const FILED_START_BYTES: u64 = 512 << 10;
const FILED_AT_ONCE: usize = 64;
/// About what a byte of release 0.1.0's records takes in memory.
const RELEASED_BYTE_BYTES: usize = 4;

#[derive(Default)]
pub struct History {
    tasks: Vec<Task>,
    pinned: BTreeSet<(Position, Source, ReadRow)>,
    shared: HashSet<Arc<ReadRow>>,
    filed: BTreeMap<[u8; 32], Vec<Commit>>,
    released: Vec<(Option<Commit>, Reads)>,
    bytes: usize,
    lacks_tasks: bool,
}

/// Where a row at a snapshot comes from. Those of one snapshot are folded in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Swap,
    Accepted,
    Data,
    ReleasedData,
}

impl History {
    /// Adds one task's record, in either form. A map that has left its run on its worker has no `commit`.
    pub fn add(&mut self, (rows, released): (TaskRows, Reads), commit: Option<Commit>) {
        match (rows, commit) {
            _ if self.bytes > BYTES_MAX => self.lacks_tasks = true,
            (TaskRows::None, commit) if !released.is_empty() => {
                self.bytes += RELEASED_BYTE_BYTES * wire::encode(&released).len();
                self.released.push((commit, released));
            }
            (TaskRows::None, _) => {}
            (TaskRows::Listed { used, pinned }, commit) => self.add_listed(*used, pinned, Source::Data, commit),
            (TaskRows::Filed(hash), Some(commit)) => self.filed.entry(hash).or_default().push(commit),
            (TaskRows::Filed(_) | TaskRows::TooMany, _) => self.lacks_tasks = true,
        }
    }

    /// Adds what [`accepted_rows`] gave each time that the job was resumed, and its [swaps](JobRows::swaps) as `Passed` rows.
    pub fn accept(&mut self, rows: impl IntoIterator<Item = (Position, ReadRow)>) {
        let source = |row: &ReadRow| if matches!(row, ReadRow::Passed(_)) { Source::Swap } else { Source::Accepted };
        self.pinned.extend(rows.into_iter().map(|(position, row)| (position, source(&row), row)));
    }

    fn add_listed(
        &mut self,
        mut used: UsedRows,
        pinned: Vec<(Position, ReadRow)>,
        source: Source,
        commit: Option<Commit>,
    ) {
        for (position, row) in pinned {
            let bytes = row.bytes();
            self.bytes += if self.pinned.insert((position, source, row)) { bytes } else { 0 };
        }
        let Some(commit) = commit else { return };
        used.read.retain(|row| !row.is_obsolete());
        let share = |row: ReadRow| {
            self.bytes += size_of::<Arc<ReadRow>>();
            self.shared.get(&row).cloned().unwrap_or_else(|| {
                self.bytes += row.bytes();
                let row = Arc::new(row);
                self.shared.insert(row.clone());
                row
            })
        };
        let read = std::mem::take(&mut used.read).into_iter().map(share).collect();
        self.bytes += used.names_written.iter().chain(&used.parents_made).map(NameRow::bytes).sum::<usize>();
        self.bytes += size_of_val(&used.notes_written[..]) + size_of_val(&used.inodes_written[..]);
        self.tasks.push(Task { commit, read, written: used });
    }

    /// `files` and `now` have the submitter's rights. What tasks wrote is also noted in the last of the `rounds` that began before it.
    pub async fn fold(
        mut self,
        job: JobId,
        files: &Files,
        now: &impl Ask,
        rounds: Vec<EarlierRound>,
    ) -> Result<JobRows> {
        let mut rows = JobRows::new(rounds);
        self.add_filed(job, files).await?;
        let mut converter = Converter::default();
        for (commit, mut reads) in std::mem::take(&mut self.released) {
            if let Some((hash, commit)) = reads.filed.zip(commit.as_ref()) {
                reads = self.load(job, files, commit, hash, None).await?.unwrap_or(reads);
            }
            self.lacks_tasks |= reads.is_partial || reads.filed.is_some() || self.bytes > BYTES_MAX;
            let task = if self.lacks_tasks { None } else { converter.convert(&reads, files).await? };
            self.lacks_tasks = task.is_none();
            if let Some(task) = task {
                self.bytes += task.carried.iter().map(|look| wire::encode(look).len()).sum::<usize>();
                rows.lacks_reads |= task.is_partial;
                rows.carried.extend(task.carried);
                let pinned = task.pinned.into_iter().map(|row| (reads.pinned_at, row)).collect();
                self.add_listed(task.used, pinned, Source::ReleasedData, commit);
            }
        }
        rows.lacks_tasks = self.lacks_tasks;
        rows.transactions = self.tasks.iter().map(|task| task.commit.txn).collect();
        let found = self.shared.iter().filter_map(|row| match &**row {
            ReadRow::Name(row) | ReadRow::Passed(row) if row.occupant.kind() == Some(Kind::Dir) => row.occupant.inode(),
            _ => None,
        });
        rows.found_folders = found.filter(|folder| rows.transactions.contains(&folder.txn)).collect();
        self.tasks.sort_by_key(|task| task.commit.position);
        let mut batches = self.tasks.chunk_by(|one, other| one.commit.position == other.commit.position).peekable();
        let (mut pinned, mut swaps) = (self.pinned.iter().peekable(), Vec::new());
        while let Some((position, source, row)) = pinned.next() {
            // A snapshot shows all of its batch.
            while let Some(batch) = batches.next_if(|batch| batch[0].commit.position <= *position) {
                rows.commit(batch, now).await?;
            }
            match source {
                Source::Swap => {
                    swaps.extend(if let ReadRow::Passed(row) = row { Some(row) } else { None });
                    if pinned.peek().is_none_or(|next| (next.0, next.1) != (*position, Source::Swap)) {
                        rows.swap(&std::mem::take(&mut swaps));
                    }
                }
                Source::Accepted => rows.accept(row),
                Source::Data => rows.see(row, *position),
                Source::ReleasedData => rows.see_unfiltered(row, *position),
            }
            tokio::task::consume_budget().await;
        }
        for batch in batches {
            rows.commit(batch, now).await?;
        }
        Ok(rows)
    }

    /// Tasks that have read the same have files of the same hash, of which one is enough.
    async fn add_filed(&mut self, job: JobId, files: &Files) -> Result<()> {
        let read_start = async |(hash, commits): (_, Vec<Commit>)| {
            (files.read_range(&job.filed_reads(commits[0].txn), 0, FILED_START_BYTES).await, hash, commits)
        };
        let mut starts = stream::iter(std::mem::take(&mut self.filed)).map(read_start).buffered(FILED_AT_ONCE).boxed();
        while let Some((start, hash, commits)) = starts.next().await {
            let whole = start.ok().filter(|start| (start.len() as u64) < FILED_START_BYTES);
            let Some(TaskRows::Listed { used, mut pinned }) = self.load(job, files, &commits[0], hash, whole).await?
            else {
                self.lacks_tasks = true;
                continue;
            };
            for commit in commits {
                match self.bytes > BYTES_MAX {
                    true => self.lacks_tasks = true,
                    false => self.add_listed((*used).clone(), std::mem::take(&mut pinned), Source::Data, Some(commit)),
                }
                tokio::task::consume_budget().await;
            }
        }
        Ok(())
    }

    /// `whole` is the file's content, if that is at hand.
    async fn load<T: DeserializeOwned>(
        &self,
        job: JobId,
        files: &Files,
        commit: &Commit,
        hash: [u8; 32],
        whole: Option<Bytes>,
    ) -> Result<Option<T>> {
        if self.bytes > BYTES_MAX {
            return Ok(None);
        }
        let content = match whole {
            Some(content) => Ok(content),
            None => files.read_range(&job.filed_reads(commit.txn), 0, FILED_BYTES_MAX).await,
        };
        let content = match content {
            Err(error) if error.kind.ends_transaction() => return Err(error),
            content => content.ok().filter(|content| blake3::hash(content) == hash),
        };
        let decode = |content: &[u8]| Format(2).apply(|| wire::decode_within(content, FILED_VALUES_MAX)).ok();
        Ok(content.and_then(|content| decode(&content)).map(|(rows, _)| rows))
    }
}

/// The rows that `path` has at a resumed job's `pin`: its name, and its listing if it is a folder.
pub async fn accepted_rows(files: &Files, pin: (&str, Position), path: &FsPath) -> Result<Vec<(Position, ReadRow)>> {
    let snapshot = TrackedSnapshot::new(files, pin.0, pin.1, [].into());
    _ = snapshot.find(&path.parent().unwrap_or_else(FsPath::root)).await?;
    let on_the_way = snapshot.rows_read().await?.unwrap_or_default();
    if snapshot.find(path).await?.is_ok_and(|shown| shown.stat.kind == Kind::Dir) {
        _ = snapshot.list(path, None).await?;
    }
    Ok(snapshot.rows_read().await?.into_iter().flatten().filter(|row| !on_the_way.contains(row)).collect())
}

#[cfg(test)]
mod tests {
    use pactfs_types::used_rows::Occupant;
    use pactfs_types::{InodeId, TxnId};

    use super::*;

    fn add_task(history: &mut History, names: impl Iterator<Item = String>) {
        let row = |name| ReadRow::Name(NameRow { folder: InodeId::ROOT, name, occupant: Occupant::Nothing });
        let used = Box::new(UsedRows { read: names.map(row).collect(), ..UsedRows::default() });
        let commit = Commit { txn: TxnId::default(), position: Position(1), kept: FsPath::root() };
        history.add((TaskRows::Listed { used, pinned: Vec::new() }, Reads::default()), Some(commit));
    }

    #[test]
    fn names_that_are_encoded_in_a_few_bytes_still_fill_what_may_be_kept() {
        let mut history = History::default();
        (0..25).for_each(|task| add_task(&mut history, (0..100_000).map(|name| format!("{task}-{name}"))));
        assert!(history.lacks_tasks && history.tasks.len() < 25);
    }

    #[test]
    fn rows_that_all_tasks_read_are_kept_once() {
        let mut history = History::default();
        (0..25).for_each(|_| add_task(&mut history, (0..100_000).map(|name| name.to_string())));
        assert!(!history.lacks_tasks && history.shared.len() == 100_000);
    }
}
