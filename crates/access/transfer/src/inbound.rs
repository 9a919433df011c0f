//! Changing a tree in pactfs. Each batch is one transaction.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use pactfs_client::{Change, Client, Files, Staged};
use pactfs_types::acl::AclChange;
use pactfs_types::op::{AttributeChange, IfExists, Kind, Op, Removal, Stat, WriteAt, XattrChange};
use pactfs_types::{Error, ErrorKind, FsPath, User};

use crate::compare::have_same_bytes;
use crate::facts::{Facts, Storage};
use crate::history::History;
use crate::listing::Listing;
use crate::local::LocalTree;
use crate::storage::if_seen;
use crate::stored::StoredTree;
use crate::tree::{
    CopyAttributes, Deed, DestinationTree, Lookalike, NameChange, Seen, SourceTree, TreeFolder, join, split,
};

/// A file up to this long is read in one piece, together with the others of its batch.
const CHUNK_BYTES: u64 = 4 << 20;
const SET_GROUP_ID: u16 = 0o2000;

pub struct StoredDestination {
    pub client: Client,
    pub tree: StoredTree,
    pub origin: Origin,
    pub user: User,
    pub history: History,
    /// The folder from which an import inherits.
    pub above: Option<Stat>,
    /// The transactions that were begun, less those that are known to have changed nothing.
    pub possible_commits: AtomicU64,
    pub progress: ProgressBar,
}

pub enum Origin {
    Local(LocalTree),
    Snapshot { name: String, top: FsPath, floor: Storage },
}

pub fn stamp_by(user: &User, original: &Facts) -> CopyAttributes {
    let keeps_owner = user.superuser || user.name == original.owner;
    CopyAttributes::new(original, keeps_owner, user.superuser || user.is_in(&original.group))
}

/// The same below a set-group-id folder. A folder gets that bit. The copy keeps the group that it inherits, unless the original's
/// group makes a difference to somebody's rights: another could then let in people whom the original keeps out.
fn inheriting_stamp(user: &User, original: &Facts) -> CopyAttributes {
    let mut stamp = stamp_by(user, original);
    stamp.group = stamp.group.filter(|_| original.has_groups_rights() || original.mode & SET_GROUP_ID != 0);
    stamp.mode |= if original.kind == Kind::Dir { SET_GROUP_ID } else { 0 };
    stamp
}

/// The nearest folder above `path` that exists. Missing ones will pass on the group and the ACL that they inherit from it.
pub async fn folder_above(files: &Files, path: &FsPath) -> Result<Option<Stat>> {
    for folder in std::iter::successors(path.clone().without_final_slash().parent(), FsPath::parent) {
        if let Some(stat) = if_seen(files.stat(&folder).await)? {
            return Ok(Some(stat));
        }
    }
    Ok(None)
}

/// The same as [`stamp_by`] for something from a snapshot.
pub fn stamp_with_storage(user: &User, original: &Facts, floor: Storage) -> CopyAttributes {
    let Storage { copies, coding } = original.storage.raised_to(floor);
    CopyAttributes { copies: Some(copies), coding: Some(coding), ..stamp_by(user, original) }
}

pub fn attribute_change(
    CopyAttributes { mode, acls, mtime_ns, owner, group, copies, coding }: CopyAttributes,
) -> AttributeChange {
    AttributeChange {
        mode: Some(mode),
        acl: Some(Box::new(AclChange::Both(acls))),
        mtime_ns: Some(mtime_ns),
        owner,
        group,
        copies,
        coding,
        of_link: true,
        ..Default::default()
    }
}

impl DestinationTree for StoredDestination {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing> {
        self.tree.list(folder).await
    }

    fn stamp_for(&self, original: &Facts) -> Result<CopyAttributes> {
        Ok(self.stamp(original))
    }

    fn is_anothers(&self, copy: &Facts) -> bool {
        !self.user.superuser && copy.owner != self.user.name
    }

    fn copies_unlisted_attributes(&self) -> bool {
        matches!(self.origin, Origin::Snapshot { .. })
    }

    async fn have_same_bytes(&self, folder: &str, files: Vec<Lookalike>) -> Result<Vec<bool>> {
        match &self.origin {
            Origin::Local(local) => {
                let files = files.into_iter().map(|file| (file.name, file.original)).collect();
                let on_outage =
                    async |outage| self.takes_bytes().await?.then_some(()).ok_or(anyhow::Error::new(outage));
                have_same_bytes(local, &self.tree, folder, files, on_outage).await
            }
            // Sharing a file's blocks again costs less than reading them.
            Origin::Snapshot { .. } => Ok(vec![false; files.len()]),
        }
    }

    async fn perform(&self, folder: &Seen, tasks: Vec<NameChange>) -> Result<()> {
        let small_files = self.small_files_among(folder, &tasks).await?;
        // A file from a snapshot costs a row for each of its extents, which no listing shows.
        let (mut left, mut at_once) = (&tasks[..], tasks.len());
        while !left.is_empty() {
            let (some, rest) = left.split_at(at_once.min(left.len()));
            match self.counted(self.commit(folder, some, &small_files)).await {
                Err(error) if some.len() > 1 && error.downcast_ref().is_some_and(Error::is_too_large) => {
                    at_once = some.len() / 2
                }
                done => done.map(|()| left = rest)?,
            }
        }
        Ok(())
    }

