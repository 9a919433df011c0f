//! Commit records: the "won" record, which says which attempt at a task committed and what it did.
//!
//! An attempt creates its task's record in the same transaction as all of its other changes, and the name must be free.
//! If attempts 0 and 1 at map 17 both finish, both try to create `won-0/map-00017`. The first to commit wins. The
//! second finds the name taken or loses a conflict, and none of its changes appear. A new scheduler lists the folder to
//! learn which tasks are done.
//!
//! A [`Win`] is the content of that record's note. Maps that commit nothing report a `Win` too, and the [`Seal`]
//! records all of those at once.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_records::{KeySample, Partition};
use pactfs_types::format::Since;
use pactfs_types::used_rows::digest;
use pactfs_types::used_rows::{NoteOfRows, ReadRow, UsedRows};
use pactfs_types::{Error, Format, InodeId, NodeName, Result, wire};
use serde::{Deserialize, Serialize};

use crate::Resources;
use crate::job::AttemptId;
use crate::reads::{Reads, TaskRows};
use crate::record;
use crate::runs::RunId;
use crate::runs::{Generation, RunSummary};

/// Begins the note of a [`Win`]. A job may outlive the program that began it, and a note of another format may well
/// decode, to something else. Later formats only add to the end, which older releases do not read, so they are written at once.
const WIN_FORMAT: &[u8] = b"win 6";
const WITH_ROWS: Format = Format(2);
const WITH_WINNER: Format = Format(5);

/// What a task's committed attempt did. The submitter could forge one, but would mislead only their own job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Win {
    pub input_bytes: u64,
    pub output_bytes: u64,
    /// Set for a map whose output goes to reduces.
    pub run: Option<RunSummary>,
    /// Set for a reduce that committed while some runs were not saved, and changed nothing but its part of the output.
    /// It counts only in this generation, and is revoked if the job falls back.
    pub provisional: Option<Generation>,
    /// What release 0.1.0 recorded in place of `rows`. Set both with [`Self::with_rows`].
    pub reads: Reads,
    /// It printed nothing, has no `outputs`, and left files in its working folder, which were thrown away.
    pub left_files: bool,
    #[serde(with = "Since::<2>")]
    pub rows: TaskRows,
    #[serde(with = "Since::<5>")]
    pub winner: Option<Arc<Winner>>,
    /// The files and folders of its machine into which its links may lead. Older workers do not say. Only its record has them.
    /// The targets that are [missing](Self::missing_path) there are listed too.
    #[serde(with = "Since::<5>")]
    pub machine_paths: Option<Arc<[String]>>,
}

/// The attempt that made a [`Win`], for its job's timeline in case its worker's report is lost. Since format 5.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Winner {
    pub id: AttemptId,
    pub number: u32,
    pub worker: NodeName,
    pub duplicate: bool,
    pub local: bool,
    pub allowance: Resources,
    pub started_ms: u64,
    /// Until it began to commit.
    pub duration_ms: u64,
}

impl Win {
    pub fn to_note(&self) -> Bytes {
        [WIN_FORMAT, &WITH_WINNER.encode(self)].concat().into()
    }

    /// Its note, for a commit that is to add the rows of its transaction. Its own `rows` must be without those.
    pub fn to_note_of_rows(&self) -> NoteOfRows {
        let note = |used| self.clone().with_used_rows(used).to_note();
        let listed = |used| Self { rows: self.rows.listing(used), reads: Reads::elsewhere(), ..self.clone() }.to_note();
        // The encoding of the rows begins with their number, so that is where these two notes begin to differ.
        let one_row = UsedRows { read: vec![ReadRow::Listing(InodeId::ROOT, 0)], ..UsedRows::default() };
        let (empty, other) = (listed(UsedRows::default()), listed(one_row));
        let start = empty.iter().zip(&other).take_while(|(a, b)| a == b).count();
        NoteOfRows {
            before: empty.slice(..start),
            after: empty.slice(start + wire::encode(&UsedRows::default()).len()..),
            if_none: note(Some(UsedRows::default())),
            if_too_many: note(None),
        }
    }

