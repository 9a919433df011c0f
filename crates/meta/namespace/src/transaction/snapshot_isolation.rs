//! Snapshot isolation, which a transaction can choose in place of serializability.
//!
//! It is for programs that read much that they do not depend on. Snakemake lists its whole working folder in every job, so
//! serializable jobs that write there would run one at a time. See journal/snakemake.md.
//!
//! Operations that only read add nothing to the read set. Those that write record what they read, as always, and that is
//! what keeps the tree sound. A change to a file, or its removal, also expects the snapshot's version of its bytes, so of
//! two writers of one file the first to commit wins. Write skew is possible. Other transactions validate their own reads
//! against this one's writes as against any, and so lose nothing.

use std::cell::LazyCell;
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
        // A mount sets the times of each folder that it makes. That must not keep the folder from merging with a rival's.
        let mergeable = only_sets_times(op).then(|| mem::take(&mut self.parents.mergeable));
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

    /// For [`Op::ListClashes`]. Other conflicts, such as a changed mode on the way to a file, would destroy nothing.
    pub(super) fn clashes(&self) -> Vec<FsPath> {
        let newest = Newest(self.snapshot.newest());
        let merge = self.plan_merge(&newest);
        let is_folder =
            |view: ReadView<'_>, name: &Key| view.get::<DirEntry>(name).is_some_and(|it| it.kind == Kind::Dir);
        let names = self.writes.rows.rows.keys().filter(|key| key.is_in(Table::Entry)).filter_map(|ours| {
            let name = merge.moved(ours).unwrap_or_else(|| ours.clone());
            // Two new folders that are too unlike to merge. A second try would use the rival's.
            let are_new_folders =
                is_folder(self.view(), ours) && is_folder(newest.0, &name) && self.snapshot.view().row(&name).is_none();
            (!are_new_folders).then_some(name)
        });
        let names = BTreeSet::from_iter(names);
        let stale = self.reads.stale(&newest, &self.snapshot, &merge, CheckedPrefix::default());
        let clashes = stale.filter(|stale| match &stale.what {
            Contested::Row(key) => names.contains(key),
            Contested::Inode(_) => matches!(stale.how, Read::Version | Read::Listing),
        });
        // Our own renames may have changed the paths, and the rival knows nothing of those.
        let snapshot = LazyCell::new(|| SnapshotNames::of(self));
        let paths = clashes.filter_map(|clash| snapshot.path_of(&clash.what).or_else(|| clash.subject.parse().ok()));
        BTreeSet::from_iter(paths).into_iter().collect()
    }
}

/// A name that the snapshot has for each inode on the way to a change.
struct SnapshotNames<'a>(FxHashMap<InodeId, &'a Key>);

impl<'a> SnapshotNames<'a> {
    fn of(transaction: &'a Transaction) -> Self {
        let names = transaction.reads.keys().filter(|key| key.is_in(Table::Entry));
        Self(names.filter_map(|key| Some((transaction.snapshot.view().get::<DirEntry>(key)?.inode, key))).collect())
    }

    /// Gives `None` below a folder that the snapshot lacks.
    fn path_of(&self, what: &Contested) -> Option<FsPath> {
        let mut way = vec![match what {
            Contested::Row(key) => key,
            Contested::Inode(inode) => *self.0.get(inode)?,
        }];
        while let Some(folder) = DirEntry::folder(way.last()?).filter(|&folder| folder != InodeId::ROOT) {
            way.push(self.0.get(&folder)?);
        }
        String::from_iter(way.into_iter().rev().flat_map(|key| ["/", DirEntry::name(key)])).parse().ok()
    }
}

/// A task's commit stats a marker of its job's, so that it fails once the scheduler has taken that away.
fn is_fence(op: &Op) -> bool {
    matches!(op, Op::Stat { path, .. } if path.names().take(2).eq([SYSTEM_FOLDER, JOBS_FOLDER]))
}

fn only_sets_times(op: &Op) -> bool {
    matches!(op, Op::SetAttributes { change, .. } if change.sets_only_times())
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