    async fn stamp_folders(&self, folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        let mut step = Vec::new();
        let extras =
            futures::future::try_join_all(folders.iter().map(|(folder, _)| self.extras_of(&folder.path))).await?;
        for ((Seen { path, id }, stamp), extras) in folders.into_iter().zip(extras) {
            step.push(self.tree.expect(&path, id)?);
            step.extend(extras);
            step.push(Op::SetAttributes { path: self.tree.path(&path)?, change: attribute_change(stamp) });
        }
        self.counted(self.tree.files.run(step)).await.map(drop)
    }
}

impl StoredDestination {
    pub fn stamp(&self, original: &Facts) -> CopyAttributes {
        match (&self.origin, &self.above) {
            (Origin::Local(_), Some(above)) => {
                let stamp = if above.mode & SET_GROUP_ID == 0 { stamp_by } else { inheriting_stamp };
                stamp(&self.user, original).below(&above.acls, original.kind)
            }
            (Origin::Local(_), None) => stamp_by(&self.user, original),
            (Origin::Snapshot { floor, .. }, _) => stamp_with_storage(&self.user, original, *floor),
        }
    }

    /// As `perform`, for tasks that change only a draft, and so nothing that the user sees.
    pub async fn perform_in_draft(&self, folder: &Seen, tasks: Vec<NameChange>) -> Result<()> {
        Ok(self.commit(folder, &tasks, &self.small_files_among(folder, &tasks).await?).await?)
    }

    async fn small_files_among(&self, folder: &Seen, tasks: &[NameChange]) -> Result<BTreeMap<String, Bytes>> {
        match &self.origin {
            Origin::Local(local) => read_small_files(local, folder.path.clone(), tasks.to_vec()).await,
            Origin::Snapshot { .. } => Ok(BTreeMap::new()),
        }
    }

    async fn commit(
        &self,
        folder: &Seen,
        tasks: &[NameChange],
        small_files: &BTreeMap<String, Bytes>,
    ) -> Result<(), Error> {
        let commit = async |files: Files| {
            let mut change = files.change().await?;
            change.push(self.tree.expect(&folder.path, folder.id)?);
            for task in tasks {
                self.add(&mut change, &join(&folder.path, &task.name), task, small_files.get(&task.name)).await?;
            }
            change.commit().await
        };
        self.tree.files.atomically(commit).await
    }

    /// A copy that is out of reach can be replaced, provided that the cluster stores blocks. This one is never committed.
    async fn takes_bytes(&self) -> Result<bool> {
        let probe = self.client.begin().await?;
        Ok(probe.is_stored(&probe.stage_tentatively(Bytes::from_static(&[0])).await?).await)
    }

    pub async fn counted<T>(&self, transaction: impl Future<Output = Result<T, Error>>) -> Result<T> {
        self.possible_commits.fetch_add(1, Ordering::Relaxed);
        let outcome = transaction.await;
        if outcome.as_ref().is_err_and(|error| error.kind != ErrorKind::Unknown) {
            self.possible_commits.fetch_sub(1, Ordering::Relaxed);
        }
        Ok(outcome?)
    }

    /// What gives a folder its original's extended attributes, which only a snapshot has, in place of any
    /// that an earlier run gave it. It changes the mode.
    pub async fn extras_of(&self, below: &str) -> Result<Vec<Op>> {
        let Origin::Snapshot { name, top, .. } = &self.origin else { return Ok(Vec::new()) };
        let source = StoredTree::new(&self.tree.files.at(name), top.clone());
        let (from, path) = (source.path(below)?, self.tree.path(below)?);
        let (xattrs, earlier) = futures::try_join!(source.files.xattrs(&from), self.tree.files.xattrs(&path))?;
        let change = AttributeChange { mode: Some(0o700), ..Default::default() };
        let removals = earlier.into_keys().map(|name| (name, XattrChange::Remove));
        let changes = removals.chain(xattrs.into_iter().map(|(name, value)| (name, XattrChange::Set(value))));
        let changes = changes.map(|(name, change)| Op::ChangeXattr { path: path.clone(), name, change });
        Ok([Op::SetAttributes { path: path.clone(), change }].into_iter().chain(changes).collect())
    }