    /// What that note says once it is filled.
    pub fn with_used_rows(self, used: Option<UsedRows>) -> Self {
        match used {
            None => self.with_rows(TaskRows::TooMany),
            Some(used) if used == UsedRows::default() => self,
            Some(used) => {
                let rows = self.rows.listing(used);
                self.with_rows(rows)
            }
        }
    }

    /// Stands for missing targets that are too many to list.
    pub const ALL_MISSING: &str = "*";

    /// The entry of `machine_paths` for a link's target that the machine lacks. No path begins so.
    pub fn missing_path(target: &str) -> String {
        format!("!{target}")
    }

    /// They take 18 bytes each of a record's note.
    pub const DIGESTED_PATHS_MAX: usize = 4000;

    /// The entry of `machine_paths` for a file, where those are too many to be listed whole. No path begins so.
    pub fn digested_path(path: &str) -> String {
        format!("#{:016x}", digest(&path))
    }

    /// The digest of the path that an entry of `machine_paths` stands for.
    pub fn digest_of_entry(entry: &str) -> u64 {
        entry.strip_prefix('#').and_then(|hex| u64::from_str_radix(hex, 16).ok()).unwrap_or_else(|| digest(&entry))
    }

    /// Decodes a "won" record's note. A run that has a record is saved, whatever the note says.
    pub fn from_note(note: &[u8]) -> Result<Self> {
        let decode = |win| [WITH_WINNER, WITH_ROWS, Format::FIRST].into_iter().find_map(|it| it.decode(win).ok());
        note.strip_prefix(WIN_FORMAT).and_then(decode).map(Self::saved).ok_or_else(|| {
            Error::corrupt(
                "a task's record is unreadable, as when another version of pactfs wrote it; run the job again",
            )
        })
    }

    pub fn with_rows(self, rows: TaskRows) -> Self {
        Self { reads: if rows == TaskRows::None { Reads::default() } else { Reads::elsewhere() }, rows, ..self }
    }

    /// Whether the task has used anything but its input and its job's folder.
    pub fn has_rows(&self) -> bool {
        !self.reads.is_empty()
    }

    /// Afterwards it says only whether there were any.
    pub fn take_rows(&mut self) -> (TaskRows, Reads) {
        let mark = if self.has_rows() { Reads::elsewhere() } else { Reads::default() };
        (std::mem::take(&mut self.rows), std::mem::replace(&mut self.reads, mark))
    }

    /// Whether the task has a "won" record.
    pub fn is_recorded(&self) -> bool {
        self.run.as_ref().is_none_or(|run| run.saved)
    }

    /// Whether its job, which is in this generation, has fallen back since it was made.
    pub fn is_revoked(&self, generation: Generation) -> bool {
        self.provisional.is_some_and(|own| own != generation)
    }

    /// The id of the run that `map` made, unless it made none or an empty one.
    pub fn run_id(&self, map: u32) -> Option<RunId> {
        let run = self.run.as_ref().filter(|_| self.output_bytes > 0)?;
        Some(RunId { map, bytes: self.output_bytes, fingerprint: run.recipe.fingerprint })
    }

    /// The samples of these maps' keys.
    pub fn samples(wins: &[Arc<Self>]) -> impl Iterator<Item = &KeySample> {
        wins.iter().filter_map(|win| Some(&win.run.as_ref()?.sample))
    }

    pub fn saved(self) -> Self {
        Self { run: self.run.map(|run| RunSummary { saved: true, ..run }), ..self }
    }

    /// For keeping in memory. What a recorded task read may be a long list, and its sample of keys large. Its record has both.
    pub fn abridged(&self) -> Self {
        match self.is_recorded() {
            true => {
                let reads = if self.has_rows() { Reads::elsewhere() } else { Reads::default() };
                Self {
                    run: self.run.clone(),
                    reads,
                    rows: TaskRows::None,
                    winner: self.winner.clone(),
                    machine_paths: None,
                    ..*self
                }
                .without_sample()
            }
            false => self.clone(),
        }
    }

    pub fn without_sample(self) -> Self {
        Self { run: self.run.map(|run| RunSummary { sample: Default::default(), ..run }), ..self }
    }
}

