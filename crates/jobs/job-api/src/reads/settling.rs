//! Turning a job's [rows](JobRows) into the record that outlasts it.
//!
//! A row that the root still leads to is recorded by its path. A file or a tree that the job has read and then removed is
//! compared once, now, where it is kept. After that its rows leave the map, since they go when the job publishes.
//! The same goes for the output that publishing replaces.

use std::collections::{BTreeMap, HashSet};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Answer, Op, Stat};
use pactfs_types::site::SITE_SETTING;
use pactfs_types::used_rows::{NameRow, Occupant};
use pactfs_types::{FsPath, InodeId, Position, Result};

use super::digests::{Ask, Found, NOTHING, Thing, each, find, hash, output_in};
use super::exploring::Exploration;
use super::rows::{JobRows, Slot};
use super::settled::Baseline;
use super::settled::{BYTES_MAX, PATH_OVERHEAD_BYTES, Settled, is_accepted};

pub struct Ending<'a> {
    /// If the job is about to publish it.
    pub output: Option<&'a FsPath>,
    /// Its snapshot. What it had removed by then was compared when it failed.
    pub pinned_at: Position,
    /// The paths at which changes between two tasks do not count.
    pub accepted: &'a [FsPath],
}

/// What is known of one tree, by path.
#[derive(Default)]
struct Tree {
    record: Settled,
    mixed: Vec<Look>,
    inodes: HashSet<InodeId>,
    unexplored: Vec<(FsPath, Position)>,
    /// The first thing that the job has both read and written.
    changed_by_job: Option<FsPath>,
}

impl JobRows {
    /// `now` must show one snapshot and `pinned` the job's own, both with the submitter's rights.
    pub async fn settle(
        &mut self,
        now: &impl Ask,
        pinned: &impl Ask,
        Ending { output, pinned_at, accepted }: Ending<'_>,
    ) -> Result<Settled> {
        let partial = || Ok(Settled::partial());
        if self.lacks_tasks || self.lacks_reads {
            return partial();
        }
        let output = match output {
            Some(output) => Some(self.learn_of_output(output, now).await?),
            None => None,
        };
        let (root, mut bytes) = (Occupant::Folder(InodeId::ROOT), 0);
        let live = self.tree(root, &FsPath::root(), output.as_ref(), now, &mut bytes).await?;
        let Some(Tree { mut record, mut mixed, inodes, unexplored, changed_by_job }) = live else { return partial() };
        let mut baseline = changed_by_job.map_or_else(|| self.baseline(pinned_at), Baseline::ChangedByJob);
        if output.is_some() && baseline != Baseline::Snapshot(pinned_at) {
            return Ok(Settled { baseline, ..Settled::default() });
        }
        let Some(mut removed) = self.changes_in_removed(&inodes, pinned_at, now, &mut bytes).await? else {
            return partial();
        };
        for (occupant, path) in &self.displaced {
            let Some(behind) = self.tree(*occupant, path, output.as_ref(), now, &mut bytes).await? else {
                return partial();
            };
            record.expected.extend(behind.record.expected);
            mixed.extend(behind.mixed);
            // Nothing tells what tasks reached through a link, or what a new one leads to.
            mixed.extend((!matches!(occupant, Occupant::Folder(_))).then(|| Look::At(path.clone(), Aspect::Name)));
        }
        let exploration = Exploration::new(self, now, (pinned, pinned_at), bytes);
        let Some(explored) = exploration.run(unexplored).await? else { return partial() };
        record.expected.extend(explored.expected);
        mixed.extend(explored.mixed);
        if let Some(output) = &output {
            let replaced = record.split_off(output);
            removed.extend(replaced.changed(now).await?.into_iter().cloned());
            baseline = replaced.first_newer(now, pinned_at, &[]).await?.cloned().map_or(baseline, Baseline::Outdated);
        }
        record.meddled = mixed.into_iter().chain(removed).find(|look| !is_accepted(look, accepted));
        record.expected.extend(self.carried.iter().cloned());
        if record.expected.is_empty() {
            record.passed.clear();
        } else if self.has_met_link() {
            // The site path decides where absolute links lead. A cluster may have none.
            let path: FsPath = SITE_SETTING.parse()?;
            if let Some(Ok(Answer::Note(site))) = each(now, vec![Op::ReadNote { path: path.clone() }]).await?.pop()
                && !site.is_empty()
            {
                record.expected.insert((Look::At(path, Aspect::Note), hash(&site)));
            }
        }
        Ok(Settled { output, baseline, ..record })
    }

    /// For a job that has changed nothing that it read.
    fn baseline(&self, pinned_at: Position) -> Baseline {
        let obstacle = self.carried.iter().find_map(|(look, _)| match look {
            Look::Snapshot(None) => None,
            Look::Snapshot(Some(name)) => Some(Baseline::ReadInSnapshot(name.clone())),
            // Only an old release records these.
            Look::At(..) | Look::SnapshotRights(..) => Some(Baseline::Unknown),
        });
        obstacle.unwrap_or(Baseline::Snapshot(pinned_at))
    }

