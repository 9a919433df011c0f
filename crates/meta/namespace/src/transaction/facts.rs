//! Validation by value, for the fields that commits merge into shared rows.
//!
//! One row holds a file's version, its times and its count of links, and nearly every change to the file rewrites that row.
//! To validate the row would make all writers of a file conflict. So a transaction notes the one *fact* that it was told, and
//! its commit compares that fact in the snapshot and in the newest rows.

use pactfs_types::op::Fields;
use pactfs_types::{InodeId, Read};

use crate::rows::homes::home_key;
use crate::rows::latest::Latest;
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;
use crate::rows::{Inode, InodeActivity};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Fact {
    /// What a stat of anything but a folder tells from its activity. Of its links, this says only that it gains no name.
    Stat(InodeId, Fields),
    /// That a file still exists, with the same version of its bytes.
    Bytes(InodeId),
    /// How many names a file has in a folder.
    Home { file: InodeId, folder: InodeId },
    /// Which folder holds this one, if any does.
    Parent(InodeId),
    /// That no change is still on its way to the totals of the folders above it.
    TotalsAreSettled(InodeId),
}

impl Fact {
    /// The file or folder that it is about.
    pub fn inode(self) -> InodeId {
        match self {
            Self::Stat(inode, _)
            | Self::Bytes(inode)
            | Self::Home { file: inode, .. }
            | Self::Parent(inode)
            | Self::TotalsAreSettled(inode) => inode,
        }
    }

    /// What would come out differently now, if anything.
    pub fn changed(self, latest: &impl Latest, snapshot: &Snapshot) -> Option<Read> {
        let (then, now) = (snapshot.view(), latest.view());
        let may_differ = |key| latest.may_have_changed(&key, snapshot.position());
        match self {
            Self::Stat(file, fields) => {
                let (old, new) =
                    may_differ(InodeActivity::key(file)).then(|| (then.activity(file), now.activity(file)))?;
                match () {
                    () if fields >= Fields::All && old.version(file) != new.version(file) => Some(Read::Version),
                    () if fields >= Fields::Posix && old.linked != new.linked => Some(Read::Links),
                    () if fields >= Fields::Posix && old.atime_ns != new.atime_ns => Some(Read::AccessTime),
                    () => None,
                }
            }
            Self::Bytes(file) => {
                let (old, new) = (then.activity(file), now.activity(file));
                let is_gone = new.links == 0 || now.row(&Inode::key(file)).is_none();
                (is_gone || old.version(file) != new.version(file)).then_some(Read::Version)
            }
            Self::Home { file, folder } => {
                let names = |view: ReadView<'_>| view.get::<u64>(&home_key(file, folder));
                (may_differ(home_key(file, folder)) && names(then) != names(now)).then_some(Read::Links)
            }
            Self::Parent(folder) => {
                let may_differ = may_differ(Inode::key(folder)) || may_differ(InodeActivity::key(folder));
                (may_differ && then.holder(folder) != now.holder(folder)).then_some(Read::Links)
            }
            Self::TotalsAreSettled(_) => now.has_carries().then_some(Read::Size),
        }
    }
}
