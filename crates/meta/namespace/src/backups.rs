//! The namespace's part in backups: the named snapshots that keep their blocks, the mark of an unfinished restore, and a
//! resumable depth-first walk that finds the paths of files whose blocks are lost.

use pactfs_store::Superseded;
use pactfs_types::backup::Manifest;
use pactfs_types::op::{BACKUP_SNAPSHOT_PREFIX, Kind, NamedSnapshot};
use pactfs_types::{BlockId, Error, InodeId, Result};
use serde::{Deserialize, Serialize};

use crate::named_pins::NAMED_PINS_MAX;
use crate::rows::extents::ExtentRow;
use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};
use crate::rows::{DirEntry, named_pin_key};
use crate::sequencer::Draft;

/// No user has this name, so only administrators can read a backup's snapshot.
const OWNER: &str = "pactfs:backups";

fn snapshot_name(backup: &str) -> String {
    format!("{BACKUP_SNAPSHOT_PREFIX}{backup}")
}

impl<'a> ReadView<'a> {
    pub fn backup(self, name: &str) -> Option<NamedSnapshot> {
        self.named_pin(&snapshot_name(name))
    }

    pub fn backups(self) -> impl Iterator<Item = NamedSnapshot> + 'a {
        self.scan(named_pin_key(BACKUP_SNAPSHOT_PREFIX).all()).map(|(_, pin)| pin)
    }

    pub fn unfinished_restore(self) -> Option<Manifest> {
        self.get(&Key::new(Table::Restore))
    }

    /// Fails unless a new backup could be kept under this name.
    pub fn check_room_for_backup(self, name: &str) -> Result<()> {
        pactfs_types::check_name(name)?;
        pactfs_types::check_name(&snapshot_name(name))?;
        if self.backup(name).is_some() {
            return Err(Error::exists(format!("a backup named {name} exists already; delete it, or give --name")));
        }
        if self.counters().named_pins >= NAMED_PINS_MAX {
            return Err(Error::no_space(format!("there are {NAMED_PINS_MAX} named snapshots already; delete some")));
        }
        Ok(())
    }

    /// The block that a superseded version refers to, if it is an extent's.
    pub fn block_of(version: &Superseded) -> Option<BlockId> {
        Key::from_bytes(&version.key).is_in(Table::Extent).then(|| decode::<ExtentRow>(&version.value).extent.block)
    }
}

impl Draft {
    /// The caller has the backup's position pinned until this batch is sealed, and has made sure that its name is free.
    pub fn keep_backup(&mut self, backup: &Manifest) {
        self.add_snapshot(NamedSnapshot {
            name: snapshot_name(&backup.name),
            position: backup.position,
            owner: OWNER.to_owned(),
            created_ms: backup.created_ms,
            expires_ms: None,
            only_for: Some(OWNER.to_owned()),
        });
    }

    /// For the rows of a backup that has just been loaded. They are from before its own snapshot was named.
    pub fn begin_restore(&mut self, backup: &Manifest) {
        self.keep_backup(backup);
        self.set(Key::new(Table::Restore), backup);
    }

    pub fn finish_restore(&mut self) {
        self.remove(Key::new(Table::Restore));
    }
}

/// How far a walk over all files has come. Folders that change meanwhile may be missed or seen twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TreeWalk {
    /// From the root down, each folder and the last of its names that was taken.
    folders: Vec<(InodeId, Option<String>)>,
    /// The file that this path names, if its extents have been looked at only up to an offset.
    file: Option<(InodeId, u64)>,
}

impl Default for TreeWalk {
    fn default() -> Self {
        Self { folders: vec![(InodeId::ROOT, None)], file: None }
    }
}

impl TreeWalk {
    pub fn is_done(&self) -> bool {
        self.folders.is_empty()
    }

    /// Looks at about so many names and extents, and returns the paths of the files that have a lost block.
    pub fn advance(&mut self, view: ReadView, mut budget: usize, is_lost: impl Fn(BlockId) -> bool) -> Vec<String> {
        let mut paths = Vec::new();
        while budget > 0 {
            budget -= 1;
            if let Some((file, offset)) = self.file.take() {
                for extent in view.extents(file, offset..view.size(file)) {
                    if is_lost(extent.block) {
                        let names =
                            self.folders.iter().flat_map(|(_, name)| ["/", name.as_deref().unwrap_or_default()]);
                        let path: String = names.collect();
                        budget = budget.saturating_sub(path.len() / 16);
                        paths.push(path);
                        break;
                    } else if budget == 0 {
                        self.file = Some((file, extent.end()));
                        break;
                    }
                    budget -= 1;
                }
                continue;
            }
            let Some((folder, last)) = self.folders.last_mut() else { break };
            let Some((key, row)) = view.rows_expecting(1, DirEntry::after(*folder, last.as_deref())).next() else {
                self.folders.pop();
                continue;
            };
            *last = Some(DirEntry::name(&key).to_owned());
            let entry: DirEntry = decode(&row.value);
            if entry.kind == Kind::Dir {
                self.folders.push((entry.inode, None));
            } else if entry.kind == Kind::File {
                self.file = Some((entry.inode, 0));
            }
        }
        paths
    }
}
