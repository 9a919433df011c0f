//! Recovery's scan of a job's "won" records, a page at a time and in bounded memory.
//!
//! The records and their folder belong to the submitter, who can forge, link or replace them. That may spoil their own job,
//! but must neither fill the scheduler's memory nor lead it to what they cannot read themselves.

use pactfs_client::Files;
use pactfs_job_api::Stage;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::reads::{Commit, History};
use pactfs_job_api::win::Win;
use pactfs_types::op::{Answer, Detail, Entry, Kind, Listing, Op, PAGE_MAX};
use pactfs_types::{Error, FsPath, Result, TxnId};
use rustc_hash::FxHashSet;

use super::stat;
use crate::planning::budget::TASKS_MAX;

/// Samples of keys beyond this are left out, which can only make a sort's parts less even.
const SAMPLES_BYTES_MAX: usize = 64 << 20;

/// What a page should take, if its records are like those before it. The allocator keeps many times that.
const PAGE_BYTES: usize = 512 << 10;
const FIRST_PAGE_RECORDS: u32 = 16;
const MACHINE_PATHS_MAX: usize = 1 << 20;

/// The wins of a job that has this many maps. The rows that they have used go to `history`, or are dropped.
///
/// A record that cannot be read is an error, since its attempt has committed.
pub(crate) async fn read_wins(
    files: &Files,
    job: &Job,
    maps: u32,
    mut history: Option<&mut History>,
) -> Result<Vec<(TaskId, Win)>> {
    let (mut wins, mut sample_bytes, mut after) = (Vec::new(), 0, None);
    let mut limit = FIRST_PAGE_RECORDS;
    loop {
        let Listing { entries, more } = read_page(files, &job.wins(), after, limit, Detail::StatsAndNotes).await?;
        limit = limit_after(&entries);
        for entry in &entries {
            if let Some(task) = task_of(entry, job, maps) {
                let mut win = Win::from_note(entry.note.as_deref().unwrap_or_default())?;
                let kept = job.removed_by(task)?;
                let commit = entry.stat.as_ref().map(|it| Commit { txn: it.inode.txn, position: it.changed, kept });
                match history.as_deref_mut().filter(|_| !win.is_revoked(job.generation)) {
                    Some(history) => history.add(win.take_rows(), commit),
                    None => drop(win.take_rows()),
                }
                win.machine_paths = None;
                sample_bytes += win.run.as_ref().map_or(0, |run| run.sample.bytes());
                wins.push((task, if sample_bytes > SAMPLES_BYTES_MAX { win.without_sample() } else { win }));
            }
        }
        after = entries.last().filter(|_| more).map(|last| last.name.clone());
        if after.is_none() {
            return Ok(wins);
        }
    }
}

/// Fails unless the setup and each task of the last stage has a record. The board's word is not enough, since it outlasts a
/// rollback of the namenodes. Sealing checks the maps that feed reduces.
pub(crate) async fn require_records(files: &Files, job: &Job, maps: u32) -> Result<()> {
    let (last, tasks) = job.spec.reduce.as_ref().map_or((Stage::Map, maps), |reduce| (Stage::Reduce, reduce.tasks));
    // Names begin with their stage's, and `setup` sorts last. So this passes over the records of maps that feed reduces.
    let (mut missing, mut after) = (tasks as usize + usize::from(job.spec.setup.is_some()), Some(last.to_string()));
    loop {
        let Listing { entries, more } = read_page(files, &job.wins(), after, PAGE_MAX, Detail::Names).await?;
        let recorded = entries.iter().filter_map(|entry| task_of(entry, job, maps));
        missing = missing.saturating_sub(recorded.filter(|task| [Stage::Setup, last].contains(&task.stage)).count());
        after = entries.last().filter(|_| more).map(|last| last.name.clone());
        if after.is_none() {
            return require_none_missing(missing);
        }
    }
}

