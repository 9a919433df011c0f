//! Snapshot isolation, which a transaction can choose in place of serializability.
//!
//! It is for programs that read much that they do not depend on. Snakemake lists its whole working folder in every job, so
//! serializable jobs that write there would run one at a time. See journal/snakemake.md.
//!
//! Operations that only read add nothing to the read set. Those that write record what they read, as always, and that is
//! what keeps the tree sound. A change to a file, or its removal, also expects the snapshot's version of its bytes, so of
//! two writers of one file the first to commit wins. Write skew is possible. Other transactions validate their own reads
//! against this one's writes as against any, and so lose nothing.

use std::collections::BTreeSet;
use std::mem;

use pactfs_types::op::{Answer, JOBS_FOLDER, Kind, Op, SYSTEM_FOLDER};
use pactfs_types::{FsPath, InodeId, Position, Read, Result};
use rustc_hash::FxHashMap;

use super::facts::Fact;
use super::reads::{CheckedPrefix, ReadSet};
use super::resolve::Resolved;
use super::{Contested, Transaction};
use crate::rows::DirEntry;
use crate::rows::key::{Key, Table};
use crate::rows::latest::Latest;
use crate::rows::view::ReadView;

impl Transaction {
    pub(super) fn run_isolated(&mut self, op: &Op) -> Result<Answer> {
        if op.only_reads() && !is_fence(op) {
            // The trail lets a later walk skip recording the folders on it, so this walk must leave none.
            let reads = mem::replace(&mut self.reads, ReadSet::forgetful());
            let (parents, trail) = (mem::take(&mut self.parents), mem::take(&mut self.writes.trail));
            let answer = self.run_op(op);
            (self.reads, self.parents, self.writes.trail) = (reads, parents, trail);
            return answer;
        }
        // A new folder's attributes are compared with a rival's at the commit, so setting them need not keep the two from merging.
        let mergeable = matches!(op, Op::SetAttributes { .. }).then(|| mem::take(&mut self.parents.mergeable));
        let answer = self.run_op(op);
        self.parents.mergeable.extend(mergeable.into_iter().flatten());
        answer
    }

    /// Call this before a file's bytes are changed, or one of its names is taken away.
    pub(super) fn expect_snapshots_bytes(&mut self, DirEntry { inode, kind }: DirEntry) {
        if self.is_snapshot_isolated && kind == Kind::File && !self.made(inode) {
            self.reads.fact(Fact::Bytes(inode));
        }
    }

    /// A mount cannot tell `mkdir -p` from `mkdir`, so here every new folder may [merge](super::merge) with a rival's.
    pub(super) fn make_shareable_folder(&mut self, place: Resolved<'_>, mode: Option<u16>) -> Result<()> {
        let name = place.name.as_deref().map(|name| DirEntry::key(place.folder_id(), name));
        let is_first_look = name.is_some_and(|name| self.snapshot.view().row(&name).is_none());
        self.make_parent(&Resolved { is_first_look, ..place }, mode).map(drop)
    }

    /// For [`Op::ListClashes`]. A second try would write by the same paths, so those are compared, and not the inodes
    /// that this one reached: the file that we rewrote may live on unchanged as a backup, with another's in its place.
    pub(super) fn clashes(&self) -> Vec<FsPath> {
        let (then, newest) = (self.snapshot.view(), Newest(self.snapshot.newest()));
        let merge = self.plan_merge(&newest);
        let stale = Vec::from_iter(self.reads.stale(&newest, &self.snapshot, &merge, CheckedPrefix::default()));
        if stale.is_empty() {
            return Vec::new();
        }
        let relisted = BTreeSet::from_iter(stale.iter().filter(|it| it.how == Read::Listing).map(|it| &it.what));
        let merged = BTreeSet::from_iter(merge.onto.values().copied());
        let has_changed = |path: &FsPath| match (reached(then, path), reached(newest.0, path)) {
            (None, Some(new)) => new.kind != Kind::Dir || !merged.contains(&new.inode),
            (Some(old), Some(new)) if old.inode == new.inode => match old.kind {
                Kind::File => Fact::Bytes(old.inode).changed(&newest, &self.snapshot).is_some(),
                _ => relisted.contains(&Contested::Inode(old.inode)),
            },
            (old, new) => old.is_some() || new.is_some(),
        };
        BTreeSet::from_iter(self.changed_paths().filter(has_changed)).into_iter().collect()
    }

    /// For [`Op::ListChanges`].
    pub(super) fn list_changes(&self, count_max: u32) -> Vec<FsPath> {
        let mut paths = BTreeSet::new();
        for path in self.changed_paths() {
            if paths.len() == count_max as usize {
                break;
            }
            paths.insert(path);
        }
        paths.into_iter().collect()
    }

    /// Those of each name that we made or took away, and of each older file whose bytes we changed. Below a folder that we
    /// renamed a name has two: ours, and the snapshot's, by which others know it.
    fn changed_paths(&self) -> impl Iterator<Item = FsPath> {
        let (then, written) = (self.snapshot.view(), &self.writes.rows.rows);
        let names = BTreeSet::from_iter(self.reads.keys().chain(written.keys()).filter(|key| key.is_in(Table::Entry)));
        let folders = [then, self.view()].map(|view| FolderNames::of(view, &names));
        let is_edited =
            move |name| then.get::<DirEntry>(name).is_some_and(|it| self.writes.contents.contains_key(&it.inode));
        let changed = names.into_iter().filter(move |name| written.contains_key(*name) || is_edited(name));
        changed.flat_map(move |name| folders.each_ref().map(|it| it.path_of(name))).flatten()
    }
}

/// The name that one view has for each folder on the way to a change.
struct FolderNames<'a>(FxHashMap<InodeId, &'a Key>);

impl<'a> FolderNames<'a> {
    fn of(view: ReadView<'_>, names: &BTreeSet<&'a Key>) -> Self {
        let folder_at = |name| view.get::<DirEntry>(name).filter(|it| it.kind == Kind::Dir);
        Self(names.iter().filter_map(|&name| Some((folder_at(name)?.inode, name))).collect())
    }

    /// Gives `None` below a folder that the view lacks.
    fn path_of(&self, name: &Key) -> Option<FsPath> {
        let mut way = vec![name];
        while let Some(folder) = DirEntry::folder(way.last()?).filter(|&folder| folder != InodeId::ROOT) {
            way.push(self.0.get(&folder)?);
        }
        String::from_iter(way.into_iter().rev().flat_map(|key| ["/", DirEntry::name(key)])).parse().ok()
    }
}

/// What has that path, or else the first thing on the way that is no folder, such as a symbolic link.
fn reached(view: ReadView<'_>, path: &FsPath) -> Option<DirEntry> {
    let mut entry = DirEntry { inode: InodeId::ROOT, kind: Kind::Dir };
    for name in path.names() {
        if entry.kind == Kind::Dir {
            entry = view.get(&DirEntry::key(entry.inode, name))?;
        }
    }
    Some(entry)
}

/// A task's commit stats a marker of its job's, so that it fails once the scheduler has taken that away.
fn is_fence(op: &Op) -> bool {
    matches!(op, Op::Stat { path, .. } if path.names().take(2).eq([SYSTEM_FOLDER, JOBS_FOLDER]))
}

/// What is decided now, with no table of recent writes to spare any lookup.
struct Newest<'a>(ReadView<'a>);

impl Latest for Newest<'_> {
    fn view(&self) -> ReadView<'_> {
        self.0
    }

    fn may_have_changed(&self, _: &Key, _: Position) -> bool {
        true
    }
}
