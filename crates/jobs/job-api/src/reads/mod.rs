//! What a job's tasks have read, and the two questions that it answers.
//!
//! Each task commits a [`TaskRows`] with its win: the rows that the coordinator validates for its transaction, the rows that it
//! writes, and the rows that `data` has shown it. When the job ends, its [`History`] is folded in the order of the commits into one
//! map from row to value. The map's rows form a tree, so each has a path. The [`Settled`] record keeps those paths, and checking
//! it takes only the submitter's rights.
//!
//! **Is a published job up to date?** Only if no row that it read has a newer version, whoever wrote it. This is the validation
//! of optimistic concurrency control, applied to a whole job. [`versions`] has it.
//!
//! **May a failed job be resumed?** That goes by value, since its own tasks may have changed what they read. In the fold only the
//! job's own writes move a value on, so a task that saw any other value has seen somebody else's change:
//!
//! | position | event | `/ref` in the map |
//! |---|---|---|
//! | 10 | `data` shows it to map 0 | file A |
//! | 12 | map 1 renames B onto it | file B |
//! | 15 | map 2 finds file C there | changed by others, so resuming is refused |

mod digests;
mod exploring;
#[cfg(test)]
mod forged;
mod history;
mod permissions;
mod redirecting;
mod released;
mod rows;
mod settled;
mod settling;
mod swaps;
#[cfg(test)]
mod tests;
pub mod versions;

use pactfs_client::{TrackedSnapshot, Transaction};
use pactfs_types::used_rows::{ReadRow, UsedRows};
use pactfs_types::{Position, Result};
use serde::{Deserialize, Serialize};

pub use history::{History, accepted_rows};
pub use permissions::OwnPermissions;
pub use released::Reads;
pub use rows::{Commit, JobRows};
pub use settled::Settled;
pub use settling::Ending;

/// Since format 2.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum TaskRows {
    /// It has used nothing but its input and its job's folder, or release 0.1.0 ran it.
    #[default]
    None,
    Listed {
        used: Box<UsedRows>,
        /// What `data` has shown, each row with the position of its snapshot.
        pinned: Vec<(Position, ReadRow)>,
    },
    /// They are too many for a note. This is the hash of the file that lists them.
    Filed([u8; 32]),
    /// Any change may matter.
    TooMany,
}

impl TaskRows {
    /// What `data` has shown, together with these rows of the task's transaction.
    pub(crate) fn listing(&self, used: UsedRows) -> Self {
        let pinned = if let Self::Listed { pinned, .. } = self { pinned.clone() } else { Vec::new() };
        Self::Listed { used: Box::new(used), pinned }
    }

    /// Call it when the task's commands have ended. `txn` is its transaction, if it has used that.
    /// It also gives the absolute targets of the links that the task has made.
    pub async fn collect(
        txn: Option<&Transaction>,
        snapshots: Vec<ReadRow>,
        data: Option<&TrackedSnapshot>,
    ) -> Result<(Self, Vec<String>)> {
        let mut used = if let Some(txn) = txn { txn.used_rows().await? } else { Some(UsedRows::default()) };
        let mut targets = Vec::new();
        if let Some(used) = &mut used {
            used.read.retain_mut(|row| {
                let ReadRow::LinkTarget(target) = row else { return true };
                targets.push(std::mem::take(target));
                false
            });
        }
        let pinned = if let Some(data) = data { data.rows_read().await? } else { Some(Vec::new()) };
        let Some((mut used, pinned)) = used.zip(pinned) else { return Ok((Self::TooMany, targets)) };
        used.read.extend(snapshots);
        let is_empty = used == UsedRows::default() && pinned.is_empty();
        Ok((if is_empty { Self::None } else { Self::Listed { used: Box::new(used), pinned } }, targets))
    }
}
