//! A job's log. Its *timeline* has a line for each attempt, and is saved in pages.
//!
//! A page is an ordinary file. Its bytes are the attempts' stderr, one after the other, and its note has the rest of their
//! lines, which a new scheduler needs. So users' text takes little room on the namenodes, and no decision waits for a datanode.
//! A page with hardly any stderr is only a note, on an empty folder. So is every page from before format 3, stderr and all.
//!
//! Logs never use the namenodes' reserve, and never keep a job from ending. What cannot be saved waits in memory, until
//! there is too much of it or its job ends.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use futures::future::try_join_all;
use pactfs_client::Transaction;
use pactfs_job_api::cancellation::places_of_wins;
use pactfs_job_api::job::{self, AttemptId, Job, JobId, JobName, TaskId};
use pactfs_job_api::record::encode;
use pactfs_job_api::{AttemptOutcome, AttemptReport};
use pactfs_net::formats;
use pactfs_types::op::{Detail, Entry, IfExists, Kind, NOTE_BYTES_MAX, Op, WriteAt};
use pactfs_types::{Error, ErrorKind, Format, Result};
use rustc_hash::FxHashSet;

use super::publication::unless_refused;
use super::win_records::read_unknown_wins;
use super::{Ledger, absent_as_none, note_of, persist, stat};
use crate::progress::doubt::{is_in_doubt, line_of};

/// Since format 3. A page may be a file, whose note is its lines and then the length of each one's stderr.
const WITH_FILES: Format = Format(3);
/// So much text stays in the note. A block for it would take as much room in rows, and pages of three disks besides.
const NOTED_STDERR_BYTES_MAX: usize = 256;
const PAGES_AT_ONCE: u32 = 16;
/// How many lines are saved in one commit. With the longest stderr in their notes, they fill half of it.
const LINES_AT_ONCE: usize = 400;
/// The most bytes of one job's lines that wait in memory while they cannot be saved.
const KEPT_BYTES_MAX: usize = 1 << 20;
const DATANODE_WAIT_MAX: Duration = Duration::from_secs(10);
const NAMENODE_WAIT_MAX: Duration = Duration::from_secs(1);
/// The most bytes of stderr and reasons that are kept of a timeline that is read back. They only serve a failed job's
/// message.
const RECALLED_TEXT_BYTES_MAX: usize = 4 << 20;
const RECALLED_REASON_CHARS_MIN: usize = 60;
const NOT_STORED: &str = "(pactfs: the datanodes could not store this attempt's stderr)\n";
const NOT_READ: &str = "(pactfs: this attempt's stderr cannot be read from the datanodes now)\n";

type Line = (AttemptId, AttemptReport);
pub(crate) type Timeline = Vec<Line>;

/// Whose timeline pages are for.
struct Destination {
    name: JobName,
    /// It fails if the name has passed to another job.
    guard: Op,
}

impl Destination {
    fn of(job: &Job) -> Self {
        Self { name: job.name(), guard: stat(job.id.folder()) }
    }
}

/// Writing.
impl Ledger {
    /// Adds to a running job's timeline. If it fails, keep the lines and try again.
    pub async fn save(&self, job: &Job, unsaved: &[Line]) -> Result<()> {
        if count_within(KEPT_BYTES_MAX, unsaved) < unsaved.len() {
            self.save_or_drop(job, unsaved).await;
            return Ok(());
        }
        for lines in unsaved.chunks(LINES_AT_ONCE) {
            self.write_unless_slow(&Destination::of(job), lines).await??;
        }
        Ok(())
    }

    /// For lines that cannot be kept any longer. It waits out an outage of the namenodes, and nothing else.
    pub async fn save_or_drop(&self, job: &Job, unsaved: &[Line]) {
        self.write_or_drop(&Destination::of(job), unsaved).await;
    }

    /// Adds lines to the timelines of jobs that have been retired, and still have their names.
    pub async fn save_late(&self, late: &BTreeMap<JobId, Timeline>) -> Result<()> {
        let mut after = None;
        loop {
            let (names, next_after) = self.names(after).await?;
            for (name, id) in names.iter().filter(|it| late.contains_key(&it.id)).map(|it| (it.name(), it.id)) {
                // A job that takes the name gets a new folder for its timeline.
                let folder = absent_as_none(self.client.lstat(&name.timeline()).await)?;
                let saved = self.whole_timeline(&name).await?;
                if let Some(folder) = folder
                    && self.named(&name).await?.is_some_and(|named| named.id == id)
                {
                    let to = Destination { guard: Op::Expect { path: name.timeline(), inode: folder.inode }, name };
                    self.write_or_drop(&to, &news_among(&late[&id], &saved)).await;
                }
            }
            after = next_after;
            if after.is_none() {
                return Ok(());
            }
        }
    }

