//! Input splitting: from a job's input files to its map tasks.
//!
//! A plan is made at the job's pin with the submitter's rights, so every scheduler makes the same one.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::{Client, FileRange, Files};
use pactfs_host::Host;
use pactfs_job_api::job::InputRules;
use pactfs_job_api::protocol::Input;
use pactfs_job_api::spec::{InputFormat, Spec};
use pactfs_records::{HEAD_BYTES, Split, plan_splits, plan_splits_of_first_release};
use pactfs_types::op::{Answer, Op};
use pactfs_types::{Error, FsPath, InodeId, NodeName, Result};
use rustc_hash::FxHashMap;

use super::budget::{TaskReservation, weight};
use super::inputs::{self, Gathering, InputFiles, InputNode};
use super::lists;

/// How many files or splits are asked about in one request.
const BATCH: usize = 256;
const HEADS_AT_ONCE: usize = 4 * BATCH;
/// Their paths travel in the task's order. It must not change, since finished tasks are known by number.
const GROUPED_FILES_MAX: usize = 1000;
const LOCATING_BATCHES_AT_ONCE: usize = 8;
/// The most bytes in all of a job's files in the format `each-line`, packed or not. The scheduler reads them itself.
const LIST_BYTES_MAX: usize = 32 << 20;

pub(crate) struct MapTask {
    pub path: FsPath,
    pub inode: InodeId,
    pub part: InputPart,
    /// The stored size of its input, or zero if that says nothing of its work.
    pub bytes: u64,
    /// The machines that hold most of its input. Only a hint, so it may differ from plan to plan.
    pub hosts: Vec<Arc<str>>,
}

/// What a map gets of its file.
pub(crate) enum InputPart {
    Name,
    Split(Split),
    /// Without its newline.
    Line(Bytes),
    /// All of it, and of the files that follow it in the input.
    Group(Vec<GroupedFile>),
}

pub(crate) struct GroupedFile {
    pub path: FsPath,
    pub inode: InodeId,
    bytes: u64,
}

impl MapTask {
    fn new(path: &FsPath, inode: InodeId, part: InputPart, bytes: u64) -> Self {
        Self { path: path.clone(), inode, part, bytes, hosts: Vec::new() }
    }

    /// The files that it has beside the one at `path`.
    pub fn further_files(&self) -> &[GroupedFile] {
        if let InputPart::Group(files) = &self.part { &files[1..] } else { &[] }
    }

    pub fn input(&self) -> Input {
        let path = self.path.clone();
        match &self.part {
            InputPart::Name => Input::File { path, split: None },
            InputPart::Split(split) => Input::File { path, split: Some(*split) },
            InputPart::Line(line) => Input::Line { path, line: line.clone() },
            InputPart::Group(files) => Input::Files(files.iter().map(|it| (it.path.clone(), it.bytes)).collect()),
        }
    }

    /// Its input, for a message.
    pub fn describe(&self) -> String {
        match self.further_files().len() {
            0 => self.describe_part() + self.path.as_str(),
            further => format!("{} files from {} on", further + 1, self.path),
        }
    }

    /// The words before the path in [`Self::describe`].
    pub fn describe_part(&self) -> String {
        match &self.part {
            InputPart::Split(split) if split.end - split.start < split.file_bytes => {
                format!("bytes {} to {} of ", split.start, split.end)
            }
            InputPart::Line(line) => format!("the line \"{:.100}\" of ", String::from_utf8_lossy(line)),
            InputPart::Split(_) | InputPart::Name | InputPart::Group(_) => String::new(),
        }
    }

    /// A line for each of its files: its number, the file, and its line or its range of bytes if it has one, between tabs.
    pub fn line_in_skipped(&self, number: u32) -> Vec<u8> {
        let part = match &self.part {
            InputPart::Name | InputPart::Group(_) => Vec::new(),
            InputPart::Split(split) => format!("\t{}-{}", split.start, split.end).into_bytes(),
            InputPart::Line(line) => [b"\t", &line[..]].concat(),
        };
        let line = |path: &FsPath| {
            let path = path.as_str().replace('\\', r"\\").replace('\t', r"\t").replace('\n', r"\n");
            [format!("{number}\t{path}").as_bytes(), &part, b"\n"].concat()
        };
        std::iter::once(&self.path).chain(self.further_files().iter().map(|it| &it.path)).flat_map(line).collect()
    }
}