/// The durable outcome of a job's map stage. With it a new scheduler goes on to the reduces without working anything
/// out again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// The keys of each reduce, in the order of the reduces.
    pub partitions: Arc<[Partition]>,
    /// The win of each map in order, [abridged](Win::abridged) and without its sample.
    pub wins: Vec<Win>,
}

impl Seal {
    /// `wins` are in the order of their maps. It blocks.
    pub fn new(partitioning: pactfs_records::Partitioning, wins: &[Arc<Win>]) -> Self {
        Self::with_partitions(partitioning.partitions(Win::samples(wins)).into(), wins)
    }

    /// The same, with partitions that have been chosen already.
    pub fn with_partitions(partitions: Arc<[Partition]>, wins: &[Arc<Win>]) -> Self {
        // A recorded map's rows are taken from its record alone.
        let sealed = |win: &Win| if win.is_recorded() { win.abridged().with_rows(TaskRows::None) } else { win.clone() };
        Self { partitions, wins: wins.iter().map(|win| sealed(win).without_sample()).collect() }
    }

    /// The maps' rows follow the seal itself, where release 0.1.0 does not read.
    pub fn to_record(&self) -> Bytes {
        let mut seal = self.clone();
        let rows = Vec::from_iter(seal.wins.iter_mut().map(|win| std::mem::take(&mut win.rows)));
        record::encode(&(seal, rows))
    }

    pub fn from_record(record: &[u8]) -> Result<Self> {
        let Ok((mut seal, rows)) = record::decode::<(Self, Vec<TaskRows>)>(record) else {
            return record::decode(record);
        };
        seal.wins.iter_mut().zip(rows).for_each(|(win, rows)| win.rows = rows);
        Ok(seal)
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::wire;

    use super::*;

    #[test]
    fn a_note_that_the_coordinator_fills_is_the_one_that_the_worker_would_have_written() {
        let read =
            |count| UsedRows { read: vec![ReadRow::Note(InodeId::ROOT, u64::MAX); count], ..UsedRows::default() };
        let pinned = vec![(pactfs_types::Position(7), ReadRow::Listing(InodeId::ROOT, 9))];
        for rows in [TaskRows::None, TaskRows::Listed { used: Box::default(), pinned }] {
            let machine_paths = Some(["/usr".to_owned()].into());
            let win = Win { output_bytes: 300, machine_paths, ..Win::default() }.with_rows(rows);
            let template = win.to_note_of_rows();
            for used in [None, Some(read(0)), Some(read(1)), Some(read(200))] {
                assert_eq!(template.fill(used.as_ref()), win.clone().with_used_rows(used).to_note());
            }
            assert_eq!(Win::from_note(&template.fill(Some(&read(100_000)))).unwrap().rows, TaskRows::TooMany);
        }
    }

    #[test]
    fn the_first_release_takes_rows_for_a_partial_record_and_keeps_none_of_them() {
        let win = Win { output_bytes: 300, ..Win::default() }.with_rows(TaskRows::Filed([7; 32]));
        assert_eq!(Win::from_note(&win.to_note()).unwrap(), win);
        let released: Win = Format::FIRST.decode(&win.to_note()[WIN_FORMAT.len()..]).unwrap();
        assert_eq!((released.output_bytes, released.reads.is_partial, released.rows), (300, true, TaskRows::None));

        let seal = Seal { partitions: [].into(), wins: vec![win] };
        assert_eq!(Seal::from_record(&seal.to_record()).unwrap(), seal);
        assert!(record::decode::<Seal>(&seal.to_record()).unwrap().wins[0].reads.is_partial);
    }

    /// A record of another version may well decode, to something else.
    #[test]
    fn a_win_of_an_older_format_is_refused() {
        let older = wire::encode(&Win { input_bytes: 1000, output_bytes: 300, ..Win::default() });
        assert!(Win::from_note(&[b"win 5", &older[..]].concat()).unwrap_err().message.contains("another version"));
        assert!(Win::from_note(&older).unwrap_err().message.contains("another version"));

        let win: Win = wire::decode(&older).unwrap();
        assert_eq!(Win::from_note(&win.to_note()).unwrap(), win);
    }
}
