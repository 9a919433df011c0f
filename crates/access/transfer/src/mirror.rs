//! Comparing two trees by a parallel depth-first walk, and mending the differences in batches.
//!
//! Folders are stamped last, from the bottom up: filling one changes its time, and its mode might keep us out. So
//! memory grows with the number of folders and of hard links, but not with that of other files.
//!
//! Rights narrow first and widen last. A new folder is private, and an old one loses whatever rights its original lacks
//! before anything is put in or below it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use pactfs_types::drafts::{is_draft_folder, is_draft_name};
use pactfs_types::op::Kind;
use pactfs_types::{Error, ErrorKind};
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::facts::{Facts, FileId};
use crate::listing::Windows;
use crate::tree::{CopyAttributes, Deed, DestinationTree, Lookalike, NameChange, Seen, SourceTree, TreeFolder, join};

/// Each may hold a block of a large file.
const BATCHES_AT_ONCE: usize = 16;
const BATCH_TASKS_MAX: usize = 256;
const BATCH_BYTES_MAX: u64 = 8 << 20;
const OWNERS_RIGHTS: u16 = 0o700;

#[derive(Debug, Default, Serialize)]
pub struct Tally {
    /// Files, folders and links that were made or changed, and those that were right already.
    pub copied: u64,
    pub unchanged: u64,
    pub copied_bytes: u64,
    /// The users and groups that this machine does not know.
    pub unknown_owners: Vec<String>,
    /// The folder that was copied into belongs to somebody else, and keeps its own attributes.
    #[serde(skip)]
    pub is_top_left_alone: bool,
    /// The folder that was copied into has things of its own, and so was not opened as far as its original is.
    #[serde(skip)]
    pub is_top_kept_closed: bool,
    /// The drafts in a stored source, which were not copied, by their paths below its top.
    #[serde(skip)]
    pub drafts_left_out: Vec<String>,
}

/// When a file that the destination has already is left as it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unchanged {
    /// It has the original's size, time and bytes.
    SameBytes,
    /// It has the original's size and time. Neither is read, so a change that keeps both is missed.
    SameSizeAndTime,
}

enum Work {
    Compare(TreeFolder),
    CompareOn(Box<Comparison>),
    Perform(Seen, Vec<NameChange>),
}

/// A folder that has been listed in both trees.
struct Comparison {
    folder: Seen,
    stamp: CopyAttributes,
    /// With the mode that we have given it, if any.
    copy: Facts,
    will_be_stamped: bool,
    names: Windows,
}

/// The first name that was met of a file with several.
struct FirstName {
    folder: Seen,
    name: String,
    /// The original's size and times. A file that is removed meanwhile may pass its inode number on to another.
    state: (u64, i64, i64),
    /// The destination's file, if that needed no copying.
    kept: Option<FileId>,
}

#[derive(Default)]
struct MirrorFindings {
    tally: Tally,
    first_names: HashMap<FileId, FirstName>,
    /// For each of the destination's files that has several names and is kept, the original that it stands for.
    kept_for: HashMap<FileId, FileId>,
    links: Vec<Work>,
    folders: Vec<(Seen, CopyAttributes)>,
    others_folders: Vec<(Seen, CopyAttributes)>,
    /// Unless it is another's.
    top: Option<(Seen, CopyAttributes)>,
}

struct Mirror<'a, S, D> {
    source: &'a S,
    destination: &'a D,
    is_draft: bool,
    unchanged: Unchanged,
    /// One permit for each batch of files whose bytes may be compared at once.
    comparing: Semaphore,
    progress: &'a ProgressBar,
    findings: Mutex<MirrorFindings>,
}