/// Joins neighbouring tasks that each have a whole file, for as long as their files fit in `split_bytes`.
fn group_files(tasks: Vec<MapTask>, split_bytes: u64) -> Vec<MapTask> {
    let mut grouped = Vec::<MapTask>::new();
    for mut task in tasks {
        if matches!(task.part, InputPart::Split(split) if split.file_bytes <= split_bytes) {
            let file = GroupedFile { path: task.path.clone(), inode: task.inode, bytes: task.bytes };
            if let Some(MapTask { part: InputPart::Group(files), bytes, .. }) = grouped.last_mut()
                && *bytes + task.bytes <= split_bytes
                && files.len() < GROUPED_FILES_MAX
            {
                *bytes += task.bytes;
                files.push(file);
                continue;
            }
            task.part = InputPart::Group(vec![file]);
        }
        grouped.push(task);
    }
    grouped
}

pub(crate) struct JobPlan {
    pub inputs: InputFiles,
    /// What the submitter is to be told of files that were left out.
    pub left_out: Option<String>,
    pub maps: Vec<MapTask>,
}

/// Reads a job's input, as `files` shows it.
pub(crate) struct SplitPlanner<'a> {
    pub host: &'a Host,
    pub files: Files,
    pub spec: &'a Spec,
    pub rules: InputRules,
    /// Whether to fail where the rules of the first release would give another plan.
    pub must_suit_both: bool,
    pub room: &'a mut TaskReservation,
}

