//! Modes, owners and extended attributes. No task records those, so they are read when its job ends.

use std::collections::{BTreeMap, HashMap};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Answer, Op, Stat};
use pactfs_types::used_rows::InodeChange;
use pactfs_types::{FsPath, InodeId, Result};

use super::digests::{Ask, Digest, NOTHING, Thing, each, find, hash};
use super::rows::JobRows;

const XATTRS_AT_ONCE: usize = 64;
/// Only forged records have paths that take more.
const OWN_BYTES_MAX: usize = 128 << 20;

/// The files and folders whose mode or owner a failed job has set, each with its path and how the job left those. Since format 5.
pub type OwnPermissions = BTreeMap<InodeId, (FsPath, Digest)>;

fn permissions(stat: &Stat) -> Digest {
    hash(&(stat.mode, &stat.owner, &stat.group))
}

/// The files that tasks looked at, and the folders that they listed. A folder that they only passed through does not count.
pub(super) fn paths_among<'a>(expected: impl IntoIterator<Item = &'a (Look, Digest)>) -> Vec<FsPath> {
    let path = |(look, digest): &(Look, Digest)| match look {
        Look::At(path, Aspect::Names) => Some(path.clone()),
        Look::At(path, Aspect::Name) if ![NOTHING, Thing::Folder.digest()].contains(digest) => Some(path.clone()),
        _ => None,
    };
    expected.into_iter().filter_map(path).collect()
}

/// A digest of each path's permissions and extended attributes, or [`NOTHING`] if it is missing.
pub(super) async fn attributes(files: &impl Ask, paths: &[FsPath]) -> Result<Vec<Digest>> {
    let mut digests = Vec::with_capacity(paths.len());
    find(files, paths, |_, found| digests.push(found.as_ref().map_or(NOTHING, permissions))).await?;
    for (paths, digests) in paths.chunks(XATTRS_AT_ONCE).zip(digests.chunks_mut(XATTRS_AT_ONCE)) {
        let answers = each(files, paths.iter().map(|path| Op::ReadXattrs { path: path.clone() }).collect()).await?;
        for (digest, answer) in digests.iter_mut().zip(answers) {
            if let Ok(Answer::Xattrs(xattrs)) = answer
                && !xattrs.is_empty()
            {
                *digest += hash(&xattrs);
            }
        }
    }
    Ok(digests)
}

impl JobRows {
    /// The first of `paths` whose permissions others have changed since the job's snapshot.
    pub(super) async fn first_with_new_permissions(
        &self,
        now: &impl Ask,
        pinned: &impl Ask,
        paths: &[FsPath],
    ) -> Result<Option<Look>> {
        let (mut then, mut first) = (HashMap::new(), None);
        find(pinned, paths, |_, found| then.extend(found.ok().map(|stat| (stat.inode, permissions(&stat))))).await?;
        let is_own =
            |inode| self.rounds.iter().any(|round| round.inodes.get(&inode) >= Some(&InodeChange::Permissions));
        let is_new =
            |stat: Stat| !is_own(stat.inode) && then.get(&stat.inode).is_some_and(|&it| it != permissions(&stat));
        find(now, paths, |index, found| first = first.or(found.is_ok_and(is_new).then_some(index))).await?;
        Ok(first.map(|index| Look::At(paths[index].clone(), Aspect::Name)))
    }

    /// Those that the round which has just failed has set.
    pub async fn own_permissions(&self, now: &impl Ask) -> Result<OwnPermissions> {
        let is_set =
            |inode: &InodeId| self.rounds.last().and_then(|it| it.inodes.get(inode)) == Some(&InodeChange::Permissions);
        let (mut inodes, mut paths, mut own, mut bytes) = (Vec::new(), Vec::new(), OwnPermissions::new(), 0);
        for (&id, folder) in &self.folders {
            for (name, slot) in &folder.names {
                if let Some(inode) = slot.occupant.inode().filter(is_set).filter(|_| bytes <= OWN_BYTES_MAX) {
                    let path = self.path_of(id, name);
                    bytes += path.as_str().len();
                    inodes.push(inode);
                    paths.push(path);
                }
            }
        }
        find(now, &paths, |index, found| {
            let found = found.ok().filter(|stat| stat.inode == inodes[index]);
            own.extend(found.map(|stat| (stat.inode, (paths[index].clone(), permissions(&stat)))));
        })
        .await?;
        Ok(own)
    }

    /// Takes out of the rounds the permissions that others have set again. Those are not the job's doing, so `data` is to show them.
    pub async fn forget_replaced_permissions(&mut self, now: &impl Ask, own: OwnPermissions) -> Result<()> {
        let (paths, left): (Vec<_>, Vec<_>) =
            own.into_iter().map(|(inode, (path, left))| (path, (inode, left))).unzip();
        find(now, &paths, |index, found| {
            let (inode, left) = left[index];
            if found.is_ok_and(|stat| stat.inode == inode && permissions(&stat) != left) {
                let changes = self.rounds.iter_mut().filter_map(|round| round.inodes.get_mut(&inode));
                changes.filter(|it| **it == InodeChange::Permissions).for_each(|it| *it = InodeChange::Times);
            }
        })
        .await
    }
}
