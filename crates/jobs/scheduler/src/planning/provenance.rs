//! Staleness checks: whether what a job's tasks read, and what it published, is still as it was.
//!
//! Files are compared by version, never by time. A file is unchanged since a position if its path names the same inode,
//! and no later batch has changed that. So a job need keep only inodes and one position, and no snapshot is pinned on
//! behalf of a job that has ended.
//!
//! [`pactfs_job_api::reads`] covers what tasks saw beside their input. Each check returns the first difference that it
//! finds, in words that name the path.

use std::collections::BTreeSet;

use pactfs_client::{Files, ListedPage, Lister};
use pactfs_job_api::Stage;
use pactfs_job_api::job::{JobId, TaskId};
use pactfs_job_api::win::Win;
use pactfs_types::op::{Answer, Detail, Kind, Op};
use pactfs_types::{ErrorKind, FsPath, InodeId, Position, Result, wire};
use serde::{Deserialize, Serialize};

use super::inputs::InputFiles;
use super::splits::{GroupedFile, InputPart, MapTask};

const STATS_AT_ONCE: usize = 256;

pub(crate) type Difference = Option<String>;

/// A hash of the paths and inodes of a job's input files.
pub(crate) type InputDigest = [u8; 32];

/// What the transaction that publishes a job knows of it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Publication {
    /// As in its spec.
    pub input: Vec<FsPath>,
    pub digest: InputDigest,
    /// Whether any task looked at anything through `data` or its transaction.
    pub read_data: bool,
    pub output: InodeId,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    pub publication: Publication,
    pub pinned_at: Position,
    pub published_at: Position,
}

/// The list of a job's map tasks, file by file. It is stored for a job that may be resumed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    job: JobId,
    pub pinned_at: Position,
    files: Vec<InputFile>,
}

#[derive(Serialize, Deserialize)]
struct InputFile {
    path: FsPath,
    inode: InodeId,
    /// Zero if it shares the task of the file before it.
    tasks: u32,
    /// A hash of its tasks' lines, if they have any.
    lines: u64,
}

pub(crate) fn digest(inputs: &InputFiles) -> InputDigest {
    let mut hasher = blake3::Hasher::new();
    inputs.iter().for_each(|(path, file)| _ = hasher.update(&wire::encode(&(path, file.inode))));
    hasher.finalize().into()
}

/// Compares the files that a job's input matches now with those that it matched at its pin.
pub(crate) fn compare_inputs(inputs: &InputFiles, pinned: InputDigest, pinned_at: Position) -> Difference {
    match inputs.iter().find(|(_, file)| file.changed > pinned_at) {
        Some((path, _)) => Some(format!("its input {path} has changed")),
        None if digest(inputs) == pinned => None,
        None => Some("files have been added to its input, removed from it or replaced".to_owned()),
    }
}

impl Provenance {
    pub async fn compare_output(&self, files: &Files, output: &FsPath) -> Result<Difference> {
        let changed = |path: &FsPath| Ok(Some(format!("its output {path} has changed")));
        match files.lstat(output).await {
            Err(error) if error.kind.ends_transaction() => return Err(error),
            Err(_) => return Ok(Some(format!("its output {output} is gone"))),
            Ok(top) if top.inode != self.publication.output => {
                return Ok(Some(format!("its output {output} has been replaced")));
            }
            Ok(top) if top.changed > self.published_at => return changed(output),
            Ok(_) => {}
        }
        let mut unlisted = Lister::new(Detail::Stats);
        unlisted.push(output.clone(), ());
        while !unlisted.is_empty() {
            for ListedPage { folder, entries, .. } in unlisted.next_pages(files).await? {
                let entries = match entries {
                    // Tasks may leave folders that even their owner cannot list.
                    Err(error) if error.kind == ErrorKind::Denied => continue,
                    entries => entries?,
                };
                for entry in entries {
                    let path = folder.join(&entry.name)?;
                    if entry.stat.is_some_and(|stat| stat.changed > self.published_at) {
                        return changed(&path);
                    }
                    if entry.kind == Kind::Dir {
                        unlisted.push(path, ());
                    }
                }
            }
        }
        Ok(None)
    }
}