    async fn write_or_drop(&self, to: &Destination, unsaved: &[Line]) {
        let mut has_failed = false;
        for lines in unsaved.chunks(LINES_AT_ONCE) {
            if !has_failed {
                let Err(error) = persist(&self.host, || self.write_unless_slow(to, lines)).await.flatten() else {
                    continue;
                };
                tracing::warn!(job = to.name.name, %error, "dropping some of a job's logs");
                has_failed = true;
            }
            let mut lines = lines.to_vec();
            let wordy = lines.iter_mut().filter(|(_, report)| !report.stderr.is_empty());
            wordy.for_each(|(_, report)| report.stderr = NOT_STORED.to_owned());
            // This fails too if the namenodes are full, or the job or the term has ended.
            if persist(&self.host, || self.write_pages(to, &lines, false)).await.is_err() {
                return;
            }
        }
    }

    /// Adds the attempts that have committed unheard, which is any but those of the `known` tasks. `txn` is to retire the job,
    /// and loses a conflict if one more commits first.
    pub(super) async fn save_unheard_winners(
        &self,
        txn: &Transaction,
        job: &Job,
        known: &FxHashSet<TaskId>,
    ) -> Result<()> {
        txn.run_steps(vec![vec![Op::List { path: job.wins(), after: None, limit: 1, detail: Detail::Names }]]).await?;
        for folder in places_of_wins(job)? {
            let mut after = None;
            while let Some((wins, next)) =
                unless_refused(read_unknown_wins(&self.client, job, &folder, known, after).await)?
            {
                self.save_or_drop(job, &Vec::from_iter(wins.iter().filter_map(|(task, win)| line_of(*task, win))))
                    .await;
                let Some(next) = next else { break };
                after = Some(next);
            }
        }
        Ok(())
    }

    /// The inner error means that the datanodes took too long.
    async fn write_unless_slow(&self, to: &Destination, lines: &[Line]) -> Result<Result<()>> {
        let stderr_bytes: usize = lines.iter().map(|(_, report)| report.stderr.len()).sum();
        let as_files = formats::in_force() >= WITH_FILES && stderr_bytes > NOTED_STDERR_BYTES_MAX;
        let error = match self.host.timeout(DATANODE_WAIT_MAX, self.write_pages(to, lines, as_files)).await {
            Ok(Ok(())) => return Ok(Ok(())),
            Ok(Err(error)) => error,
            Err(_) => Error::unavailable("a job's logs were not stored in time"),
        };
        tracing::warn!(job = to.name.name, %error, "cannot save a job's logs");
        let lease = job::lease(self.term);
        match as_files && matches!(self.host.timeout(NAMENODE_WAIT_MAX, self.client.exists(&lease)).await, Ok(Ok(_))) {
            true if error.kind == ErrorKind::Unavailable => Ok(Err(error)),
            _ => Err(error),
        }
    }

    /// A page is named by what it holds, so saving it twice does no harm.
    async fn write_pages(&self, to: &Destination, mut lines: &[Line], as_files: bool) -> Result<()> {
        let mut change = self.outside_reserve.change().await?;
        change.extend([stat(job::lease(self.term)), to.guard.clone()]);
        while let Some((first, _)) = lines.first() {
            let (page, rest) = lines.split_at(count_within(NOTE_BYTES_MAX, lines).max(1));
            let note = encode(page);
            let name = format!("{first}-{:.16}", blake3::hash(&note).to_hex().as_str());
            if as_files && has_stderr(page) {
                let (path, mut page) = (to.name.timeline().join(&format!("{name}.log"))?, page.to_vec());
                let texts = Vec::from_iter(page.iter_mut().map(|(_, report)| take(&mut report.stderr)));
                let note = encode(&(page, Vec::from_iter(texts.iter().map(String::len))));
                change.push(Op::Create { path: path.clone(), if_exists: IfExists::Truncate, mode: Some(0o600) });
                change.write(&path, WriteAt::Offset(0), texts.concat().into()).await?;
                change.push(Op::WriteNote { path, note });
            } else {
                let path = to.name.timeline().join(&name)?;
                change.push(Op::Mkdir { path: path.clone(), parents: true, mode: Some(0o700) });
                change.push(Op::WriteNote { path, note });
            }
            lines = rest;
        }
        change.commit().await
    }
}

/// Reading.
impl Ledger {
    /// Some of a job's saved timeline, and where to go on from.
    pub async fn timeline(&self, name: &JobName, after: Option<String>) -> Result<(Timeline, Option<String>)> {
        self.read_pages(name, after, |_| true).await
    }