    fn has_met_link(&self) -> bool {
        let mut slots = self.folders.values().flat_map(|folder| folder.names.values());
        slots.any(|slot| matches!(slot.occupant, Occupant::Link(_)))
    }

    /// Gives `output` with no link on the way. A listing of its folder is to leave it out, so this learns what has its name.
    async fn learn_of_output(&mut self, output: &FsPath, now: &impl Ask) -> Result<FsPath> {
        let mut output = output.clone().without_final_slash();
        let above = Vec::from_iter(std::iter::successors(output.parent(), FsPath::parent));
        let found = each(now, above.iter().map(|path| Op::Stat { path: path.clone(), follow: true }).collect()).await?;
        if let Some((path, Ok(Answer::Stat(stat)))) = above.into_iter().zip(found).find(|(_, found)| found.is_ok()) {
            let rest = output.below(&path).unwrap_or_default().to_owned();
            if let Some(Ok(Answer::Path(real))) =
                each(now, vec![Op::Find { inode: stat.inode, seen_at: path }]).await?.pop()
            {
                output = real.join(&rest).unwrap_or(output);
            }
        }
        let (Some(parent), Some(name)) = (output.parent(), output.name()) else { return Ok(output) };
        let mut occupants = [Occupant::Nothing; 2];
        let note =
            |index: usize, found: Found| occupants[index] = found.as_ref().map_or(Occupant::Nothing, Stat::occupant);
        find(now, &[parent, output.clone()], note).await?;
        if let [Occupant::Folder(folder), occupant] = occupants
            && self.folders.get(&folder).is_some_and(|it| it.listing().is_some() && !it.names.contains_key(name))
        {
            self.see_name(&NameRow { folder, name: name.to_owned(), occupant }, false, Position::default());
        }
        Ok(output)
    }

    /// All that is known at and below `top`, which is at `path`. Gives nothing if that is too much, or too deep.
    async fn tree(
        &self,
        top: Occupant,
        path: &FsPath,
        output: Option<&FsPath>,
        now: &impl Ask,
        bytes: &mut usize,
    ) -> Result<Option<Tree>> {
        let (mut tree, mut files, mut folders) = (Tree::default(), Vec::new(), vec![(top, path.clone())]);
        while let Some((Occupant::Folder(id), above)) = folders.pop() {
            let Some(folder) = self.folders.get(&id).filter(|_| tree.inodes.insert(id)) else { continue };
            self.add_note(&mut tree, id, &above);
            if let Some(sum) = folder.listing() {
                let share = |name| Some(folder.names.get(name)?.occupant.share(name));
                let left_out = output_in(output, &above).and_then(share).unwrap_or_default();
                tree.record.expected.insert((Look::At(above.clone(), Aspect::Names), sum - left_out));
                tree.mixed.extend(folder.is_mixed.then(|| Look::At(above.clone(), Aspect::Names)));
            }
            for (name, &slot @ Slot { occupant, .. }) in &folder.names {
                *bytes += above.as_str().len() + name.len() + PATH_OVERHEAD_BYTES;
                let Some(path) = above.join(name).ok().filter(|_| *bytes <= BYTES_MAX) else { return Ok(None) };
                if let (Occupant::Folder(inode), Some(since)) = (occupant, slot.unexplored_since)
                    && (slot.was_seen || (slot.was_missed && self.transactions.contains(&inode.txn)))
                {
                    tree.unexplored.push((path.clone(), since));
                }
                let below = occupant.inode().and_then(|inode| self.folders.get(&inode));
                let place = below.and_then(|below| below.place.as_ref());
                // A missing folder has the digest of an empty listing.
                let is_listed = below.is_some_and(|below| below.listing().is_some());
                let has_moved = place.is_some_and(|(there, known)| (*there, known) != (id, name));
                let (is_watched, thing) =
                    (slot.is_looked_at || is_listed || self.is_read(occupant), Thing::from(occupant));
                let is_changed_by_job = match slot.written {
                    Some(_) => is_watched || folder.listing().is_some(),
                    None => is_watched && self.has_changed(occupant),
                };
                // Publication makes these names.
                let is_missed_output = occupant == Occupant::Nothing
                    && slot.is_looked_at
                    && output.is_some_and(|it| it.below(&path).is_some());
                if is_changed_by_job || is_missed_output {
                    tree.changed_by_job.get_or_insert_with(|| path.clone());
                }
                tree.mixed
                    .extend((is_watched && (slot.is_mixed || has_moved)).then(|| Look::At(path.clone(), Aspect::Name)));
                match occupant {
                    Occupant::File(inode, _) if is_watched => files.push((path.clone(), inode)),
                    _ if is_watched => {
                        _ = tree.record.expected.insert((Look::At(path.clone(), Aspect::Name), thing.digest()))
                    }
                    _ => tree.record.passed.push((path.clone(), thing.kind(), thing.identity())),
                }
                folders.extend((thing == Thing::Folder && !has_moved).then_some((occupant, path)));
                tokio::task::consume_budget().await;
            }
        }
        self.add_files(&mut tree, files, now).await?;
        Ok(Some(tree))
    }