/// Makes `destination` hold all that `source` does. A draft loses whatever else it holds, and its top is left
/// unstamped.
pub async fn mirror(
    source: &impl SourceTree,
    destination: &impl DestinationTree,
    is_draft: bool,
    unchanged: Unchanged,
    progress: &ProgressBar,
) -> Result<Tally> {
    let comparing = Semaphore::new(BATCHES_AT_ONCE);
    let mirror = Mirror { source, destination, is_draft, unchanged, comparing, progress, findings: Mutex::default() };
    mirror.work_off(vec![Work::Compare(TreeFolder::TOP)]).await?;
    let links = std::mem::take(&mut mirror.findings.lock().links);
    mirror.work_off(links).await?;
    let MirrorFindings { mut tally, mut folders, mut others_folders, top, .. } = mirror.findings.into_inner();
    folders.sort_by_key(|(folder, _)| folder.path.len());
    let delayed = Vec::from_iter(folders.extract_if(.., |(folder, _)| destination.is_delayed(&folder.path)));
    destination.publish(delayed.into_iter().rev().collect()).await?;
    if destination.has_used_top() && folders.first().is_none_or(|(folder, _)| !folder.path.is_empty()) {
        folders.splice(..0, top);
    }
    // Each of these may be refused, which must not leave our own folders closed.
    let mut stamped = Ok(());
    others_folders.sort_by_key(|(folder, _)| folder.path.len());
    for (folder, stamp) in others_folders.into_iter().rev() {
        let is_top = folder.path.is_empty();
        match destination.stamp_folders(vec![(folder, stamp)]).await {
            Err(error) if !is_denial(&error) => return Err(error),
            Err(_) if is_top => tally.is_top_left_alone = true,
            result => stamped = stamped.and(result),
        }
    }
    folders.retain(|(folder, _)| !(is_draft && folder.path.is_empty()));
    while !folders.is_empty() {
        let deepest = folders.drain(folders.len().saturating_sub(BATCH_TASKS_MAX)..).rev();
        destination.stamp_folders(deepest.collect()).await?;
    }
    stamped.map(|()| tally).context("all is copied, but for the attributes of folders that belong to others")
}

fn is_denial(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error: &Error| error.kind == ErrorKind::Denied)
        || error.downcast_ref() == Some(&Errno::PERM)
}