impl SplitPlanner<'_> {
    /// Also gives what the submitter is to be told of files that were left out.
    pub async fn find_inputs(&mut self) -> Result<(InputFiles, Option<String>)> {
        let mut gathering = Gathering::new(self.rules);
        gathering.add(&self.files, &self.spec.input, self.room).await.map_err(|it| it.error)?;
        let (found, left_out) = gathering.finish();
        if let Some(left_out) = &left_out {
            self.note_difference(left_out)?;
        }
        Ok((found, left_out))
    }

    fn note_difference(&self, what: &str) -> Result<()> {
        if !self.must_suit_both {
            return Ok(());
        }
        let refusal = Error::before_finalize("such an input");
        Err(Error::invalid(format!(
            "{what}; the release before would plan it otherwise, so {refusal}; then submit it again"
        )))
    }

    /// The job's maps, each with the machines that have its input. `submitter` tells where the datanodes are.
    pub async fn plan_maps(&mut self, submitter: &Client, found: &InputFiles) -> Result<Vec<MapTask>> {
        let (pinned, spec) = (self.files.clone(), self.spec);
        let (hosts, checked, maps) =
            tokio::join!(hosts_of_datanodes(submitter, spec), refuse_own_output(&pinned, spec, found), self.cut(found));
        let (hosts, mut maps) = (hosts?, checked.and(maps)?);
        self.find_hosts(&mut maps, &hosts).await.map(|()| maps)
    }

    /// As [`Self::find_inputs`] and then [`Self::plan_maps`], but both at once, on the guess that the input is as `expected`. Gives
    /// nothing if it is not, or if anything fails.
    pub async fn plan_as_expected(&mut self, submitter: &Client, expected: InputFiles) -> Option<JobPlan> {
        self.room.grow(expected.keys().map(|path| weight(path.as_str().len())).sum()).ok()?;
        let mut walker = SplitPlanner { files: self.files.clone(), room: &mut self.room.beside(), ..*self };
        let (found, maps) = tokio::join!(walker.find_inputs(), self.plan_maps(submitter, &expected));
        let ((inputs, left_out), maps) = (found.ok()?, maps.ok()?);
        (inputs == expected).then_some(JobPlan { inputs, left_out, maps })
    }

    /// The tasks, in the order of their files. The reservation is left at what the job needs while it runs.
    async fn cut(&mut self, found: &InputFiles) -> Result<Vec<MapTask>> {
        self.room.shrink_to(found.keys().map(|path| weight(path.as_str().len())).sum());
        self.room.grow(self.spec.reduce.as_ref().map_or(0, |reduce| reduce.tasks as usize))?;
        let tasks = match (self.spec.format, self.spec.format.records()) {
            (InputFormat::EachLine, _) => self.cut_into_lines(found).await,
            (_, Some(format)) => self.cut_into_splits(found, format).await,
            (_, None) => Ok(found
                .iter()
                .map(|(path, file)| MapTask::new(path, file.inode, InputPart::Name, file.size))
                .collect()),
        }?;
        if self.spec.reduce.is_none() && tasks.len() > 100_000 {
            self.note_difference("its parts' numbers need six digits")?;
        }
        Ok(tasks)
    }

    async fn cut_into_splits(
        &mut self,
        found: &InputFiles,
        format: pactfs_records::RecordFormat,
    ) -> Result<Vec<MapTask>> {
        let split_bytes =
            self.spec.split_bytes.filter(|_| format != pactfs_records::RecordFormat::Bytes).unwrap_or(u64::MAX);
        let mut tasks = Vec::new();
        for files in Vec::from_iter(found).chunks(HEADS_AT_ONCE) {
            let large = files.iter().filter(|(_, file)| file.size > split_bytes);
            let head = |path: &FsPath| FileRange { path: path.clone(), offset: 0, length: HEAD_BYTES as u64 };
            let heads = Vec::from_iter(large.map(|(path, _)| head(path)));
            let heads = try_join_all(heads.chunks(BATCH).map(|heads| self.files.read_many(heads))).await?;
            let mut heads = heads.into_iter().flatten();
            for (path, file) in files {
                let head = if file.size > split_bytes { heads.next().transpose()? } else { None };
                let plan = match self.rules {
                    InputRules::FirstRelease => plan_splits_of_first_release,
                    InputRules::Current | InputRules::WithoutSkipped => plan_splits,
                };
                let head = head.unwrap_or_default();
                let splits = plan(format, file.size, split_bytes, &head);
                if self.must_suit_both
                    && splits.len() != plan_splits_of_first_release(format, file.size, split_bytes, &head).len()
                {
                    self.note_difference(&format!("{path} is larger than `split`, but can only be read whole"))?;
                }
                // The first was reserved with its file.
                self.room.grow((splits.len() - 1).saturating_mul(weight(path.as_str().len())))?;
                tasks.extend(
                    splits
                        .map(|split| MapTask::new(path, file.inode, InputPart::Split(split), split.end - split.start)),
                );
            }
        }
        Ok(if self.spec.group_files { group_files(tasks, split_bytes) } else { tasks })
    }

    async fn cut_into_lines(&mut self, found: &InputFiles) -> Result<Vec<MapTask>> {
        let (mut tasks, mut bytes_left) = (Vec::new(), LIST_BYTES_MAX);
        let (files, mut read) = (Vec::from_iter(found), Vec::new().into_iter());
        for (nth, &(path, file)) in files.iter().enumerate() {
            if read.len() == 0 {
                read = self.read_lists(&files[nth..], bytes_left as u64 + 1).await?.into_iter();
            }
            let stored = read.next().ok_or_else(|| Error::unavailable("an answer is missing"))??;
            let stored_bytes = stored.len();
            let text = self.host.blocking(move || unpack(&stored, bytes_left)).await;
            let text = text.map_err(|why| Error::invalid(format!("{path} cannot be a list of tasks: {why}")))?;
            bytes_left -= text.len().max(stored_bytes);
            if let Some(number) = self.must_suit_both.then(|| lists::first_trimmed_line(&text)).flatten() {
                self.note_difference(&format!("line {number} of {path} has white space around it, or nothing else"))?;
            }
            // The first was reserved with its file.
            let mut reserved = weight(path.as_str().len());
            for (number, line) in lists::task_lines(&text, self.rules) {
                if let Some(flaw) = lists::flaw_in(line, self.rules) {
                    return Err(Error::invalid(format!("line {number} of {path} {flaw}")));
                }
                self.room.grow(weight(path.as_str().len() + line.len()) - std::mem::take(&mut reserved))?;
                tasks.push(MapTask::new(path, file.inode, InputPart::Line(Bytes::copy_from_slice(line)), 0));
            }
        }
        if tasks.is_empty() {
            return Err(Error::invalid("the input has no line that is not blank, so there is no task"));
        }
        Ok(tasks)
    }

    /// Reads the first of `files`, and as many more as `bytes_max` has room for. The last may be cut short.
    async fn read_lists(&self, files: &[(&FsPath, &InputNode)], mut bytes_max: u64) -> Result<Vec<Result<Bytes>>> {
        let ranges = Vec::from_iter(files.iter().take(BATCH).map_while(|&(path, file)| {
            let range =
                (bytes_max > 0).then(|| FileRange { path: path.clone(), offset: 0, length: bytes_max.min(file.size) });
            bytes_max = bytes_max.saturating_sub(file.size);
            range
        }));
        self.files.read_many(&ranges).await
    }

    async fn find_hosts(&self, tasks: &mut [MapTask], hosts: &FxHashMap<NodeName, Arc<str>>) -> Result<()> {
        if hosts.is_empty() {
            return Ok(());
        }
        if let Some(first) = hosts.values().next().filter(|first| hosts.values().all(|host| host == *first)) {
            tasks.iter_mut().for_each(|task| task.hosts = vec![first.clone()]);
            return Ok(());
        }
        let batches = Vec::from_iter(tasks.chunks_mut(BATCH).map(|tasks| self.locate(tasks, hosts)));
        stream::iter(batches).buffer_unordered(LOCATING_BATCHES_AT_ONCE).try_collect().await
    }

    async fn locate(&self, tasks: &mut [MapTask], hosts: &FxHashMap<NodeName, Arc<str>>) -> Result<()> {
        let middle = |task: &MapTask| match task.part {
            InputPart::Split(split) => split.start.midpoint(split.end),
            InputPart::Name | InputPart::Line(_) => task.bytes / 2,
            InputPart::Group(_) => 0,
        };
        let locate = |task: &MapTask| vec![Op::Locate { path: task.path.clone(), offset: middle(task), length: 1 }];
        let steps = tasks.iter().map(locate).collect();
        for (answers, task) in self.files.run_steps(steps).await?.into_iter().zip(tasks) {
            // A task that is given only a name need not be able to read the file.
            if let Ok([Answer::Located(located)]) = answers.as_deref() {
                let holders = located.blocks.iter().flat_map(|block| &block.datanodes);
                task.hosts = holders.filter_map(|datanode| hosts.get(datanode).cloned()).collect();
            }
        }
        Ok(())
    }
}

