//! A file's count of links, and how many copies of it are wanted. Every lookup tells a task both.
//!
//! Tasks link one file side by side without a conflict, so its counts have no order. But their changes add up: the count in the
//! job's snapshot and the job's own gains and losses must give the count at its end.

use std::collections::{BTreeMap, HashMap};

use pactfs_client::Aspect;
use pactfs_types::op::{Answer, Entry, Kind, Op, REMOVED_FOLDER, SYSTEM_FOLDER, Stat};
use pactfs_types::used_rows::{Occupant, storage_digest};
use pactfs_types::{FsPath, InodeId, Position, Result};
use serde::{Deserialize, Serialize};

use super::digests::{Ask, each, find, list};
use super::rows::JobRows;

/// The most memory for the paths of the folders in which names are counted.
const FOLDERS_BYTES_MAX: usize = 128 << 20;

/// Since format 7.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Counts {
    /// It is 1 for all but files.
    pub links: u32,
    pub storage: u64,
}

impl Counts {
    pub fn of(stat: &Stat) -> Self {
        Self {
            links: if stat.kind == Kind::File { stat.links } else { 1 },
            storage: storage_digest(stat.copies, stat.coding),
        }
    }
}

/// How many names each of the `wanted` files has at and below the `tops`. It stops early in too wide a tree, and then the
/// counts that rest on it do not add up, which makes the job stale.
pub(super) async fn count_names(
    files: &impl Ask,
    tops: Vec<FsPath>,
    wanted: impl IntoIterator<Item = InodeId>,
) -> Result<HashMap<InodeId, u32>> {
    let mut names = HashMap::<_, u32>::from_iter(wanted.into_iter().map(|inode| (inode, 0)));
    let (mut folders, mut bytes) = (Vec::new(), 0);
    if names.is_empty() {
        return Ok(names);
    }
    find(files, &tops, |index, found| match found {
        Ok(stat) if stat.kind == Kind::Dir => folders.push(tops[index].clone()),
        Ok(stat) => _ = names.entry(stat.inode).and_modify(|count| *count += 1),
        Err(_) => {}
    })
    .await?;
    while let Some(folder) = folders.pop() {
        let visit = |entry: &Entry| {
            names.entry(entry.inode).and_modify(|count| *count += 1);
            if entry.kind == Kind::Dir && bytes <= FOLDERS_BYTES_MAX {
                bytes += folder.as_str().len() + entry.name.len() + size_of::<FsPath>();
                folders.extend(folder.join(&entry.name));
            }
        };
        list(files, &folder, Aspect::Names, None, visit).await?;
    }
    Ok(names)
}

impl JobRows {
    /// The first of these inodes whose counts others have changed. Each comes with its index, its counts in the job's snapshot
    /// if it is there, and its counts now. Links count only for the indexes below `lasting`.
    pub(super) async fn first_with_new_counts(
        &self,
        now: &impl Ask,
        pinned_at: Position,
        lasting: usize,
        inodes: Vec<(usize, InodeId, Option<Counts>, Counts)>,
    ) -> Result<Option<usize>> {
        if self.attributes.lacks_counts {
            return Ok(None);
        }
        let mut doubtful = Vec::new();
        for (index, inode, then, now) in inodes {
            let storage = self.attributes.storage_left(inode).or(then.map(|then| then.storage));
            let gained = self.attributes.links_gained.get(&inode).copied().unwrap_or_default();
            let lost = gained.saturating_add(then.map_or(1, |then| i64::from(then.links)) - i64::from(now.links));
            if storage.is_some_and(|storage| storage != now.storage) {
                return Ok(Some(index));
            }
            doubtful.extend((index < lasting && (lost != 0 || now.links > 1)).then_some((index, inode, lost)));
        }
        let tops = if doubtful.is_empty() { Vec::new() } else { self.removed_trees(now, pinned_at).await? };
        let removed = count_names(now, tops, doubtful.iter().map(|it| it.1)).await?;
        let is_explained =
            |counted: i64, lost| counted == lost || (counted < lost && self.attributes.has_uncounted_tree);
        Ok(doubtful.into_iter().find(|(_, inode, lost)| !is_explained(removed[inode].into(), *lost)).map(|it| it.0))
    }

    /// Where the trees are kept that tasks have removed `since`. No task's record says what names those held.
    async fn removed_trees(&self, now: &impl Ask, since: Position) -> Result<Vec<FsPath>> {
        let trees = BTreeMap::from_iter(self.losses.iter().filter_map(|loss| match (loss.occupant, &loss.kept) {
            (Occupant::Folder(inode), Some(kept)) if loss.position > since => Some((inode, kept)),
            _ => None,
        }));
        let finding = trees.iter().map(|(&inode, &kept)| Op::Find { inode, seen_at: kept.clone() });
        let mut places =
            Vec::from_iter(each(now, finding.collect()).await?.into_iter().filter_map(|found| match found {
                Ok(Answer::Path(place)) if place.names().take(2).eq([SYSTEM_FOLDER, REMOVED_FOLDER]) => Some(place),
                _ => None,
            }));
        // One that was moved into another before that was removed must not be counted twice.
        places.sort_by(|one, other| one.names().cmp(other.names()));
        places.dedup_by(|later, earlier| later.below(earlier).is_some());
        Ok(places)
    }
}
