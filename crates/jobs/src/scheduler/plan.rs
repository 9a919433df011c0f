//! From a spec's `input` to its map tasks.
//!
//! A plan is made at the job's pin with the submitter's rights, so every scheduler makes the same one, and none is stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use glob::{MatchOptions, Pattern};
use pactfs_client::{Client, FileRange, Files};
use pactfs_records::{HEAD_BYTES, Split, plan_splits};
use pactfs_types::op::{Answer, Detail, Kind, Op, Stat};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Result};
use rustc_hash::FxHashMap;

use crate::job::Job;

pub(super) const TASKS_MAX: u32 = 2_000_000;
/// How many files or splits are asked about in one request.
const BATCH: usize = 256;
/// By how many paths a glob may reach one folder.
const WAYS_MAX: usize = 64;
/// As in the shell, `*` does not match a leading dot.
const MATCHING: MatchOptions =
    MatchOptions { case_sensitive: true, require_literal_separator: true, require_literal_leading_dot: true };

pub(super) struct MapTask {
    pub path: FsPath,
    pub split: Option<Split>,
    /// The machines that hold most of its input. Only a hint, so it may differ from plan to plan.
    pub hosts: Vec<Arc<str>>,
}

/// Files and their sizes.
type Found = BTreeMap<FsPath, u64>;

pub(super) async fn plan(submitter: &Client, job: &Job) -> Result<Vec<MapTask>> {
    let (pinned, mut found) = (submitter.at(&job.pin), Found::new());
    for input in &job.spec.input {
        found.append(&mut expand(&pinned, input).await?);
        check_count(found.len())?;
    }
    let Some(format) = job.spec.format.records() else {
        return Ok(found.into_keys().map(|path| MapTask { path, split: None, hosts: Vec::new() }).collect());
    };
    let split_bytes = match job.spec.split_bytes {
        Some(bytes) => bytes,
        None => submitter.layout().await?.block_bytes.into(),
    };
    let mut tasks = Vec::new();
    for files in Vec::from_iter(found).chunks(BATCH) {
        let large = files.iter().filter(|(_, size)| *size > split_bytes);
        let heads = large.map(|(path, _)| FileRange { path: path.clone(), offset: 0, length: HEAD_BYTES as u64 });
        let heads = Vec::from_iter(heads);
        let mut heads = if heads.is_empty() { Vec::new() } else { pinned.read_many(&heads).await? }.into_iter();
        for (path, size) in files {
            let head = if *size > split_bytes { heads.next().transpose()? } else { None };
            let splits = plan_splits(format, *size, split_bytes, &head.unwrap_or_default());
            check_count(tasks.len().saturating_add(splits.len()))?;
            tasks.extend(splits.map(|split| MapTask { path: path.clone(), split: Some(split), hosts: Vec::new() }));
        }
    }
    find_hosts(submitter, &pinned, &mut tasks).await?;
    Ok(tasks)
}

fn check_count(tasks: usize) -> Result<()> {
    if tasks > TASKS_MAX as usize {
        return Err(Error::invalid(format!("the job has over {TASKS_MAX} maps; raise `split`, or divide the input")));
    }
    Ok(())
}

async fn find_hosts(client: &Client, pinned: &Files, tasks: &mut [MapTask]) -> Result<()> {
    let datanodes = client.datanodes().await?;
    let hosts: FxHashMap<_, Arc<str>> = datanodes.iter().map(|node| (node.name, node.host[..].into())).collect();
    if let Some(first) = hosts.values().next().filter(|first| hosts.values().all(|host| host == *first)) {
        tasks.iter_mut().for_each(|task| task.hosts.push(first.clone()));
        return Ok(());
    }
    for tasks in tasks.chunks_mut(BATCH) {
        let middle = |task: &MapTask| task.split.map_or(0, |split| split.start.midpoint(split.end));
        let steps =
            tasks.iter().map(|task| vec![Op::Locate { path: task.path.clone(), offset: middle(task), length: 1 }]);
        for (answers, task) in pinned.run_steps(steps.collect()).await?.into_iter().zip(tasks) {
            if let [Answer::Located(located)] = &answers?[..] {
                let holders = located.blocks.iter().flat_map(|block| &block.datanodes);
                task.hosts = holders.filter_map(|datanode| hosts.get(datanode).cloned()).collect();
            }
        }
    }
    Ok(())
}

/// The files that one `input` stands for: at least one.
pub(super) async fn expand(files: &Files, input: &FsPath) -> Result<Found> {
    // A name that exists means itself, even if it looks like a glob.
    let mut unvisited = match stat(files, input).await? {
        Some(stat) => vec![(input.clone(), stat)],
        None => match_glob(files, input).await?,
    };
    let mut found = Found::new();
    while let Some((path, stat)) = unvisited.pop() {
        if stat.kind == Kind::Dir {
            unvisited.extend(children(files, &path, |_| true, false).await?);
        } else {
            found.insert(path, stat.size);
            check_count(found.len())?;
        }
    }
    if found.is_empty() {
        return Err(Error::not_found(format!("the input {input} matches no file")));
    }
    Ok(found)
}

async fn match_glob(files: &Files, glob: &FsPath) -> Result<Vec<(FsPath, Stat)>> {
    let mut matches = vec![(FsPath::root(), files.stat(&FsPath::root()).await?)];
    for part in glob.names() {
        let pattern =
            Pattern::new(part).map_err(|why| Error::invalid(format!("{glob} is a mistaken glob: {}", why.msg)))?;
        let mut folders = std::mem::take(&mut matches);
        // Without this, each `**` or each turn round a loop of links would multiply the matches.
        let mut ways_to: FxHashMap<InodeId, Vec<FsPath>> = FxHashMap::default();
        while let Some((folder, folder_stat)) = folders.pop() {
            if folder_stat.kind != Kind::Dir {
                continue;
            }
            match ways_to.entry(folder_stat.inode).or_default() {
                ways if ways.contains(&folder) => continue,
                ways if ways.len() == WAYS_MAX => {
                    return Err(Error::invalid(format!(
                        "{glob} reaches one folder through too many links, as {folder}"
                    )));
                }
                ways => ways.push(folder.clone()),
            }
            if part == "**" {
                folders.extend(children(files, &folder, |name| !name.starts_with('.'), false).await?);
                matches.push((folder, folder_stat));
            } else if part.contains(['*', '?', '[']) {
                matches.extend(children(files, &folder, |name| pattern.matches_with(name, MATCHING), true).await?);
            } else {
                let path = folder.join(part)?;
                matches.extend(stat(files, &path).await?.map(|stat| (path, stat)));
            }
        }
    }
    Ok(matches)
}

/// A link stands for what it points at. A walk of a whole tree leaves out links to folders, which could form a loop.
async fn children(
    files: &Files,
    folder: &FsPath,
    is_wanted: impl Fn(&str) -> bool,
    linked_folders: bool,
) -> Result<Vec<(FsPath, Stat)>> {
    let mut children = Vec::new();
    for entry in files.list(folder, Detail::Stats).await? {
        if is_wanted(&entry.name) {
            let path = folder.join(&entry.name)?;
            let stat = match entry.kind {
                Kind::Symlink => stat(files, &path).await?.filter(|target| linked_folders || target.kind != Kind::Dir),
                Kind::File | Kind::Dir => entry.stat,
            };
            children.extend(stat.map(|stat| (path, stat)));
        }
    }
    Ok(children)
}

async fn stat(files: &Files, path: &FsPath) -> Result<Option<Stat>> {
    match files.stat(path).await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        found => found.map(Some),
    }
}
