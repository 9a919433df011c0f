//! Comparing two named snapshots.
//!
//! The coordinator says which inodes have changed, and which folders lie above them. We then list those folders in both
//! snapshots side by side, and fetch attributes only for the names that may differ. Names come from ordinary listings alone, so
//! the user sees exactly what `--at` shows them. Each request stands by itself, so a failover loses no progress.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{try_join, try_join_all};
use pactfs_types::op::{Answer, Detail, Entry, Kind, Listing, NamedSnapshot, Op, PAGE_MAX, Stat, held_path};
use pactfs_types::snapshots::ChangeCursor;
use pactfs_types::{Error, ErrorKind, Format, FsPath, InodeId, Result};

use super::client::Client;
use super::files::Files;
use crate::link::errors::unexpected;

/// About 100 MB. After more changes than this, everything is compared.
const CHANGED_INODES_MAX: usize = 2 << 20;
const FOLDERS_AT_ONCE: usize = 32;
/// Names this close together have their attributes fetched by one listing.
const GAP_MAX: usize = 8;

/// How [`Client::diff_snapshots`] finds the differences. Both ways give the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Lists only the folders that have a change at or below them.
    Quick,
    /// Compares the attributes of every name.
    Full,
}

/// A name that was added, removed or changed. A file has changed if it is another file, or if its bytes, attributes or extended
/// attributes have been written, or its count of links differs. A folder has also changed if its names have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// Renames can make it longer than an [`FsPath`] may be.
    pub path: String,
    /// `None` if it was added.
    pub old: Option<Stat>,
    /// `None` if it was removed.
    pub new: Option<Stat>,
}

/// A comparison under way. Made by [`Client::diff_snapshots`].
pub struct SnapshotDiff {
    present: Files,
    snapshots: [NamedSnapshot; 2],
    /// `None` if any inode may have changed.
    changed: Option<BTreeSet<InodeId>>,
    /// Whether `changed` has every folder above its files.
    has_all_folders: bool,
    found: Vec<Difference>,
    unvisited: Vec<Visit>,
    closed_folders: u64,
    folder_path_bytes_max: usize,
}

/// What is left to compare of the folders at one path.
#[derive(Clone)]
struct Visit {
    path: String,
    folders: [Option<Folder>; 2],
    after: Option<String>,
}

/// A folder in one snapshot.
#[derive(Clone)]
struct Folder {
    files: Files,
    inode: InodeId,
    /// The folders to hold first, if it lies deeper than a path can go.
    holds: Vec<FsPath>,
    path: FsPath,
}

impl Client {
    /// Begins to compare what two named snapshots have at and below `top`. A tree that was moved shows as all its names removed
    /// and added. Notes and the system folder are left out. If `top` is a link, it is followed.
    pub async fn diff_snapshots(&self, old: &str, new: &str, top: &FsPath, method: Method) -> Result<SnapshotDiff> {
        let all = self.snapshots().await?;
        let named = |name: &str| all.iter().find(|it| it.name == name).cloned().ok_or_else(|| missing(name));
        let mut diff = SnapshotDiff {
            present: self.files(),
            snapshots: [named(old)?, named(new)?],
            changed: None,
            has_all_folders: true,
            found: Vec::new(),
            unvisited: Vec::new(),
            closed_folders: 0,
            folder_path_bytes_max: usize::MAX,
        };
        let sides = [self.at(old), self.at(new)];
        let links = <[_; 2]>::from(try_join(if_any(sides[0].lstat(top)), if_any(sides[1].lstat(top))).await?);
        let mut stats = links.clone();
        for (files, stat) in
            sides.iter().zip(&mut stats).filter(|(_, it)| it.as_ref().is_some_and(|it| it.kind == Kind::Symlink))
        {
            match if_any(files.stat(top)).await {
                Err(error) if error.kind == ErrorKind::Denied => diff.closed_folders = 1,
                end => *stat = end?.or(stat.take()),
            }
        }
        if diff.closed_folders > 0 {
            stats = links.clone();
        }
        if stats == [None, None] {
            return Err(Error::not_found(format!("neither {old} nor {new} has {top}")));
        }
        if method == Method::Quick && self.status().await?.format >= Format(4) {
            diff.ask_what_changed().await?;
        }
        let folders = [0, 1].map(|side| {
            let inode = stats[side].as_ref().filter(|stat| stat.kind == Kind::Dir)?.inode;
            Some(Folder { files: sides[side].clone(), inode, holds: Vec::new(), path: top.clone() })
        });
        diff.unvisited.push(Visit { path: top.as_str().trim_end_matches('/').to_owned(), folders, after: None });
        diff.found.extend(difference(top.to_string(), stats).or(difference(top.to_string(), links)));
        Ok(diff)
    }
}

