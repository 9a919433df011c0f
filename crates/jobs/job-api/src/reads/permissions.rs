//! Modes, owners and extended attributes. They are read when a job ends, and compared with what its snapshot and its tasks' transactions had.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Answer, Op, Stat};
use pactfs_types::used_rows::{AttributesRow, InodeChange, attributes_digest, permissions_digest};
use pactfs_types::{FsPath, InodeId, Result};
use serde::{Deserialize, Serialize};

use super::digests::{Ask, Digest, NOTHING, each, find, hash};
use super::rows::JobRows;

const XATTRS_AT_ONCE: usize = 64;
/// Only forged records have paths that take more.
const OWN_BYTES_MAX: usize = 128 << 20;

/// The files and folders whose mode or owner a failed job has set, each with its path and how the job left those. Since format 5.
pub type OwnPermissions = BTreeMap<InodeId, (FsPath, [LeftPermission; 3])>;

/// A mode, an owner or a group. Since format 5.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LeftPermission {
    value: Digest,
    is_own: bool,
}

fn each_permission(stat: &Stat) -> [Digest; 3] {
    [hash(&stat.mode), hash(&stat.owner), hash(&stat.group)]
}

fn permissions(stat: &Stat) -> Digest {
    permissions_digest(stat.mode, &stat.owner, &stat.group)
}

/// All that tasks have found or listed.
pub(super) fn paths_among<'a>(expected: impl IntoIterator<Item = &'a (Look, Digest)>) -> Vec<FsPath> {
    let path = |(look, digest): &(Look, Digest)| match look {
        Look::At(path, Aspect::Names) => Some(path.clone()),
        Look::At(path, Aspect::Name) if *digest != NOTHING => Some(path.clone()),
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
            if let Ok(Answer::Xattrs(xattrs)) = answer {
                *digest = attributes_digest(*digest, &xattrs);
            }
        }
    }
    Ok(digests)
}

/// The [`permissions`] and the [`attributes`] of what has each path.
async fn by_inode(files: &impl Ask, paths: &[FsPath]) -> Result<HashMap<InodeId, (Digest, Digest)>> {
    let (digests, mut all) = (attributes(files, paths).await?, HashMap::new());
    find(files, paths, |index, found| all.extend(found.ok().map(|it| (it.inode, (permissions(&it), digests[index])))))
        .await?;
    Ok(all)
}

/// The attributes that one file or folder has had while a job ran.
#[derive(Default)]
struct Values {
    found: BTreeSet<u64>,
    own: BTreeSet<u64>,
}

impl Values {
    /// If only the job has changed them, all but the first are its own, and so is the last.
    fn are_mixed(&self, pinned: Option<u64>, now: u64) -> bool {
        let all = BTreeSet::from_iter(self.found.iter().copied().chain(pinned).chain([now]));
        all.difference(&self.own).count() > 1 || !(self.own.is_empty() || self.own.contains(&now))
    }
}

impl JobRows {
    pub(super) fn own_attribute_changes(&self) -> BTreeSet<AttributesRow> {
        self.attributes.iter().filter(|row| row.found != row.left).copied().collect()
    }

