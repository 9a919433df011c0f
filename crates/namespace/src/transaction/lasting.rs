//! Refusing a task's commit that its job's publication would spoil in silence.
//!
//! Publication removes the old output, and with it anything that a task has put there, which may be the only copy of a file
//! that it moved. It drops what lies beside the new output. And it ends the paths by which tasks knew the new output and the filesystem,
//! so links to those would dangle.
//! Places are told apart by inode, so it does not matter how a task spelt them.

use std::mem::{replace, take};

use pactfs_types::op::{JOBS_FOLDER, Kind, SYSTEM_FOLDER};
use pactfs_types::{Error, FsPath, InodeId, PATH_BYTES_MAX, Result};
use rustc_hash::FxHashSet;

use super::Transaction;
use super::reads::Reads;
use super::resolve::Walk;
use crate::key::Key;
use crate::rows::{Entry, Inode};

const TRANSIENT_FOLDERS_MAX: usize = 16;
/// Comparing so much of a path takes about as long as looking up a row.
const PATH_BYTES_PER_ROW: usize = 64;

impl Transaction {
    pub(super) fn expect_lasting(
        &mut self,
        unpublished: &FsPath,
        replaced: Option<&FsPath>,
        transient: &[String],
    ) -> Result<()> {
        if transient.len() > TRANSIENT_FOLDERS_MAX || transient.iter().any(|folder| folder.len() > PATH_BYTES_MAX) {
            return Err(Error::invalid("those folders are too many, or their paths too long"));
        }
        self.spend(self.writes.rows.rows.len())?;
        let given = self.names_among(self.writes.rows.rows.keys());
        self.check_links(&given, transient)?;
        self.check_nothing_beside(&given, unpublished)?;
        replaced.map_or(Ok(()), |path| self.check_nothing_put(given, path))
    }

    fn check_links(&mut self, given: &[(Key, Entry)], transient: &[String]) -> Result<()> {
        let (mut elsewhere, folders_bytes) = (FxHashSet::default(), transient.iter().map(String::len).sum::<usize>());
        for (key, link) in given.iter().filter(|(_, entry)| entry.kind == Kind::Symlink) {
            let target = self.view().get::<Inode>(&Inode::key(link.inode)).and_then(|it| it.target).unwrap_or_default();
            self.spend((folders_bytes + transient.len() * target.len()) / PATH_BYTES_PER_ROW)?;
            if transient.iter().any(|folder| is_spelt_within(&target, folder))
                && let Some(jobs) = self.jobs_folder()
                && self.lies_in(key, jobs, &mut elsewhere)?
            {
                return Err(Error::invalid(format!(
                    "{} is a link to {target:.200}, which would lead nowhere once published; copy the file, or link to it \
                     by a relative path or by its lasting path in pactfs",
                    Entry::name(key)
                )));
            }
        }
        Ok(())
    }

    /// Such a name comes of `$PACTFS_OUT$name`, or of `$PACTFS_OUT/..`. Other links and new folders there hold no results.
    fn check_nothing_beside(&mut self, given: &[(Key, Entry)], unpublished: &FsPath) -> Result<()> {
        let Some((meant, out)) = self.glance_at(unpublished) else { return Ok(()) };
        let (above, mut elsewhere) = (Entry::folder(&meant), FxHashSet::from_iter([out.inode]));
        let others = || given.iter().filter(|(key, _)| *key != meant);
        let mut beside = others().filter(|(key, _)| Entry::folder(key) == above);
        if let Some(rest) = beside.find_map(|(key, _)| Entry::name(key).strip_prefix(Entry::name(&meant))) {
            return Err(Error::invalid(format!(
                "${{PACTFS_OUT}}{rest} lies beside the output and not in it, so it would be thrown away; is a slash missing?"
            )));
        }
        for (key, entry) in others() {
            if let Some(above) = above
                && (entry.kind == Kind::File || entry.kind == Kind::Dir && !self.made(entry.inode))
                && self.lies_in(key, above, &mut elsewhere)?
            {
                return Err(Error::invalid(format!(
                    "{} was put in the folder above $PACTFS_OUT, which is the job's own, so it would be thrown away; \
                     put it in $PACTFS_OUT, or give its lasting path in pactfs",
                    Entry::name(key)
                )));
            }
        }
        Ok(())
    }

