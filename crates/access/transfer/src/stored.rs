//! A tree in pactfs, as a listing shows it.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use pactfs_client::Files;
use pactfs_types::FsPath;
use pactfs_types::op::{Answer, Detail, Kind, Op, PAGE_MAX, REMOVED_FOLDER, SYSTEM_FOLDER, Stat};
use parking_lot::RwLock;

use crate::facts::{Facts, FileId, Storage};
use crate::listing::{Entries, Listing};
use crate::tree::{SourceTree, TreeFolder, split};

#[derive(Clone)]
pub struct StoredTree {
    pub files: Files,
    pub top: FsPath,
    /// The names that an [update](crate::update) is making elsewhere for now, each with where.
    detours: Arc<RwLock<HashMap<String, FsPath>>>,
}

impl StoredTree {
    pub fn new(files: &Files, top: FsPath) -> Self {
        Self { files: files.clone(), top, detours: Arc::default() }
    }

    pub fn path(&self, below: &str) -> pactfs_types::Result<FsPath> {
        self.detour_of(below).map_or_else(|| self.top.join(below), |(place, rest)| place.join(rest))
    }

    pub fn detour(&self, below: String, place: FsPath) {
        self.detours.write().insert(below, place);
    }

    pub fn is_detoured(&self, below: &str) -> bool {
        self.detour_of(below).is_some()
    }

    /// The detour that this path takes, and the rest of the path.
    fn detour_of<'p>(&self, below: &'p str) -> Option<(FsPath, &'p str)> {
        let (detours, mut ends) = (self.detours.read(), below.match_indices('/').map(|it| it.0).chain([below.len()]));
        ends.find_map(|end| Some((detours.get(&below[..end])?.clone(), below[end..].trim_start_matches('/'))))
    }

    /// Fails its step unless the path still leads to `id`.
    pub fn expect(&self, below: &str, id: FileId) -> pactfs_types::Result<Op> {
        let FileId::Stored(inode) = id else { unreachable!("it was listed here") };
        Ok(Op::Expect { path: self.path(below)?, inode })
    }
}

impl SourceTree for StoredTree {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        let (path, mut entries, mut after) = (self.path(&folder.path)?, Entries::default(), None);
        let parent = folder.parent.map(|id| self.expect(split(&folder.path).0, id)).transpose()?;
        let stat = Op::Stat { path: path.clone(), follow: false };
        // A name that a job has kept does not count among its file's links.
        let is_kept = path.names().take(2).eq([SYSTEM_FOLDER, REMOVED_FOLDER]);
        loop {
            let list = Op::List { path: path.clone(), after, limit: PAGE_MAX, detail: Detail::Stats };
            let mut answers = self.files.run(parent.iter().cloned().chain([stat.clone(), list]).collect()).await?;
            let (Some(Answer::Listing(page)), Some(Answer::Stat(itself))) = (answers.pop(), answers.pop()) else {
                bail!("the listing of {path} makes no sense");
            };
            ensure!(itself.kind == Kind::Dir, "{path} is a symbolic link; name the folder that it leads to");
            after = page.entries.last().map(|last| last.name.clone());
            for entry in page.entries {
                let Some(stat) = entry.stat else { bail!("you may not look into {path}") };
                let found = facts(stat);
                entries
                    .push(entry.name, Facts { may_have_other_names: found.may_have_other_names || is_kept, ..found });
            }
            if !page.more {
                return Ok(Listing { itself: facts(itself), entries });
            }
        }
    }
}

pub fn facts(
    Stat { kind, size, mode, acls, mtime_ns, ctime_ns, owner, group, target, copies, coding, inode, links, .. }: Stat,
) -> Facts {
    let size = if kind == Kind::File { size } else { 0 };
    Facts {
        kind,
        size,
        mode,
        acls,
        mtime_ns,
        ctime_ns,
        owner,
        group,
        target,
        storage: Storage { copies, coding },
        id: FileId::Stored(inode),
        may_have_other_names: links != 1,
    }
}
