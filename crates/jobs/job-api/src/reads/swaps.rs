//! Resuming compares by path, and knows a folder only by what is in it. The fold knows it by inode.
//!
//! So where others have put one folder in another's place, resuming records the *swap*, and the fold carries all that it knows of
//! the old one over to the new. Nothing is forgotten: each name and listing is still expected at the path that it had.
//! A folder that the job has itself put there, or has written anywhere below, is never swapped, since those writes went with it.

use std::collections::{HashMap, HashSet};

use pactfs_types::op::Stat;
use pactfs_types::used_rows::{NameRow, Occupant};
use pactfs_types::{FsPath, InodeId, Result};

use super::digests::{Ask, find};
use super::rows::{JobRows, Slot};

impl JobRows {
    /// The names that have another folder in `now`, each with that folder, but in the one that the map has above it.
    pub async fn swaps(&self, now: &impl Ask) -> Result<Vec<NameRow>> {
        let (mut swaps, mut level) = (Vec::new(), vec![(InodeId::ROOT, FsPath::root())]);
        let mut reached = HashSet::from([InodeId::ROOT]);
        while !level.is_empty() {
            let (mut names, mut paths) = (Vec::new(), Vec::new());
            for (above, path) in std::mem::take(&mut level) {
                for name in self.folders.get(&above).into_iter().flat_map(|folder| folder.names.keys()) {
                    let Some(old) = self.folder_at(above, name).filter(|&old| reached.insert(old)) else { continue };
                    let Ok(path) = path.join(name) else { continue };
                    names.push((above, name, old));
                    paths.push(path);
                }
            }
            find(now, &paths, |index, found| {
                if let Ok(occupant @ Occupant::Folder(new)) = found.as_ref().map(Stat::occupant) {
                    let (folder, name, old) = names[index];
                    swaps.extend((new != old).then(|| NameRow { folder, name: name.clone(), occupant }));
                    level.push((old, paths[index].clone()));
                }
            })
            .await?;
        }
        Ok(swaps)
    }

    /// All at once, since two folders may have changed places.
    pub(super) fn swap(&mut self, swaps: &[&NameRow]) {
        let (written, mut moves) = (self.folders_written_below(), HashMap::new());
        for &row in swaps {
            let (Some(old), Occupant::Folder(new)) = (self.folder_at(row.folder, &row.name), row.occupant) else {
                continue;
            };
            if !written.contains(&old) && self.folders[&row.folder].names[&row.name].written.is_none() {
                moves.insert(new, (old, row));
            }
        }
        // What is known of a folder that stays must not be overwritten.
        let leaving = HashSet::<_>::from_iter(moves.values().map(|(old, _)| *old));
        let stays = |new: &InodeId| self.folders.contains_key(new) && !leaving.contains(new);
        let mut staying = Vec::from_iter(moves.keys().copied().filter(stays));
        while let Some(folder) = staying.pop() {
            staying.extend(moves.remove(&folder).map(|(old, _)| old));
        }
        for (_, row) in moves.values() {
            if let Some(slot) = self.folders.get_mut(&row.folder).and_then(|folder| folder.names.get_mut(&row.name)) {
                slot.occupant = row.occupant;
            }
        }
        let take =
            |(&new, (old, _)): (&InodeId, &(InodeId, _))| (new, self.folders.remove(old), self.notes.remove(old));
        for (new, folder, note) in Vec::from_iter(moves.iter().map(take)) {
            self.folders.extend(folder.map(|folder| (new, folder)));
            self.notes.extend(note.map(|note| (new, note)));
        }
        let new_of = HashMap::<_, _>::from_iter(moves.iter().map(|(&new, &(old, _))| (old, new)));
        for (above, _) in self.folders.values_mut().filter_map(|folder| folder.place.as_mut()) {
            *above = new_of.get(above).copied().unwrap_or(*above);
        }
    }

    /// A name that no task has looked at is known because one has tried to write there.
    fn folders_written_below(&self) -> HashSet<InodeId> {
        let is_written = |slot: &Slot| {
            let file = slot.occupant.inode().and_then(|inode| self.files.get(&inode));
            !slot.is_looked_at || slot.written.is_some() || file.is_some_and(|file| file.is_rewritten)
        };
        let mut written = HashSet::new();
        for (&folder, _) in self.folders.iter().filter(|(_, folder)| folder.names.values().any(is_written)) {
            let mut above = Some(folder);
            while let Some(folder) = above.filter(|&folder| written.insert(folder)) {
                above = self.folders.get(&folder).and_then(|folder| Some(folder.place.as_ref()?.0));
            }
        }
        written
    }

    /// The folder that has this name, unless a task has since found it elsewhere.
    fn folder_at(&self, above: InodeId, name: &str) -> Option<InodeId> {
        let Occupant::Folder(folder) = self.folders.get(&above)?.names.get(name)?.occupant else { return None };
        let (there, known) = self.folders.get(&folder)?.place.as_ref()?;
        ((*there, &known[..]) == (above, name)).then_some(folder)
    }
}