impl SnapshotDiff {
    /// A folder whose path is longer than this is compared, but nothing in it.
    pub fn not_below_paths_over(self, bytes: usize) -> Self {
        Self { folder_path_bytes_max: bytes, ..self }
    }

    /// Some more differences, or `None` after the last. A folder comes before what is in it, and there is no other order.
    /// The call can be repeated after an error.
    pub async fn next_page(&mut self) -> Result<Option<Vec<Difference>>> {
        while self.found.is_empty() && !self.unvisited.is_empty() {
            let rest = self.unvisited.len().saturating_sub(FOLDERS_AT_ONCE);
            let pages =
                try_join_all(Vec::from_iter(self.unvisited[rest..].iter().map(|it| self.compare_if_open(it)))).await?;
            self.unvisited.truncate(rest);
            for page in pages {
                self.closed_folders += u64::from(page.is_none());
                let (found, visits) = page.unwrap_or_default();
                self.found.extend(found);
                self.unvisited.extend(visits);
            }
        }
        if !self.found.is_empty() {
            return Ok(Some(std::mem::take(&mut self.found)));
        }
        // Every request went by name, and another snapshot may have taken that.
        let all = self.present.snapshots().await?;
        self.snapshots.iter().find(|it| !all.contains(it)).map_or(Ok(None), |gone| Err(missing(&gone.name)))
    }

    /// How many folders have been left out so far, because the user may not list them in both snapshots.
    pub fn closed_folders(&self) -> u64 {
        self.closed_folders
    }

    async fn ask_what_changed(&mut self) -> Result<()> {
        let [old, new] = &self.snapshots;
        let (earlier, later) = if old.position <= new.position { (old, new) } else { (new, old) };
        let (later, mut changed, mut next) = (self.present.at(&later.name), BTreeSet::new(), Some(ChangeCursor::Start));
        while let Some(cursor) = next {
            let answer = later.run(vec![Op::ChangedSince { snapshot: earlier.name.clone(), cursor }]).await?.pop();
            let Some(Answer::Changed(page)) = answer else { return Err(unexpected()) };
            changed.extend(page.inodes);
            if page.is_unknown || changed.len() > CHANGED_INODES_MAX {
                return Ok(());
            }
            self.has_all_folders &= !page.lacks_folders;
            next = page.next;
        }
        self.changed = Some(changed);
        Ok(())
    }

    fn may_differ(&self, old: Option<&Entry>, new: Option<&Entry>) -> bool {
        let (Some(changed), Some(old), Some(new)) = (&self.changed, old, new) else { return true };
        old.inode != new.inode || changed.contains(&new.inode) || (new.kind == Kind::Dir && !self.has_all_folders)
    }

    async fn compare_if_open(&self, visit: &Visit) -> Result<Option<(Vec<Difference>, Vec<Visit>)>> {
        match self.compare(visit).await {
            Err(error) if error.kind == ErrorKind::Denied => Ok(None),
            page => page.map(Some),
        }
    }

    /// Compares one page of names.
    async fn compare(&self, visit: &Visit) -> Result<(Vec<Difference>, Vec<Visit>)> {
        let listings = <[_; 2]>::from(try_join(visit.names(0), visit.names(1)).await?);
        let end = listings.iter().filter(|it| it.more).filter_map(|it| Some(&it.entries.last()?.name)).min();
        let mut places = BTreeMap::<&str, [Option<usize>; 2]>::new();
        for (side, listing) in listings.iter().enumerate() {
            let entries = listing.entries.iter().take_while(|entry| end.is_none_or(|end| entry.name <= *end));
            entries.enumerate().for_each(|(index, entry)| places.entry(&entry.name).or_default()[side] = Some(index));
        }
        let entry = |side: usize, index: Option<usize>| Some(&listings[side].entries[index?]);
        places.retain(|_, [old, new]| self.may_differ(entry(0, *old), entry(1, *new)));

        let wanted = [0, 1].map(|side| Vec::from_iter(places.values().filter_map(|indexes| indexes[side])));
        let [old, new] = [0, 1].map(|side| visit.stats(side, &listings[side].entries, &wanted[side]));
        let mut fetched = <[_; 2]>::from(try_join(old, new).await?);
        let mut found = Vec::new();
        let mut visits = Vec::from_iter(end.map(|end| Visit { after: Some(end.clone()), ..visit.clone() }));
        for name in places.into_keys() {
            let (path, stats) = (format!("{}/{name}", visit.path), fetched.each_mut().map(|stats| stats.remove(name)));
            let folders = [0, 1].map(|side| visit.folders[side].as_ref()?.child(name, stats[side].as_ref()?));
            if folders.iter().any(Option::is_some) && path.len() <= self.folder_path_bytes_max {
                visits.push(Visit { path: path.clone(), folders, after: None });
            }
            found.extend(difference(path, stats));
        }
        Ok((found, visits))
    }
}