impl Manifest {
    pub fn new(job: JobId, pinned_at: Position, inputs: &InputFiles, maps: &[MapTask]) -> Self {
        let files = maps.chunk_by(|a, b| a.path == b.path).flat_map(|tasks| {
            let lines = tasks.iter().fold(0, |hash, task| match &task.part {
                InputPart::Line(line) => xxhash_rust::xxh3::xxh3_64_with_seed(line, hash),
                InputPart::Name | InputPart::Split(_) | InputPart::Group(_) => hash,
            });
            let path = tasks[0].path.clone();
            let further = |it: &GroupedFile| InputFile { path: it.path.clone(), inode: it.inode, tasks: 0, lines: 0 };
            std::iter::once(InputFile { inode: inputs[&path].inode, path, tasks: tasks.len() as u32, lines })
                .chain(tasks[0].further_files().iter().map(further))
        });
        Self { job, pinned_at, files: files.collect() }
    }

    pub fn maps(&self) -> u32 {
        self.files.iter().map(|file| file.tasks).sum()
    }

    /// Whether a task of the same number has the same input in both.
    pub fn compare_tasks(&self, newer: &Self) -> Difference {
        let lacks = |manifest: &Self, file: &InputFile| {
            manifest.files.binary_search_by_key(&&file.path, |it| &it.path).is_err()
        };
        let what = if let Some(file) = self.files.iter().find(|file| lacks(newer, file)) {
            format!("{} has left its input", file.path)
        } else if let Some(file) = newer.files.iter().find(|file| lacks(self, file)) {
            format!("{} is new in its input", file.path)
        } else {
            let differs = |(old, new): &(&InputFile, &InputFile)| (old.tasks, old.lines) != (new.tasks, new.lines);
            format!("{} makes other tasks than it did", self.files.iter().zip(&newer.files).find(differs)?.0.path)
        };
        Some(format!("the list of its tasks has changed, as {what}"))
    }

    /// Those of `inputs` that are not as they were.
    pub fn changed_inputs<'a>(&'a self, inputs: &'a InputFiles) -> impl Iterator<Item = &'a FsPath> {
        let has_changed = |old: &&InputFile| {
            inputs.get(&old.path).is_some_and(|now| now.inode != old.inode || now.changed > self.pinned_at)
        };
        self.files.iter().filter(has_changed).map(|file| &file.path)
    }

    /// Whether `files` shows the input of the finished tasks as they saw it.
    pub async fn compare_inputs(
        &self,
        files: &Files,
        wins: &[(TaskId, Win)],
        accepted: &[FsPath],
    ) -> Result<Difference> {
        let read = self.files_where(wins, |file, finished| finished > 0 && !accepted.contains(&file.path));
        let changed = first_changed(files, &read, self.pinned_at).await?;
        Ok(changed.map(|path| format!("{path} has changed, and is the input of a task that has finished or been skipped, and will not run again")))
    }

    /// The same for files of which only some splits have finished. Their change cannot be accepted, since the splits of two
    /// versions do not meet.
    pub async fn compare_split_inputs(&self, files: &Files, wins: &[(TaskId, Win)]) -> Result<Difference> {
        let read = self.files_where(wins, |file, finished| file.lines == 0 && (1..file.tasks).contains(&finished));
        Ok(first_changed(files, &read, self.pinned_at).await?.map(|path| {
            format!(
                "{path} has changed, and is the input of a finished task and of an unfinished one, so records could be \
                 lost or repeated between them; submit it with --again"
            )
        }))
    }

    /// `is_wanted` is told how many of the file's tasks have finished.
    fn files_where(
        &self,
        wins: &[(TaskId, Win)],
        is_wanted: impl Fn(&InputFile, u32) -> bool,
    ) -> Vec<(FsPath, InodeId)> {
        let maps =
            BTreeSet::from_iter(wins.iter().filter(|(task, _)| task.stage == Stage::Map).map(|(it, _)| it.index));
        let (mut wanted, mut first, mut finished) = (Vec::new(), 0, 0);
        for file in &self.files {
            if file.tasks > 0 {
                finished = maps.range(first..first + file.tasks).count() as u32;
            }
            wanted.extend(is_wanted(file, finished).then(|| (file.path.clone(), file.inode)));
            first += file.tasks;
        }
        wanted
    }
}

async fn first_changed<'a>(
    files: &Files,
    read: &'a [(FsPath, InodeId)],
    since: Position,
) -> Result<Option<&'a FsPath>> {
    for batch in read.chunks(STATS_AT_ONCE) {
        let steps = batch.iter().map(|(path, _)| vec![Op::Stat { path: path.clone(), follow: true }]);
        for ((path, inode), answers) in batch.iter().zip(files.run_steps(steps.collect()).await?) {
            match answers.as_deref() {
                Ok([Answer::Stat(stat)]) if stat.inode == *inode && stat.changed <= since => {}
                _ => return Ok(Some(path)),
            }
        }
    }
    Ok(None)
}