    /// All of a job's saved timeline, but for most of what attempts printed, which could fill the memory.
    pub async fn whole_timeline(&self, name: &JobName) -> Result<Timeline> {
        let (mut timeline, mut after, mut text_bytes, mut is_readable) = (Vec::new(), None, 0, true);
        let has_failed = |report: &AttemptReport| report.outcome == AttemptOutcome::Failed;
        loop {
            let wants_more = is_readable && text_bytes <= RECALLED_TEXT_BYTES_MAX;
            let (mut lines, next_after) = self.read_pages(name, after, |it| wants_more && has_failed(it)).await?;
            for (_, report) in &mut lines {
                is_readable &= report.stderr != NOT_READ;
                let is_full = text_bytes > RECALLED_TEXT_BYTES_MAX;
                if is_full {
                    report.reason = report.reason.chars().take(RECALLED_REASON_CHARS_MIN).collect();
                }
                if is_full || !has_failed(report) {
                    report.stderr = String::new();
                }
                text_bytes += report.stderr.len() + report.reason.len();
            }
            timeline.extend(lines);
            after = next_after;
            if after.is_none() {
                return Ok(timeline);
            }
        }
    }

    /// The saved lines that are `wanted`, with their stderr for as long as the datanodes give it.
    pub async fn saved_lines(&self, name: &JobName, wanted: impl Fn(&AttemptReport) -> bool) -> Result<Timeline> {
        let (mut timeline, mut after, mut is_readable) = (Vec::new(), None, true);
        loop {
            let (lines, next_after) = self.read_pages(name, after, |it| is_readable && wanted(it)).await?;
            is_readable &= lines.iter().all(|(_, report)| report.stderr != NOT_READ);
            timeline.extend(lines.into_iter().filter(|(_, report)| wanted(report)));
            after = next_after;
            if after.is_none() {
                return Ok(timeline);
            }
        }
    }

    /// A page's file is read only if one of its lines `wants_stderr`.
    async fn read_pages(
        &self,
        name: &JobName,
        after: Option<String>,
        wants_stderr: impl Fn(&AttemptReport) -> bool + Copy,
    ) -> Result<(Timeline, Option<String>)> {
        let (entries, next_after) = self.list(name.timeline(), after, PAGES_AT_ONCE).await?;
        let pages = try_join_all(entries.iter().map(|entry| self.read_page(name, entry, wants_stderr))).await?;
        Ok((pages.concat(), next_after))
    }

    async fn read_page(
        &self,
        name: &JobName,
        entry: &Entry,
        wants_stderr: impl Fn(&AttemptReport) -> bool,
    ) -> Result<Timeline> {
        if entry.kind != Kind::File {
            return note_of(entry);
        }
        let (mut lines, lengths): (Timeline, Vec<usize>) = note_of(entry)?;
        if lines.iter().any(|(_, report)| wants_stderr(report)) {
            let path = name.timeline().join(&entry.name)?;
            let read = self.host.timeout(DATANODE_WAIT_MAX, self.client.read(&path)).await;
            let content = read.ok().and_then(Result::ok).unwrap_or_default();
            let mut rest = &content[..];
            for ((_, report), length) in lines.iter_mut().zip(lengths) {
                report.stderr = rest.split_off(..length).map_or(NOT_READ.into(), String::from_utf8_lossy).into_owned();
            }
        }
        Ok(lines)
    }
}

/// Those of the `late` lines that tell more than the `saved` ones. They change nobody's mind on which attempt has won.
fn news_among(late: &[Line], saved: &[Line]) -> Timeline {
    let has_won = |line: &AttemptReport| line.outcome == AttemptOutcome::Committed;
    let settled = FxHashSet::from_iter(saved.iter().filter(|(_, line)| !is_in_doubt(line)).map(|(id, _)| id));
    let mut winners =
        BTreeMap::from_iter(saved.iter().filter(|it| has_won(&it.1)).map(|(id, it)| ((it.stage, it.task), *id)));
    let mut news = BTreeMap::new();
    for (id, mut line) in late.iter().filter(|(id, _)| !settled.contains(id)).cloned() {
        let task = (line.stage, line.task);
        if has_won(&line) && *winners.entry(task).or_insert(id) != id {
            (line.outcome, line.reason) = (AttemptOutcome::Superseded, "another attempt won".to_owned());
        } else if !has_won(&line) && winners.get(&task) == Some(&id) {
            continue;
        }
        news.insert(id, line);
    }
    news.into_iter().collect()
}

fn has_stderr(lines: &[Line]) -> bool {
    lines.iter().any(|(_, report)| !report.stderr.is_empty())
}

/// How many of the first `lines` fit in so many bytes.
fn count_within(bytes_max: usize, lines: &[Line]) -> usize {
    let mut bytes = 0;
    let fits = |(_, report): &&Line| {
        bytes += report.about_bytes();
        bytes < bytes_max
    };
    lines.iter().take_while(fits).count()
}
