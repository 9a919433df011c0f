//! The modes and owners that a failed job has set. Once it is resumed, `data` must hide those, but not what others have set since.

use std::collections::{BTreeMap, HashMap};

use pactfs_types::op::Stat;
use pactfs_types::used_rows::InodeChange;
use pactfs_types::{FsPath, InodeId, Result};
use serde::{Deserialize, Serialize};

use super::digests::{Ask, Digest, find, hash};
use super::rows::JobRows;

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
    // An ACL counts as part of the mode. Records from before there were any have the digest of the mode alone.
    let mode = if stat.acls.is_none() { hash(&stat.mode) } else { hash(&(stat.mode, &stat.acls)) };
    [mode, hash(&stat.owner), hash(&stat.group)]
}

impl JobRows {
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