    /// The first of `paths` whose [`attributes`], which are these now, others have changed since the job's snapshot.
    pub(super) async fn first_with_new_attributes(
        &self,
        now: &impl Ask,
        pinned: &impl Ask,
        paths: &[FsPath],
        attributes_now: &[Digest],
    ) -> Result<Option<FsPath>> {
        let (mut values, mut present) = (HashMap::<_, Values>::new(), Vec::with_capacity(paths.len()));
        for &AttributesRow { inode, found, left } in &self.attributes {
            let values = values.entry(inode).or_default();
            values.found.insert(found);
            values.own.extend((left != found).then_some(left));
        }
        find(now, paths, |index, found| present.extend(found.ok().map(|it| (index, it.inode, permissions(&it)))))
            .await?;
        let mut then = by_inode(pinned, paths).await?;
        // The job may have moved the others.
        let unknown =
            present.iter().filter(|(_, it, _)| !(then.contains_key(it) || self.transactions.contains(&it.txn)));
        for some in Vec::from_iter(unknown).chunks(XATTRS_AT_ONCE) {
            let finding = some.iter().map(|&&(index, inode, _)| Op::Find { inode, seen_at: paths[index].clone() });
            let place = |answer| if let Ok(Answer::Path(place)) = answer { Some(place) } else { None };
            let places = Vec::from_iter(each(pinned, finding.collect()).await?.into_iter().filter_map(place));
            then.extend(by_inode(pinned, &places).await?);
        }
        let is_new = |&(index, inode, permissions_now): &(usize, InodeId, Digest)| match values.get(&inode) {
            Some(values) => values.are_mixed(then.get(&inode).map(|then| then.1.0), attributes_now[index].0),
            // Before format 6 a task recorded only the greatest kind of its changes, and one of extended attributes as one of times.
            None => then.get(&inode).filter(|then| then.1 != attributes_now[index]).is_some_and(|&(then, _)| {
                let least = if then == permissions_now { InodeChange::Times } else { InodeChange::Permissions };
                self.rounds.last().and_then(|round| round.inodes.get(&inode)) < Some(&least)
            }),
        };
        Ok(present.into_iter().find(is_new).map(|(index, ..)| paths[index].clone()))
    }

    /// Adds to `own` those that the round which has just failed has set.
    pub async fn own_permissions(
        &self,
        now: &impl Ask,
        pinned: &impl Ask,
        mut own: OwnPermissions,
    ) -> Result<OwnPermissions> {
        let is_set =
            |inode: &InodeId| self.rounds.last().and_then(|it| it.inodes.get(inode)) == Some(&InodeChange::Permissions);
        let (mut inodes, mut paths, mut then, mut bytes) = (Vec::new(), Vec::new(), HashMap::new(), 0);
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
        find(pinned, &paths, |_, found| then.extend(found.ok().map(|stat| (stat.inode, each_permission(&stat)))))
            .await?;
        find(now, &paths, |index, found| {
            let Some(stat) = found.ok().filter(|stat| stat.inode == inodes[index]) else { return };
            let (values, earlier) = (each_permission(&stat), own.get(&stat.inode));
            let left = std::array::from_fn(|nth| LeftPermission {
                value: values[nth],
                is_own: then.get(&stat.inode).is_none_or(|then| then[nth] != values[nth])
                    || earlier.is_some_and(|(_, left)| left[nth].is_own && left[nth].value == values[nth]),
            });
            own.insert(stat.inode, (paths[index].clone(), left));
        })
        .await?;
        Ok(own)
    }

    /// Sees to the permissions that others have changed since the job set them. If none of the job's is left, `data` is to show
    /// them as they are. Otherwise it is to refuse, as it does when others have changed what the job has written.
    pub async fn forget_replaced_permissions(&mut self, now: &impl Ask, own: OwnPermissions) -> Result<()> {
        let (paths, left): (Vec<_>, Vec<_>) =
            own.into_iter().map(|(inode, (path, left))| (path, (inode, left))).unzip();
        find(now, &paths, |index, found| {
            let (inode, left) = left[index];
            let Some(stat) = found.ok().filter(|stat| stat.inode == inode) else { return };
            let kept = Vec::from_iter(left.iter().zip(each_permission(&stat)).filter(|(left, now)| left.value == *now));
            if kept.len() < left.len() {
                let change =
                    if kept.iter().any(|(left, _)| left.is_own) { InodeChange::Bytes } else { InodeChange::Times };
                let changes = self.rounds.iter_mut().filter_map(|round| round.inodes.get_mut(&inode));
                changes.filter(|it| **it == InodeChange::Permissions).for_each(|it| *it = change);
            }
        })
        .await
    }
}