/// The transaction that made each record. The submitter may have linked others' files there, which are left out.
pub(super) async fn read_transactions(files: &Files, job: &Job, maps: u32) -> Result<Vec<(TxnId, TaskId)>> {
    let (mut found, mut after) = (Vec::new(), None);
    loop {
        let Listing { entries, more } = read_page(files, &job.wins(), after, PAGE_MAX, Detail::Stats).await?;
        let maker = |entry: &Entry| Some(entry.stat.as_ref().filter(|it| it.owner == job.user.name)?.inode.txn);
        found.extend(entries.iter().filter_map(|entry| maker(entry).zip(task_of(entry, job, maps))));
        after = entries.last().filter(|_| more).map(|last| last.name.clone());
        if after.is_none() {
            return Ok(found);
        }
    }
}

/// One page of the submitter's records in `folder`, without those of the `known` tasks, and where to go on from.
pub(super) async fn read_unknown_wins(
    files: &Files,
    job: &Job,
    folder: &FsPath,
    known: &FxHashSet<TaskId>,
    after: Option<String>,
) -> Result<(Vec<(TaskId, Win)>, Option<String>)> {
    let Listing { entries, more } = read_page(files, folder, after, PAGE_MAX, Detail::Stats).await?;
    let is_own =
        |entry: &&Entry| entry.stat.as_ref().is_some_and(|it| it.kind == Kind::File && it.owner == job.user.name);
    let unknown = |entry| {
        Some((task_of(entry, job, TASKS_MAX).filter(|it| !known.contains(it))?, folder.join(&entry.name).ok()?))
    };
    let mut wins = Vec::new();
    for records in Vec::from_iter(entries.iter().filter(is_own).filter_map(unknown)).chunks(FIRST_PAGE_RECORDS as usize)
    {
        let steps = records.iter().map(|(_, path)| vec![Op::ReadNote { path: path.clone() }]);
        for ((task, _), answers) in records.iter().zip(files.run_steps(steps.collect()).await?) {
            if let Ok([Answer::Note(note)]) = answers.as_deref() {
                wins.extend(Win::from_note(note).ok().map(|win| (*task, win.abridged())));
            }
        }
    }
    Ok((wins, entries.last().filter(|_| more).map(|last| last.name.clone())))
}

/// The digest of each of its tasks' [`Win::machine_paths`], unless some task's are unknown.
pub(super) async fn read_machine_paths(files: &Files, job: &Job) -> Result<Option<FxHashSet<u64>>> {
    let (mut paths, mut after, mut limit) = (FxHashSet::default(), None, FIRST_PAGE_RECORDS);
    loop {
        let Listing { entries, more } = read_page(files, &job.wins(), after, limit, Detail::StatsAndNotes).await?;
        limit = limit_after(&entries);
        for entry in entries.iter().filter(|entry| task_of(entry, job, TASKS_MAX).is_some()) {
            let Some(own) = Win::from_note(entry.note.as_deref().unwrap_or_default())?.machine_paths else {
                return Ok(None);
            };
            paths.extend(own.iter().map(|entry| Win::digest_of_entry(entry)).take(MACHINE_PATHS_MAX - paths.len()));
        }
        after = entries.last().filter(|_| more).map(|last| last.name.clone());
        if after.is_none() {
            return Ok(Some(paths));
        }
    }
}

pub(crate) fn require_none_missing(records: usize) -> Result<()> {
    match records {
        0 => Ok(()),
        _ => Err(Error::corrupt(format!(
            "the commits of {records} of its finished tasks are gone, as after a rollback of the namenodes; run it again"
        ))),
    }
}

/// How many records to ask for after a page like this one.
fn limit_after(entries: &[Entry]) -> u32 {
    let largest = entries.iter().filter_map(|entry| Some(entry.note.as_ref()?.len())).max().unwrap_or(0);
    (PAGE_BYTES / largest.max(1)).clamp(1, PAGE_MAX as usize) as u32
}

async fn read_page(
    files: &Files,
    folder: &FsPath,
    after: Option<String>,
    limit: u32,
    detail: Detail,
) -> Result<Listing> {
    let list = Op::List { path: folder.clone(), after, limit, detail };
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
