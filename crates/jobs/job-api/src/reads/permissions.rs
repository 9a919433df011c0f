//! Modes, owners and extended attributes. They are read when a job ends, and compared with what its snapshot and its tasks' transactions had.

use std::collections::{BTreeMap, HashMap};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Answer, Kind, Op, Stat};
use pactfs_types::used_rows::{InodeChange, attributes_digest, permissions_digest};
use pactfs_types::{FsPath, InodeId, Position, Result};
use serde::{Deserialize, Serialize};

use super::counts::Counts;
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

/// All of an inode that its name and its bytes do not tell.
#[derive(Clone, Copy)]
pub(super) struct Attributes {
    pub inode: InodeId,
    pub kind: Kind,
    permissions: Digest,
    /// Of its permissions and its extended attributes.
    pub digest: Digest,
    pub counts: Counts,
}

/// Those of what has each path, if anything does.
pub(super) async fn attributes(files: &impl Ask, paths: &[FsPath]) -> Result<Vec<Option<Attributes>>> {
    let mut all = Vec::with_capacity(paths.len());
    find(files, paths, |_, found| {
        all.push(found.ok().map(|stat| {
            let digest = permissions(&stat);
            Attributes { inode: stat.inode, kind: stat.kind, permissions: digest, digest, counts: Counts::of(&stat) }
        }));
    })
    .await?;
    for (paths, some) in paths.chunks(XATTRS_AT_ONCE).zip(all.chunks_mut(XATTRS_AT_ONCE)) {
        let answers = each(files, paths.iter().map(|path| Op::ReadXattrs { path: path.clone() }).collect()).await?;
        for (found, answer) in some.iter_mut().zip(answers) {
            if let (Some(found), Ok(Answer::Xattrs(xattrs))) = (found, answer) {
                found.digest = attributes_digest(found.permissions, &xattrs);
            }
        }
    }
    Ok(all)
}

impl JobRows {
    /// The index of the first of `paths` whose attributes, which are these now, others have changed since the job's snapshot.
    /// The job has removed all but the first `lasting` ones from their paths, so their links are not counted.
    pub(super) async fn first_with_new_attributes(
        &self,
        now: &impl Ask,
        (pinned, pinned_at): (&impl Ask, Position),
        paths: &[FsPath],
        present: &[Option<Attributes>],
        lasting: usize,
    ) -> Result<Option<usize>> {
        let by_inode = |all: Vec<Option<Attributes>>| all.into_iter().flatten().map(|it| (it.inode, it));
        let present = Vec::from_iter(present.iter().enumerate().filter_map(|(index, it)| Some((index, it.as_ref()?))));
        let mut then = HashMap::<_, _>::from_iter(by_inode(attributes(pinned, paths).await?));
        // The job may have moved the others.
        let unknown = present
            .iter()
            .filter(|(_, it)| !(then.contains_key(&it.inode) || self.transactions.contains(&it.inode.txn)));
        for some in Vec::from_iter(unknown).chunks(XATTRS_AT_ONCE) {
            let finding = some.iter().map(|(index, it)| Op::Find { inode: it.inode, seen_at: paths[*index].clone() });
            let place = |answer| if let Ok(Answer::Path(place)) = answer { Some(place) } else { None };
            let places = Vec::from_iter(each(pinned, finding.collect()).await?.into_iter().filter_map(place));
            then.extend(by_inode(attributes(pinned, &places).await?));
        }
        for &(index, now) in &present {
            let then = then.get(&now.inode);
            let has_same_permissions = then.is_some_and(|then| then.permissions == now.permissions);
            let least = if has_same_permissions { InodeChange::Times } else { InodeChange::Permissions };
            if !self.attributes.explains(now.inode, then.map(|then| then.digest.0), Some(now.digest.0), least) {
                return Ok(Some(index));
            }
            tokio::task::consume_budget().await;
        }
        let counts =
            present.iter().map(|&(index, it)| (index, it.inode, then.get(&it.inode).map(|it| it.counts), it.counts));
        self.first_with_new_counts(now, pinned_at, lasting, counts.collect()).await
    }

    /// The same for empty folders that the job has removed from these paths, and of which nothing is kept.
    pub(super) async fn first_gone_with_new_attributes(
        &self,
        pinned: &impl Ask,
        gone: Vec<(InodeId, FsPath)>,
    ) -> Result<Option<FsPath>> {
        let (inodes, paths): (Vec<_>, Vec<_>) = gone.into_iter().unzip();
        let is_explained = |(inode, then): (InodeId, Option<Attributes>)| {
            let then = then.filter(|then| then.inode == inode).map(|then| then.digest.0);
            self.attributes.explains(inode, then, None, InodeChange::Times)
        };
        let first = inodes.into_iter().zip(attributes(pinned, &paths).await?).position(|it| !is_explained(it));
        Ok(first.map(|index| paths[index].clone()))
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