impl<S: SourceTree, D: DestinationTree> Mirror<'_, S, D> {
    async fn work_off(&self, mut waiting: Vec<Work>) -> Result<()> {
        let mut running = FuturesUnordered::new();
        loop {
            while running.len() < BATCHES_AT_ONCE
                && let Some(work) = waiting.pop()
            {
                running.push(self.run(work));
            }
            let Some(more) = running.next().await else { return Ok(()) };
            if more.is_err() {
                self.comparing.close();
                // Nobody would know whether a batch that was dropped has committed.
                while running.next().await.is_some() {}
            }
            waiting.extend(more?);
        }
    }

    /// Returns the work that follows from it.
    async fn run(&self, work: Work) -> Result<Vec<Work>> {
        match work {
            Work::Compare(folder) => self.compare(self.list(folder).await?).await,
            Work::CompareOn(comparison) => self.compare(comparison).await,
            Work::Perform(folder, tasks) => {
                let made = tasks.iter().filter(|task| matches!(&task.deed, Deed::Copy(it) if it.kind == Kind::Dir));
                let next = made.map(|task| compare_below(&folder, &task.name)).collect();
                self.destination.perform(&folder, tasks).await.map(|()| next)
            }
        }
    }

    async fn list(&self, folder: TreeFolder) -> Result<Box<Comparison>> {
        let in_source = TreeFolder { parent: None, ..folder.clone() };
        let (original, copy) = futures::try_join!(self.source.list(&in_source), self.destination.list(&folder))?;
        let (folder, mut stamp) =
            (Seen { path: folder.path, id: copy.itself.id }, self.destination.stamp_for(&original.itself)?);
        if folder.path.is_empty() && !self.is_draft && !self.destination.is_anothers(&copy.itself) {
            stamp = self.stamp_for_top(stamp, &copy.itself).await?;
            self.findings.lock().top = Some((folder.clone(), stamp.clone()));
        }
        Ok(Box::new(Comparison {
            folder,
            stamp,
            copy: copy.itself,
            will_be_stamped: false,
            names: Windows::new(original.entries, copy.entries)?,
        }))
    }

    /// A top that has things of its own is no mere copy of the original, as when the user has named the folder to copy into.
    /// Its rights guard those things, so they are never widened.
    async fn stamp_for_top(&self, stamp: CopyAttributes, top: &Facts) -> Result<CopyAttributes> {
        if !stamp.permissions_on(top).exceeds(top.permissions()) {
            return Ok(stamp);
        }
        let (original, copy) =
            (self.source.list(&TreeFolder::TOP).await?, self.destination.list(&TreeFolder::TOP).await?);
        let (mut names, mut own_name) = (Windows::new(original.entries, copy.entries)?, None);
        while own_name.is_none() && !names.is_empty() {
            let [originals, copies] = names.next()?;
            own_name = copies.into_keys().find(|name| !originals.contains_key(name) && !is_draft_name(name));
        }
        if own_name.is_none() && (stamp.acls.extend_mode() || !top.acls.extend_mode()) {
            return Ok(stamp);
        }
        self.destination.check_may_keep_top_closed(own_name.as_deref())?;
        self.findings.lock().tally.is_top_kept_closed = true;
        let (mode, acls) = top.permissions().within(stamp.permissions_on(top));
        Ok(CopyAttributes { mode, acls, owner: None, group: None, ..stamp })
    }

    /// Takes the next window of names.
    async fn compare(&self, mut comparison: Box<Comparison>) -> Result<Vec<Work>> {
        let Comparison { folder, stamp, copy, will_be_stamped, names } = &mut *comparison;
        let [originals, mut copies] = names.next()?;
        let is_draft = self.is_draft || self.destination.is_delayed(&folder.path);
        let redoes_all = self.destination.copies_unlisted_attributes();
        let differing = self.differing_lookalikes(&folder.path, &originals, &copies).await?;
        let (mut next, mut tasks) = (Vec::new(), Vec::new());
        let has_extra_copies =
            |it: &&Facts| it.kind == Kind::File && it.storage.copies > copy.storage.copies && !is_draft;
        for (name, original) in originals {
            if matches!(original.id, FileId::Stored(_)) && is_draft_folder(&name, original.kind, original.mode) {
                self.findings.lock().tally.drafts_left_out.push(join(&folder.path, &name));
                continue;
            }
            let (path, copy) = (join(&folder.path, &name), copies.remove(&name));
            if copy.as_ref().is_some_and(|copy| copy.kind == Kind::Dir) {
                if original.kind == Kind::Dir {
                    self.findings.lock().tally.unchanged += 1;
                    next.push(compare_below(folder, &name));
                    continue;
                }
                ensure!(is_draft, "{path} is a folder in the copy, but not in the original; remove one of them");
            }
            let same =
                copy.as_ref().filter(|copy| !redoes_all && copy.looks_like(&original) && !differing.contains(&name));
            tasks.extend(self.decide(folder, &name, original, same)?.map(|deed| NameChange {
                name,
                copies: copy.as_ref().filter(has_extra_copies).map(|copy| copy.storage.copies),
                replaces: copy.map(|copy| copy.kind).filter(|_| !matches!(deed, Deed::Restamp(..))),
                deed,
            }));
        }
        for (name, _) in copies.iter().filter(|(_, copy)| copy.kind == Kind::Dir) {
            self.destination.sweep(join(&folder.path, name)).await?;
        }
        copies.retain(|name, copy| is_draft || self.destination.is_left_over(name, copy.kind));
        tasks.extend(copies.into_iter().map(|(name, copy)| NameChange {
            name,
            replaces: Some(copy.kind),
            copies: None,
            deed: Deed::Remove,
        }));

        let mut needs_stamp = redoes_all || !tasks.is_empty() || !stamp.is_on(copy);
        if needs_stamp && !self.destination.prepare_to_change(&folder.path).await? {
            (tasks, needs_stamp) = (Vec::new(), false);
        }
        if needs_stamp && !self.destination.is_anothers(copy) {
            let (mut mode, acls) = copy.permissions().within(stamp.permissions_on(copy));
            // Moving a folder out of a draft takes the right to write to it.
            mode |= if is_draft || !tasks.is_empty() { OWNERS_RIGHTS } else { 0 };
            if (mode, &acls) != (copy.mode, &copy.acls) {
                (copy.mode, copy.acls) = (mode, acls);
                let meanwhile = CopyAttributes::new(copy, false, false);
                self.destination.stamp_folders(vec![(folder.clone(), meanwhile)]).await?;
            }
        }
        // The copies may need the room that these take.
        for removals in in_batches(tasks.extract_if(.., |task| matches!(task.deed, Deed::Remove)), |_| 0) {
            self.destination.perform(folder, removals).await?;
        }
        let mut findings = self.findings.lock();
        if needs_stamp && !std::mem::replace(will_be_stamped, true) {
            let is_anothers = self.destination.is_anothers(copy);
            let folders = if is_anothers { &mut findings.others_folders } else { &mut findings.folders };
            folders.push((folder.clone(), stamp.clone()));
        }
        // A link must wait for its file, which may be in any other batch.
        let links = tasks.extract_if(.., |task| matches!(task.deed, Deed::Link(..))).collect();
        findings.links.extend(batches(folder, links));
        next.extend(batches(folder, tasks));
        if !names.is_empty() {
            // Work is taken from the end, so this waits until the rest has begun.
            next.insert(0, Work::CompareOn(comparison));
        }
        Ok(next)
    }

    /// The names of the files whose copies look like them, and yet have other bytes.
    async fn differing_lookalikes(
        &self,
        folder: &str,
        originals: &BTreeMap<String, Facts>,
        copies: &BTreeMap<String, Facts>,
    ) -> Result<HashSet<String>> {
        if self.unchanged == Unchanged::SameSizeAndTime {
            return Ok(HashSet::new());
        }
        let lookalikes = originals.iter().filter_map(|(name, original)| {
            let copy = copies
                .get(name)
                .filter(|copy| copy.kind == Kind::File && copy.size > 0 && copy.looks_like(original))?;
            // The two may have been compared under another of their names.
            let is_known =
                self.findings.lock().first_names.get(&original.id).is_some_and(|it| it.kept == Some(copy.id));
            (!is_known).then(|| Lookalike { name: name.clone(), original: original.clone(), copy: copy.clone() })
        });
        let compare_batch = async |files: Vec<Lookalike>| {
            let names = Vec::from_iter(files.iter().map(|file| file.name.clone()));
            let bytes = files.iter().fold(0, |sum: u64, file| sum.saturating_add(file.original.size));
            self.progress.inc_length(bytes);
            let _turn = self.comparing.acquire().await?;
            let are_same = self.destination.have_same_bytes(folder, files).await?;
            self.progress.inc(bytes);
            anyhow::Ok(Vec::from_iter(
                names.into_iter().zip(are_same).filter(|(_, is_same)| !is_same).map(|(name, _)| name),
            ))
        };
        let batches = stream::iter(in_batches(lookalikes, |file| file.original.size));
        let differing: Vec<String> = batches.map(compare_batch).buffer_unordered(BATCHES_AT_ONCE).try_concat().await?;
        Ok(differing.into_iter().collect())
    }

    /// `copy` is what has the name in the destination, if that has the original's content.
    fn decide(&self, folder: &Seen, name: &str, original: Facts, copy: Option<&Facts>) -> Result<Option<Deed>> {
        let stamp = self.destination.stamp_for(&original)?;
        let is_stamped = copy.is_some_and(|copy| stamp.is_on(copy));
        // Another's file cannot be given a new mode or group, but it can be replaced.
        let copy = copy.filter(|copy| is_stamped || !self.destination.is_anothers(copy));
        let findings = &mut *self.findings.lock();
        // Stamping a copy would stamp its other names too. And two files must not stay one, though their bytes are equal.
        let may_keep = |copy: &&Facts| {
            let is_shared = copy.may_have_other_names && copy.kind != Kind::Dir;
            !is_shared || (is_stamped && *findings.kept_for.entry(copy.id).or_insert(original.id) == original.id)
        };
        let kept = copy.filter(may_keep).map(|copy| copy.id);
        let is_linked = original.kind != Kind::Dir && original.may_have_other_names;
        let state = (original.size, original.mtime_ns, original.ctime_ns);
        let deed = match is_linked.then(|| findings.first_names.entry(original.id)) {
            Some(Entry::Occupied(first)) => {
                let first = first.get();
                ensure!(
                    first.state == state,
                    "{} changed while it was being copied; run the command again to go on",
                    join(&first.folder.path, &first.name)
                );
                (kept.is_none() || kept != first.kept)
                    .then(|| Deed::Link(first.folder.clone(), first.name.clone(), original.kind))
            }
            entry => {
                if let Some(Entry::Vacant(first)) = entry {
                    first.insert(FirstName { folder: folder.clone(), name: name.to_owned(), state, kept });
                }
                match kept {
                    Some(id) => (!is_stamped).then_some(Deed::Restamp(original, id)),
                    None => Some(Deed::Copy(original)),
                }
            }
        };
        let bytes = deed.as_ref().map_or(0, bytes_of);
        self.progress.inc_length(bytes);
        findings.tally.copied_bytes = findings.tally.copied_bytes.saturating_add(bytes);
        *(if deed.is_some() { &mut findings.tally.copied } else { &mut findings.tally.unchanged }) += 1;
        Ok(deed)
    }
}

fn compare_below(folder: &Seen, name: &str) -> Work {
    Work::Compare(TreeFolder { path: join(&folder.path, name), parent: Some(folder.id) })
}

fn bytes_of(deed: &Deed) -> u64 {
    if let Deed::Copy(original) = deed { original.size } else { 0 }
}

fn batches(folder: &Seen, tasks: Vec<NameChange>) -> impl Iterator<Item = Work> {
    in_batches(tasks, |task| bytes_of(&task.deed)).into_iter().map(|tasks| Work::Perform(folder.clone(), tasks))
}

fn in_batches<T>(items: impl IntoIterator<Item = T>, bytes_of: impl Fn(&T) -> u64) -> Vec<Vec<T>> {
    let (mut batches, mut bytes) = (Vec::<Vec<T>>::new(), 0_u64);
    for item in items {
        bytes = bytes.saturating_add(bytes_of(&item));
        match batches.last_mut() {
            Some(batch) if batch.len() < BATCH_TASKS_MAX && bytes <= BATCH_BYTES_MAX => batch.push(item),
            _ => {
                bytes = bytes_of(&item);
                batches.push(vec![item]);
            }
        }
    }
    batches
}