    /// No record says what became of a file's bytes. The file itself says who has changed them, and since when.
    async fn add_files(&self, tree: &mut Tree, files: Vec<(FsPath, InodeId)>, now: &impl Ask) -> Result<()> {
        find(now, &Vec::from_iter(files.iter().map(|(path, _)| path.clone())), |index, found| {
            let (path, inode) = &files[index];
            let versions = &self.files[inode].versions;
            let present = match found.as_ref().map(Stat::occupant) {
                Ok(Occupant::File(found, version)) if found == *inode && self.follows(versions, version) => {
                    Some(version)
                }
                _ => None,
            };
            let (look, version) = (Look::At(path.clone(), Aspect::Name), present.or(versions.last().copied()));
            tree.mixed.extend(versions.iter().any(|&seen| !self.follows(versions, seen)).then(|| look.clone()));
            tree.record.expected.extend(version.map(|it| (look, Thing::from(Occupant::File(*inode, it)).digest())));
            tree.inodes.insert(*inode);
            self.add_note(tree, *inode, path);
        })
        .await
    }

    fn add_note(&self, tree: &mut Tree, inode: InodeId, path: &FsPath) {
        if let Some(&(note, is_mixed)) = self.notes.get(&inode) {
            tree.record.expected.insert((Look::At(path.clone(), Aspect::Note), note));
            tree.mixed.extend(is_mixed.then(|| Look::At(path.clone(), Aspect::Note)));
        }
    }

    /// What others have changed in all that is not `live`, by the paths that it had. Gives nothing if that is too much.
    async fn changes_in_removed(
        &self,
        live: &HashSet<InodeId>,
        since: Position,
        now: &impl Ask,
        bytes: &mut usize,
    ) -> Result<Option<Vec<Look>>> {
        let losses = self.losses.iter().filter(|loss| loss.position > since);
        let mut losses = BTreeMap::from_iter(losses.filter_map(|loss| Some((loss.occupant.inode()?, loss))));
        losses.retain(|inode, _| !live.contains(inode));
        let finding =
            losses.iter().map(|(&inode, it)| Op::Find { inode, seen_at: it.kept.as_ref().unwrap_or(&it.path).clone() });
        let (mut changed, mut files, mut old_paths) = (Vec::new(), Vec::new(), BTreeMap::new());
        for ((&inode, loss), found) in losses.iter().zip(each(now, finding.collect()).await?) {
            let place = if let Ok(Answer::Path(place)) = found { Some(place) } else { None };
            match (loss.occupant, place) {
                (Occupant::File(..), None) => changed.push(Look::At(loss.path.clone(), Aspect::Name)),
                (Occupant::File(..), Some(place)) => {
                    old_paths.insert(place.clone(), &loss.path);
                    files.push((place, inode));
                }
                (folder, place) => {
                    let top = place.as_ref().unwrap_or(&loss.path);
                    let Some(tree) = self.tree(folder, top, None, now, bytes).await? else { return Ok(None) };
                    let differing = match place {
                        Some(_) => tree.record.changed(now).await?,
                        // An empty folder is not kept, and nor is its note, which a mount reads to open it.
                        None => {
                            let held = tree.record.expected.iter().filter(|it| it.1 != NOTHING).map(|it| &it.0);
                            held.filter(|look| !matches!(look, Look::At(_, Aspect::Note))).collect()
                        }
                    };
                    let old_path = |path: &FsPath| loss.path.join(path.below(top)?).ok();
                    changed.extend(differing.into_iter().chain(&tree.mixed).map(|look| renamed(look, old_path)));
                }
            }
        }
        let mut tree = Tree::default();
        self.add_files(&mut tree, files, now).await?;
        let old_path = |path: &FsPath| old_paths.get(path).map(|&old| old.clone());
        changed.extend(tree.record.changed(now).await?.into_iter().chain(&tree.mixed).map(|it| renamed(it, old_path)));
        Ok(Some(changed))
    }
}

fn renamed(look: &Look, rename: impl Fn(&FsPath) -> Option<FsPath>) -> Look {
    match look {
        Look::At(path, aspect) => Look::At(rename(path).unwrap_or_else(|| path.clone()).without_final_slash(), *aspect),
        Look::Snapshot(_) | Look::SnapshotRights(..) => look.clone(),
    }
}