/// The machine of each datanode, unless the job's maps have no use for that.
async fn hosts_of_datanodes(submitter: &Client, spec: &Spec) -> Result<FxHashMap<NodeName, Arc<str>>> {
    let datanodes = if spec.format == InputFormat::EachLine { Vec::new() } else { submitter.datanodes().await? };
    Ok(datanodes.iter().map(|node| (node.name, node.host[..].into())).collect())
}

/// A job whose output lies within its input would count each record once more every time that it is run again.
async fn refuse_own_output(files: &Files, spec: &Spec, found: &InputFiles) -> Result<()> {
    let output = &spec.output;
    if spec.input.iter().any(|input| input == output || input.below(output).is_some()) {
        return Ok(());
    }
    match inputs::first_within(files, found, output).await? {
        Some(path) => Err(Error::invalid(format!(
            "the input takes in {path}, which is the job's own earlier output; \
             put the output elsewhere, or if you mean to read it, name {output} in `input`"
        ))),
        None => Ok(()),
    }
}

/// The text of a file of lines, which may be packed.
fn unpack(mut stored: &[u8], bytes_max: usize) -> Result<Vec<u8>, String> {
    struct Bounded(Vec<u8>, usize);

    impl Write for Bounded {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            if self.0.len() + bytes.len() > self.1 {
                return Err(io::ErrorKind::FileTooLarge.into());
            }
            self.0.write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let (file_bytes, mut text) = (stored.len() as u64, Bounded(Vec::new(), bytes_max));
    let whole = Split { start: 0, end: file_bytes, file_bytes, bgzf: false };
    let fits = stored.len() <= bytes_max;
    match whole.copy_records(pactfs_records::RecordFormat::Lines, &mut stored, &mut text) {
        Ok(_) if fits => Ok(text.0),
        Err(pactfs_records::Error::Malformed(why)) if fits => Err(why),
        _ => Err(r#"a job's lists have 32MiB at most; for data, use format = "lines""#.to_owned()),
    }
}