    fn check_nothing_put(&mut self, mut names: Vec<(Key, Entry)>, path: &FsPath) -> Result<()> {
        let Some((top_key, top)) = self.glance_at(path) else { return Ok(()) };
        // It may have come with a folder or a link further up, and have kept its own name.
        let mut before =
            Self { work_left: self.work_left, ..Self::for_query(self.user.clone(), self.snapshot.clone()) };
        let former = before.glance_at(path);
        self.work_left = before.work_left;
        names.extend(former.is_none_or(|(_, former)| former != top).then(|| (top_key.clone(), top)));
        names.retain(|(_, entry)| entry.kind != Kind::Dir || !self.made(entry.inode));
        // A file that was written in place has been reached by a name, and so that was read.
        if self.contents().any(|(file, _)| !self.made(file)) {
            self.spend(self.reads.keys().count())?;
            let reached = self.names_among(self.reads.keys());
            names.extend(reached.into_iter().filter(|(_, entry)| self.writes.contents.contains_key(&entry.inode)));
        }
        let mut elsewhere = FxHashSet::default();
        for (key, _) in &names {
            if *key == top_key || self.lies_in(key, top.inode, &mut elsewhere)? {
                return Err(Error::invalid(format!(
                    "{} was written in {path}, which publication replaces with all that it holds; write to $PACTFS_OUT",
                    Entry::name(key)
                )));
            }
        }
        Ok(())
    }

    /// Those of `keys` that are names now, in order.
    fn names_among<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Vec<(Key, Entry)> {
        let names = keys.filter(|key| Entry::folder(key).is_some());
        let mut names = Vec::from_iter(names.filter_map(|key| Some((key.clone(), self.view().get(key)?))));
        names.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        names
    }

    /// Whether a name lies anywhere below `top`. The folders in `elsewhere` are known not to, and it adds to them.
    fn lies_in(&mut self, name: &Key, top: InodeId, elsewhere: &mut FxHashSet<InodeId>) -> Result<bool> {
        let mut next = Entry::folder(name);
        while let Some(folder) = next.filter(|&folder| folder != top && elsewhere.insert(folder)) {
            self.spend(1)?;
            next = self.view().get::<Inode>(&Inode::key(folder)).and_then(|inode| inode.parent);
        }
        Ok(next == Some(top))
    }

    fn jobs_folder(&self) -> Option<InodeId> {
        let find = |folder, name| self.view().get::<Entry>(&Entry::key(folder, name)).map(|entry| entry.inode);
        find(find(InodeId::ROOT, SYSTEM_FOLDER)?, JOBS_FOLDER)
    }

    /// What has this name. It leaves no trace of the walk, on which every task would conflict with whoever changes the output.
    fn glance_at(&mut self, path: &FsPath) -> Option<(Key, Entry)> {
        let kept =
            (replace(&mut self.reads, Reads::forgetful()), take(&mut self.parents), take(&mut self.writes.trail));
        let place = self.resolve(path, Walk::ToName);
        (self.reads, self.parents, self.writes.trail) = kept;
        let place = place.ok()?;
        Some((Entry::key(place.folder_id(), place.name.as_deref()?), place.entry?))
    }
}

fn is_spelt_within(target: &str, folder: &str) -> bool {
    let is_name = |name: &&str| !matches!(*name, "" | ".");
    let mut names = target.split('/').filter(is_name);
    target.starts_with('/') && folder.split('/').filter(is_name).all(|name| names.next() == Some(name))
}