impl Visit {
    async fn names(&self, side: usize) -> Result<Listing> {
        let Some(folder) = &self.folders[side] else { return Ok(Listing { entries: Vec::new(), more: false }) };
        folder.list(vec![(self.after.clone(), PAGE_MAX)], Detail::Names).await?.pop().ok_or_else(unexpected)
    }

    /// The attributes of at least those `entries` whose indexes are `wanted`.
    async fn stats(&self, side: usize, entries: &[Entry], wanted: &[usize]) -> Result<BTreeMap<String, Stat>> {
        let (mut stats, mut wanted) = (BTreeMap::new(), wanted.to_vec());
        // A listing may end early, but has at least one name.
        while let Some(folder) = self.folders[side].as_ref().filter(|_| !wanted.is_empty()) {
            let ranges = Vec::from_iter(wanted.chunk_by(|a, b| b - a <= GAP_MAX).map(|run| {
                let before = entries[..run[0]].last().map(|entry| &entry.name).or(self.after.as_ref());
                (before.cloned(), (run[run.len() - 1] - run[0] + 1) as u32)
            }));
            for entry in folder.list(ranges, Detail::Stats).await?.into_iter().flat_map(|listing| listing.entries) {
                stats.insert(entry.name, entry.stat.ok_or_else(unexpected)?);
            }
            if !stats.contains_key(&entries[wanted[0]].name) {
                return Err(Error::not_found("a snapshot was replaced while it was being compared"));
            }
            wanted.retain(|&index| !stats.contains_key(&entries[index].name));
        }
        Ok(stats)
    }
}

impl Folder {
    /// Each range is so many names after one.
    async fn list(&self, ranges: Vec<(Option<String>, u32)>, detail: Detail) -> Result<Vec<Listing>> {
        let mut steps = Vec::from_iter(self.holds.iter().map(|path| vec![Op::HoldFolder { path: path.clone() }]));
        steps.push(
            ranges
                .into_iter()
                .map(|(after, limit)| Op::List { path: self.path.clone(), after, limit, detail })
                .collect(),
        );
        let mut results = self.files.run_steps(steps).await?.into_iter().collect::<Result<Vec<_>>>()?;
        let listing = |answer| if let Answer::Listing(listing) = answer { Ok(listing) } else { Err(unexpected()) };
        results.pop().ok_or_else(unexpected)?.into_iter().map(listing).collect()
    }

    fn child(&self, name: &str, stat: &Stat) -> Option<Self> {
        let mut child = (stat.kind == Kind::Dir).then(|| Self { inode: stat.inode, ..self.clone() })?;
        child.path = self.path.join(name).unwrap_or_else(|_| {
            child.holds.push(self.path.clone());
            held_path(self.inode).join(name).expect("a held path is short, and the name was listed")
        });
        Some(child)
    }
}

/// A path through a link that loops is invalid, and leads nowhere.
async fn if_any(stat: impl Future<Output = Result<Stat>>) -> Result<Option<Stat>> {
    match stat.await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::Invalid) => {
            Ok(None)
        }
        stat => stat.map(Some),
    }
}

fn difference(path: String, [old, new]: [Option<Stat>; 2]) -> Option<Difference> {
    (old != new).then_some(Difference { path, old, new })
}

fn missing(name: &str) -> Error {
    Error::not_found(format!("there is no snapshot named {name:?}; `pactfs snapshot list` shows them"))
}
