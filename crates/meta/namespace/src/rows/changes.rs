//! Finding the inodes that changed between two pinned positions, without walking the namespace.
//!
//! Every change to an inode rewrites its row of activity, and the store indexes the versions that a pin keeps by when they were
//! superseded. Only an inode's first change supersedes nothing, since it had no such row, so that one leaves a row in
//! [`Table::FirstChange`]. From a file, its [homes](super::homes) or else its birthplace lead to the folders above it.
//!
//! The exception is a file's count of links, which changes unwritten when a tree that holds one of its names is removed.

use bytes::Bytes;
use pactfs_types::op::Kind;
use pactfs_types::snapshots::{ChangeCursor, ChangedInodes};
use pactfs_types::{Format, InodeId, Position};
use rustc_hash::FxHashSet;

use crate::rows::key::{Key, Table};
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode, is_size_key};

/// A page that would have to read more rows of removed trees says that it cannot tell.
const REMOVED_ROWS_MAX: usize = 1 << 16;

/// The batch that gave an older inode its first row of activity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FirstChange {
    pub position: Position,
    pub inode: InodeId,
}

impl FirstChange {
    pub fn key(self) -> Key {
        Key::new(Table::FirstChange).with((self.position, self.inode))
    }

    /// Whether it can serve any comparison, given the newest snapshot from before it. No older one has the inode if that lacks it.
    pub fn matters_to(self, earlier: &Snapshot) -> bool {
        earlier.view().row(&Inode::key(self.inode)).is_some()
    }
}

impl<'a> ReadView<'a> {
    /// In order, from just after one, and no further than a position.
    pub fn first_changes(
        self,
        after: Option<FirstChange>,
        through: Position,
    ) -> impl Iterator<Item = FirstChange> + 'a {
        let start = after.map_or(Key::new(Table::FirstChange), |after| after.key().successor());
        self.first_changes_from(start, through)
    }

    fn first_changes_from(self, start: Key, through: Position) -> impl Iterator<Item = FirstChange> + 'a {
        let end = first_key_after(through);
        self.rows(start.min(end.clone())..end).map(|(key, _)| {
            let (position, inode) = key.parts().take();
            FirstChange { position, inode }
        })
    }
}

fn first_key_after(position: Position) -> Key {
    Key::new(Table::FirstChange).with(position.next())
}

impl Snapshot {
    /// Looks at up to `limit` changes. `since` is no later than this snapshot, and must stay pinned meanwhile.
    pub(crate) fn changed_since(&self, since: Position, cursor: &ChangeCursor, limit: usize) -> ChangedInodes {
        let view = self.view();
        if !view.had_format(Format(4), since) {
            return ChangedInodes { is_unknown: true, ..ChangedInodes::default() };
        }
        let (mut unclimbed, next) = match cursor {
            ChangeCursor::Start => self.superseded(since, (since.next(), &[]), limit),
            ChangeCursor::Versions(until, key) => self.superseded(since, (*until, key), limit),
            ChangeCursor::FirstChanges(after) => self.first_changes(since, *after, limit),
        };
        let Some(relinked) = self.linked_from_removed_trees(since, &unclimbed) else {
            return ChangedInodes { is_unknown: true, ..ChangedInodes::default() };
        };
        unclimbed.extend(relinked);
        let (mut page, mut seen) = (ChangedInodes { next, ..ChangedInodes::default() }, FxHashSet::default());
        while let Some(id) = unclimbed.pop() {
            let Some(inode) = seen.insert(id).then(|| view.get::<Inode>(&Inode::key(id))).flatten() else { continue };
            page.inodes.push(id);
            let others = unclimbed.len();
            unclimbed.extend(view.homes(id).map(|(folder, _)| folder));
            if unclimbed.len() == others {
                unclimbed.extend(inode.parent.or(inode.born_in));
            }
            page.lacks_folders |= unclimbed.len() == others && id != InodeId::ROOT && view.activity(id).links > 0;
        }
        page
    }

    /// The files with several names below those of the `changed` folders that have been removed or brought back.
    fn linked_from_removed_trees(&self, since: Position, changed: &[InodeId]) -> Option<Vec<InodeId>> {
        let (then, now, mut rows) = (ReadView::at(&self.store, since), self.view(), 0..REMOVED_ROWS_MAX);
        let parent = |view: ReadView, folder| {
            view.get::<Inode>(&Inode::key(folder))?.parent.filter(|_| view.activity(folder).links > 0)
        };
        let mut is_removed = |view: ReadView, mut folder| {
            let keep = view.keep();
            while let Some(above) = parent(view, folder).filter(|_| folder != InodeId::ROOT && Some(folder) != keep) {
                folder = rows.next().map(|_| above)?;
            }
            Some(folder != InodeId::ROOT)
        };
        let (mut folders, mut files) = (Vec::new(), Vec::new());
        for &folder in changed.iter().filter(|&&it| parent(then, it) != parent(now, it)) {
            folders.extend((is_removed(then, folder)? != is_removed(now, folder)?).then_some(folder));
        }
        while let Some(folder) = folders.pop() {
            for (_, DirEntry { inode, kind }) in now.scan(DirEntry::after(folder, None)) {
                rows.next()?;
                match kind {
                    Kind::Dir => folders.push(inode),
                    _ => files.extend((now.activity(inode).links > 1).then_some(inode)),
                }
            }
        }
        Some(files)
    }

    fn superseded(
        &self,
        since: Position,
        after: (Position, &[u8]),
        limit: usize,
    ) -> (Vec<InodeId>, Option<ChangeCursor>) {
        let versions = self.store.superseded(Some(after.max((since.next(), &[]))), self.position(), limit);
        let next = match versions.get(limit - 1) {
            Some(last) => ChangeCursor::Versions(last.until, Bytes::copy_from_slice(&last.key)),
            None => ChangeCursor::FirstChanges(None),
        };
        let keys = versions.into_iter().filter(|version| version.from <= since).map(|version| Key::from(version.key));
        let of_inodes = keys.filter(|key| key.is_in(Table::Activity) || (key.is_in(Table::Inode) && !is_size_key(key)));
        (of_inodes.map(|key| key.parts().take()).collect(), Some(next))
    }

    fn first_changes(
        &self,
        since: Position,
        after: Option<(Position, InodeId)>,
        limit: usize,
    ) -> (Vec<InodeId>, Option<ChangeCursor>) {
        let start = Key::new(Table::FirstChange).all_after(after).start.max(first_key_after(since));
        let changes = Vec::from_iter(self.view().first_changes_from(start, self.position()).take(limit));
        let next = changes.get(limit - 1).map(|last| ChangeCursor::FirstChanges(Some((last.position, last.inode))));
        (changes.into_iter().map(|change| change.inode).collect(), next)
    }
}