    async fn add(
        &self,
        change: &mut Change,
        below: &str,
        task: &NameChange,
        bytes: Option<&Bytes>,
    ) -> Result<(), Error> {
        let path = self.tree.path(below)?;
        change.extend(task.replaces.map(|kind| Op::Remove {
            path: path.clone(),
            what: if kind == Kind::Dir { Removal::Tree } else { Removal::File },
        }));
        let original = match &task.deed {
            Deed::Remove => return Ok(()),
            Deed::Link(folder, first, expected) => {
                // Its folder's owner may have made the first name lead to a file that only we can reach.
                let target = self.tree.path(&join(&folder.path, first))?;
                let Stat { kind, inode, .. } = self.tree.files.lstat(&target).await?;
                if kind != *expected {
                    return Err(Error::not_found(format!("{target} has been replaced")));
                }
                change.push(self.tree.expect(&folder.path, folder.id)?);
                change.extend([Op::Expect { path: target.clone(), inode }, Op::Link { target, path }]);
                return Ok(());
            }
            Deed::Copy(original) if original.kind == Kind::Dir => {
                change.push(Op::Mkdir { path, parents: false, mode: Some(0o700) });
                return Ok(());
            }
            Deed::Copy(original) => self.make(change, below, original, bytes).await.map(|()| original)?,
            Deed::Restamp(original, id) => {
                change.push(self.tree.expect(below, *id)?);
                original
            }
        };
        let mut stamp = self.stamp(original);
        stamp.copies = stamp.copies.or(task.copies.filter(|_| original.kind == Kind::File));
        change.push(Op::SetAttributes { path, change: attribute_change(stamp) });
        Ok(())
    }

    async fn make(
        &self,
        change: &mut Change,
        below: &str,
        original: &Facts,
        bytes: Option<&Bytes>,
    ) -> Result<(), Error> {
        let path = self.tree.path(below)?;
        match (&self.origin, original.kind, &original.target) {
            (Origin::Snapshot { name, top, .. }, ..) => {
                change.push(Op::CloneAt { snapshot: name.clone(), from: top.join(below)?, to: path, recursive: true });
                self.progress.inc(original.size);
            }
            (_, _, Some(target)) => change.push(Op::Symlink { target: target.clone(), path }),
            (Origin::Local(local), Kind::File, _) => {
                change.push(Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: Some(0o600) });
                if let Some(bytes) = bytes {
                    self.progress.inc(original.size);
                    return change.write(&path, WriteAt::Offset(0), bytes.clone()).await;
                }
                let staged = self.upload(change, local, below, original).await?;
                change.push(staged.write_op(&path, WriteAt::Offset(0)));
            }
            (_, kind, _) => change.push(Op::Mknod { path, kind, mode: 0o600 }),
        }
        Ok(())
    }

    async fn upload(
        &self,
        change: &mut Change,
        local: &LocalTree,
        path: &str,
        listed: &Facts,
    ) -> Result<Staged, Error> {
        let unreadable = |error: anyhow::Error| Error::invalid(format!("{error:#}"));
        let mut stager = change.stager(None);
        let (path, listed) = (path.to_owned(), listed.clone());
        let opening = local
            .with(|local| Ok((local.open_file(&local.open_folder(split(&path).0)?, &path, &listed)?, path, listed)));
        let mut reading = opening.await.map_err(unreadable)?;
        let mut hasher = blake3::Hasher::new();
        loop {
            let chunk;
            let next = local.with(move |local| {
                let chunk = read_chunk(local, &reading.0, &reading.1, &reading.2)?;
                hasher.update(&chunk);
                if (chunk.len() as u64) < CHUNK_BYTES {
                    check_by_reading_again(local, &reading.0, &reading.1, hasher.finalize())?;
                }
                Ok((chunk, reading, hasher))
            });
            (chunk, reading, hasher) = next.await.map_err(unreadable)?;
            self.progress.inc(chunk.len() as u64);
            if (chunk.len() as u64) < CHUNK_BYTES {
                return stager.finish_with(chunk).await;
            }
            stager.write(chunk).await?;
        }
    }
}

async fn read_small_files(local: &LocalTree, path: String, tasks: Vec<NameChange>) -> Result<BTreeMap<String, Bytes>> {
    let read = move |local: &LocalTree| {
        let (folder, mut files) = (local.open_folder(&path)?, BTreeMap::new());
        for NameChange { name, deed, .. } in tasks {
            if let Deed::Copy(listed @ Facts { kind: Kind::File, size: ..CHUNK_BYTES, .. }) = deed {
                let path = join(&path, &name);
                let file = local.open_file(&folder, &path, &listed)?;
                let bytes = read_chunk(local, &file, &path, &listed)?;
                check_by_reading_again(local, &file, &path, blake3::hash(&bytes))?;
                files.insert(name, bytes);
            }
        }
        Ok(files)
    };
    local.with(read).await
}

fn read_chunk(local: &LocalTree, file: &File, path: &str, listed: &Facts) -> Result<Bytes> {
    let mut chunk = Vec::with_capacity(listed.size.min(CHUNK_BYTES) as usize);
    file.take(CHUNK_BYTES).read_to_end(&mut chunk).with_context(|| format!("cannot read {}", local.shown(path)))?;
    local.check_unchanged(file, path, listed).map(|()| chunk.into())
}

/// A store through a shared mapping need not change any of a file's times.
fn check_by_reading_again(local: &LocalTree, mut file: &File, path: &str, first: blake3::Hash) -> Result<()> {
    let again = file.rewind().and_then(|()| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    let again = again.with_context(|| format!("cannot read {}", local.shown(path)))?;
    ensure!(again == first, "{} changed while it was being copied; run the command again to go on", local.shown(path));
    Ok(())
}
