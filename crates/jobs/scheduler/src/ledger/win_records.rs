//! Recovery's scan of a job's "won" records, a page at a time and in bounded memory.
//!
//! The records and their folder belong to the submitter, who can forge, link or replace them. That may spoil their own job,
//! but must neither fill the scheduler's memory nor lead it to what they cannot read themselves.

use std::collections::HashSet;
use std::sync::Arc;

use pactfs_client::Files;
use pactfs_job_api::Stage;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::reads::{Reads, Sighting};
use pactfs_job_api::win::Win;
use pactfs_types::op::{Answer, Detail, Entry, Kind, Listing, Op, PAGE_MAX};
use pactfs_types::{Error, FsPath, Position, Result, wire};

use super::stat;

/// Of the paths that a job's tasks have looked at, each counted once, or written. Beyond it, the job has read too many.
const PATHS_BYTES_MAX: usize = 64 << 20;
/// What a path takes in memory beside its text.
const PATH_OVERHEAD_BYTES: usize = 96;

/// Of one task's reads that are in a file. A forged one could take many times its size in memory.
const FILED_BYTES_MAX: u64 = 32 << 20;
const FILED_VALUES_MAX: usize = 6 << 20;
/// Samples of keys beyond this are left out, which can only make a sort's parts less even.
const SAMPLES_BYTES_MAX: usize = 64 << 20;

/// What a page should take, if its records are like those before it. The allocator keeps many times that.
const PAGE_BYTES: usize = 512 << 10;
const FIRST_PAGE_RECORDS: u32 = 16;

/// The wins of a job that has this many maps. Those that have seen the same thing share one record of it.
///
/// A record that cannot be read is an error, since its attempt has committed.
pub(crate) async fn read_wins(files: &Files, job: &Job, maps: u32) -> Result<Vec<(TaskId, Win)>> {
    let (mut wins, mut kept, mut after) = (Vec::new(), RetainedParts::default(), None);
    let mut limit = FIRST_PAGE_RECORDS;
    loop {
        let Listing { entries, more } = read_page(files, &job.wins(), after, limit).await?;
        let largest = entries.iter().filter_map(|entry| Some(entry.note.as_ref()?.len())).max().unwrap_or(0);
        limit = (PAGE_BYTES / largest.max(1)).clamp(1, PAGE_MAX as usize) as u32;
        for entry in &entries {
            if let Some(task) = task_of(entry, job, maps) {
                let mut win = Win::from_note(entry.note.as_deref().unwrap_or_default())?;
                win.reads.commit = entry.stat.as_ref().map(|stat| (stat.inode.txn, stat.changed));
                wins.push((task, if win.is_revoked(job.generation) { win.abridged() } else { kept.trim(win) }));
            }
        }
        after = entries.last().filter(|_| more).map(|last| last.name.clone());
        if after.is_none() {
            return Ok(wins);
        }
    }
}

/// Brings in the reads that are [filed](Reads::filed). `files` must have the submitter's rights.
pub(crate) async fn with_filed_reads(files: &Files, job: &Job, wins: Vec<Win>) -> Result<Vec<Reads>> {
    let (mut all, mut kept) = (Vec::new(), RetainedParts::default());
    for mut win in wins {
        if let Some((hash, (txn, _))) = win.reads.filed.zip(win.reads.commit).filter(|_| !kept.is_full()) {
            let content = match files.read_range(&job.id.filed_reads(txn), 0, FILED_BYTES_MAX).await {
                Err(error) if error.kind.ends_transaction() => return Err(error),
                content => content.ok().filter(|content| blake3::hash(content) == hash),
            };
            let filed = content
                .and_then(|content| wire::decode_within(&content, FILED_VALUES_MAX).ok())
                .map(|(reads, _)| reads);
            win.reads = Reads { commit: win.reads.commit, ..filed.unwrap_or_else(Reads::partial) };
        }
        win.reads.is_partial |= win.reads.filed.is_some();
        all.push(kept.trim(win).reads);
    }
    Ok(all)
}

async fn read_page(files: &Files, folder: &FsPath, after: Option<String>, limit: u32) -> Result<Listing> {
    let list = Op::List { path: folder.clone(), after, limit, detail: Detail::StatsAndNotes };
    let mut answers = files.run_steps(vec![vec![stat(folder.clone())], vec![list]]).await?.into_iter();
    let mut next = || answers.next().transpose().map(|step| step?.pop());
    if !matches!(next()?, Some(Answer::Stat(found)) if found.kind == Kind::Dir) {
        return Err(Error::not_a_directory(format!("{folder} is not a folder")));
    }
    let Some(Answer::Listing(page)) = next()? else { return Err(Error::unavailable("an answer is missing")) };
    Ok(page)
}

/// Each task has one name, so there are no more wins than tasks.
fn task_of(entry: &Entry, job: &Job, maps: u32) -> Option<TaskId> {
    let task = TaskId::of_win(&entry.name)?;
    let tasks = match task.stage {
        Stage::Setup => job.spec.setup.is_some().into(),
        Stage::Map => maps,
        Stage::Reduce => job.spec.reduce.as_ref().map_or(0, |reduce| reduce.tasks),
    };
    (task.index < tasks && job.win(task).name() == Some(&entry.name)).then_some(task)
}

/// How much of the large parts of records is in memory so far.
#[derive(Default)]
struct RetainedParts {
    known: HashSet<Arc<Sighting>>,
    /// Those that were made at a pin, where it does not matter by how many tasks.
    pinned: HashSet<(Position, Arc<Sighting>)>,
    bytes: usize,
    sample_bytes: usize,
}

impl RetainedParts {
    fn trim(&mut self, mut win: Win) -> Win {
        if self.is_full() {
            win.reads = Reads::partial();
        }
        let Reads { seen, pinned, pinned_at, left, .. } = &mut win.reads;
        seen.iter_mut().chain(&mut *pinned).for_each(|sighting| self.share(sighting));
        pinned.retain(|sighting| self.pinned.insert((*pinned_at, sighting.clone())));
        pinned.shrink_to_fit();
        seen.shrink_to_fit();
        self.bytes += size_of_val(&seen[..]) + 3 * size_of_val(&pinned[..]);
        self.bytes += left.iter().map(|left| wire::encode(&left).len() + PATH_OVERHEAD_BYTES).sum::<usize>();
        self.sample_bytes += win.run.as_ref().map_or(0, |run| run.sample.bytes());
        if self.sample_bytes > SAMPLES_BYTES_MAX { win.without_sample() } else { win }
    }

    fn is_full(&self) -> bool {
        self.bytes > PATHS_BYTES_MAX
    }

    fn share(&mut self, sighting: &mut Arc<Sighting>) {
        match self.known.get(sighting) {
            Some(known) => *sighting = known.clone(),
            None => {
                self.bytes += wire::encode(sighting).len() + PATH_OVERHEAD_BYTES;
                self.known.insert(sighting.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pactfs_client::Aspect;

    use super::*;

    #[test]
    fn names_that_are_encoded_in_a_few_bytes_still_fill_what_may_be_kept() {
        let mut kept = RetainedParts::default();
        for task in 0..25 {
            let sighting = |name| Sighting::Question(format!("/{task}/{name}").parse().unwrap(), Aspect::Name);
            let seen = (0..100_000).map(sighting).map(Arc::new).collect();
            kept.trim(Win { reads: Reads { seen, ..Reads::default() }, ..Win::default() });
        }
        assert!(kept.is_full());
    }
}
