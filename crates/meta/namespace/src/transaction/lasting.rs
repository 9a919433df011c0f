//! Refusing a task's commit that its job's publication would spoil in silence.
//!
//! Publication removes the old output, and with it anything that a task has put there, which may be the only copy of a file
//! that it moved. It drops what lies beside the new output. And it ends the paths by which tasks knew the new output and the filesystem,
//! so links to those would dangle.
//! Places are told apart by inode, so it does not matter how a task spelt them.

use std::mem::{replace, take};

use pactfs_types::op::{JOBS_FOLDER, Kind, SYSTEM_FOLDER};
use pactfs_types::site::link_destination;
use pactfs_types::{Error, FsPath, InodeId, PATH_BYTES_MAX, Result};
use rustc_hash::FxHashSet;

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};
use crate::transaction::Transaction;
use crate::transaction::reads::ReadSet;
use crate::transaction::resolve::Resolution;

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
        let written = self.written_in_place()?;
        self.check_no_other_job_touched(&written, unpublished)?;
        replaced.map_or(Ok(()), |path| self.check_nothing_put(given, written, path))
    }

    fn check_links(&mut self, given: &[(Key, DirEntry)], transient: &[String]) -> Result<()> {
        let (mut elsewhere, folders_bytes) = (FxHashSet::default(), transient.iter().map(String::len).sum::<usize>());
        for (key, link) in given.iter().filter(|(_, entry)| entry.kind == Kind::Symlink) {
            let target = self.view().get::<Inode>(&Inode::key(link.inode)).and_then(|it| it.target).unwrap_or_default();
            self.spend((folders_bytes + transient.len() * target.len()) / PATH_BYTES_PER_ROW)?;
            let site = target.starts_with('/').then(|| self.site()).flatten();
            let spellings = [&target, link_destination(site.as_ref(), &target)];
            if transient.iter().any(|folder| spellings.iter().any(|path| is_spelt_within(path, folder)))
                && let Some(jobs) = self.jobs_folder()
                && self.lies_in(key, jobs, &mut elsewhere)?
            {
                return Err(Error::invalid(format!(
                    "{} is a link to {target:.200}, which would lead nowhere once published; copy the file, or link to it \
                     by a relative path or by its lasting path in pactfs",
                    DirEntry::name(key)
                )));
            }
        }
        Ok(())
    }

    /// Such a name comes of `$PACTFS_OUT$name`, or of `$PACTFS_OUT/..`.
    fn check_nothing_beside(&mut self, given: &[(Key, DirEntry)], unpublished: &FsPath) -> Result<()> {
        let Some((meant, out)) = self.glance_at(unpublished) else { return Ok(()) };
        let (above, mut elsewhere) = (DirEntry::folder(&meant), FxHashSet::from_iter([out.inode]));
        let others = || given.iter().filter(|(key, _)| *key != meant);
        let mut beside = others().filter(|(key, _)| DirEntry::folder(key) == above);
        if let Some(rest) = beside.find_map(|(key, _)| DirEntry::name(key).strip_prefix(DirEntry::name(&meant))) {
            return Err(Error::invalid(format!(
                "${{PACTFS_OUT}}{rest} lies beside the output and not in it, so it would be thrown away; is a slash missing?"
            )));
        }
        // A file's name tells more than its folder's.
        let (folders, files): (Vec<_>, Vec<_>) = others().partition(|(_, entry)| entry.kind == Kind::Dir);
        for (key, _) in files.into_iter().chain(folders) {
            if let Some(above) = above
                && self.lies_in(key, above, &mut elsewhere)?
            {
                return Err(Error::invalid(format!(
                    "{} was put in the folder above $PACTFS_OUT, which is the job's own, so it would be thrown away; \
                     put it in $PACTFS_OUT, or give its lasting path in pactfs",
                    DirEntry::name(key)
                )));
            }
        }
        Ok(())
    }

    /// Another job trusts that what its tasks have committed is still there, and a task may have the rights to change it.
    fn check_no_other_job_touched(&mut self, written: &[(Key, DirEntry)], unpublished: &FsPath) -> Result<()> {
        let Some(jobs) = self.jobs_folder() else { return Ok(()) };
        let Some(own) = unpublished.parent().and_then(|own| self.glance_at(&own)) else { return Ok(()) };
        let mut altered = self.altered_in_place()?;
        altered.retain(|(key, _)| *key != own.0);
        let changed = self.writes.rows.rows.keys().filter(|key| DirEntry::folder(key).is_some());
        let mut changed = Vec::from_iter(changed.chain(written.iter().chain(&altered).map(|(key, _)| key)).cloned());
        changed.sort_unstable();
        let mut elsewhere = FxHashSet::from_iter([own.1.inode]);
        for key in &changed {
            if self.lies_in(key, jobs, &mut elsewhere)? {
                return Err(Error::denied(format!(
                    "{} lies in /{SYSTEM_FOLDER}/{JOBS_FOLDER}, where a task may change only its own job's work",
                    DirEntry::name(key)
                )));
            }
        }
        Ok(())
    }

    /// The names of older files. Such a file has been reached by a name, and so that was read.
    fn written_in_place(&mut self) -> Result<Vec<(Key, DirEntry)>> {
        self.names_of_older(self.contents().map(|(file, _)| file).collect())
    }

    /// The names of what is older and has been given other attributes or a further link, by which a later task could write it.
    fn altered_in_place(&mut self) -> Result<Vec<(Key, DirEntry)>> {
        let rows = self
            .writes
            .rows
            .rows
            .keys()
            .filter(|key| [Table::Inode, Table::Note, Table::Xattrs].into_iter().any(|table| key.is_in(table)));
        let touched = self
            .writes
            .touches
            .iter()
            .filter(|(_, touch)| touch.links > 0 || touch.mtime_ns.or(touch.atime_ns).or(touch.ctime_ns).is_some());
        // A link that was made and removed again is about to be kept.
        let removed = self.writes.removed.iter().map(|removed| removed.entry.inode);
        let inodes = rows.map(|key| key.parts().take()).chain(touched.map(|(&inode, _)| inode)).chain(removed);
        self.names_of_older(inodes.collect())
    }

    fn names_of_older(&mut self, mut inodes: FxHashSet<InodeId>) -> Result<Vec<(Key, DirEntry)>> {
        inodes.retain(|&inode| !self.made(inode));
        if inodes.is_empty() {
            return Ok(Vec::new());
        }
        self.spend(self.reads.keys().count())?;
        let mut reached = self.names_among(self.reads.keys());
        reached.retain(|(_, entry)| inodes.contains(&entry.inode));
        Ok(reached)
    }

    fn check_nothing_put(
        &mut self,
        given: Vec<(Key, DirEntry)>,
        written: Vec<(Key, DirEntry)>,
        path: &FsPath,
    ) -> Result<()> {
        let mut before =
            Self { work_left: self.work_left, ..Self::for_query(self.user.clone(), self.snapshot.clone()) };
        let former = before.glance_at(path).map(|(_, former)| former);
        self.work_left = before.work_left;
        self.way = Some(Vec::new());
        let (top, way) = (self.glance_at(path), self.way.take().unwrap_or_default());
        let is_as_before = top.as_ref().is_some_and(|(_, top)| former == Some(*top));
        self.guard_way(&way, is_as_before, path)?;
        let Some((top_key, top)) = top else { return Ok(()) };
        let mut names = given;
        // It may have come with a folder or a link further up, and have kept its own name.
        names.extend((!is_as_before).then(|| (top_key.clone(), top)));
        names.retain(|(_, entry)| !self.is_new_folder(entry));
        for (key, file) in written {
            // The bytes are those of its other names too.
            let homes = Vec::from_iter(self.writes.homes(self.view(), file.inode).filter(|&(_, names)| names > 0));
            self.spend(homes.len())?;
            names.extend(homes.into_iter().map(|(home, _)| (DirEntry::key(home, DirEntry::name(&key)), file)));
            names.push((if file.inode == top.inode { top_key.clone() } else { key }, file));
        }
        let mut elsewhere = FxHashSet::default();
        for (key, _) in &names {
            if *key == top_key || self.lies_in(key, top.inode, &mut elsewhere)? {
                return Err(Error::invalid(format!(
                    "{} was written in {path}, which publication replaces with all that it holds; write to $PACTFS_OUT, \
                     and never through a hard link to an old file",
                    DirEntry::name(key)
                )));
            }
        }
        Ok(())
    }

    /// A task that has led `path` to an older folder must conflict with whoever has since made the output's name there.
    /// A link would not make the tasks that are still writing there conflict, as a move does.
    fn guard_way(&mut self, way: &[(Key, DirEntry)], is_as_before: bool, path: &FsPath) -> Result<()> {
        let is_own = |(key, entry): &(Key, DirEntry)| {
            self.writes.rows.rows.contains_key(key) && !self.is_new_folder(entry) && !self.is_remade_link(key, entry)
        };
        let Some(turn) = way.iter().position(is_own) else { return Ok(()) };
        if !is_as_before && way[turn..].iter().any(|(_, entry)| entry.kind == Kind::Symlink) {
            return Err(Error::invalid(format!(
                "{path}, which publication replaces, was led elsewhere through a link; do that before submitting the job"
            )));
        }
        _ = self.resolve(path, Resolution::ToName);
        Ok(())
    }

    /// Whether this name was a link with the same target, so that a walk goes on from it as it did.
    fn is_remade_link(&self, key: &Key, entry: &DirEntry) -> bool {
        let target = |view: ReadView<'_>, link: DirEntry| view.get::<Inode>(&Inode::key(link.inode))?.target;
        let before = self.snapshot.view();
        let former = before.get(key).and_then(|link| target(before, link));
        former.is_some() && former == target(self.view(), *entry)
    }

    fn is_new_folder(&self, entry: &DirEntry) -> bool {
        entry.kind == Kind::Dir && self.made(entry.inode)
    }

    /// Those of `keys` that are names now, in order.
    fn names_among<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Vec<(Key, DirEntry)> {
        let names = keys.filter(|key| DirEntry::folder(key).is_some());
        let mut names = Vec::from_iter(names.filter_map(|key| Some((key.clone(), self.view().get(key)?))));
        names.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
        names
    }

    /// Whether a name lies anywhere below `top`. The folders in `elsewhere` are known not to, and it adds to them.
    fn lies_in(&mut self, name: &Key, top: InodeId, elsewhere: &mut FxHashSet<InodeId>) -> Result<bool> {
        let mut next = DirEntry::folder(name);
        while let Some(folder) = next.filter(|&folder| folder != top && elsewhere.insert(folder)) {
            self.spend(1)?;
            next = self.view().get::<Inode>(&Inode::key(folder)).and_then(|inode| inode.parent);
        }
        Ok(next == Some(top))
    }

    pub(super) fn jobs_folder(&self) -> Option<InodeId> {
        let find = |folder, name| self.view().get::<DirEntry>(&DirEntry::key(folder, name)).map(|entry| entry.inode);
        find(find(InodeId::ROOT, SYSTEM_FOLDER)?, JOBS_FOLDER)
    }

    /// What has this name. It leaves no trace of the walk, on which every task would conflict with whoever changes the output.
    fn glance_at(&mut self, path: &FsPath) -> Option<(Key, DirEntry)> {
        let kept =
            (replace(&mut self.reads, ReadSet::forgetful()), take(&mut self.parents), take(&mut self.writes.trail));
        let place = self.resolve(path, Resolution::ToName);
        (self.reads, self.parents, self.writes.trail) = kept;
        let place = place.ok()?;
        Some((DirEntry::key(place.folder_id(), place.name.as_deref()?), place.entry?))
    }
}

fn is_spelt_within(target: &str, folder: &str) -> bool {
    let is_name = |name: &&str| !matches!(*name, "" | ".");
    let mut names = target.split('/').filter(is_name);
    target.starts_with('/') && folder.split('/').filter(is_name).all(|name| names.next() == Some(name))
}
