//! Loading a backup into a blank name-replica, which has no view.
//!
//! It is the import of a checkpoint, so a crash leaves all of it or nothing. The other namenodes then copy it as they would
//! any other, and a view forms as after a cold start.
//!
//! The rows get a new [origin](Mark::origin). A namenode that returns with its old disk therefore holds another filesystem,
//! and neither takes anything from the other. They also get a position far beyond any that the lost history can have reached.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pactfs_commit::{Epoch, Mark};
use pactfs_store::Import;
use pactfs_types::batch::{Mutation, RowKey, RowValue};
use pactfs_types::coordinator::Refusal;
use pactfs_types::metadata_backup::{BackupRow, BackupRowEnd};
use pactfs_types::{Error, Incarnation, Position};

use crate::log::is_full;
use crate::shared::ReplicaState;
use crate::{catch_up, lineage};

/// No cluster makes batches so fast, so a later restore of the same backup lands beyond all that followed this one.
const POSITIONS_PER_MS: u64 = 64;
/// For a clock that is wrong.
const POSITIONS_SKIPPED_MIN: u64 = 1 << 36;

/// Dropping it abandons the load.
pub struct Load {
    shared: Arc<ReplicaState>,
    import: Import,
    mark: Mark,
    /// Unversioned rows that are yet to be merged in. Each replaces any of its key.
    added: BTreeMap<RowKey, RowValue>,
}

impl Load {
    pub(crate) async fn begin(
        shared: Arc<ReplicaState>,
        backed_up: Position,
        mut added: BTreeMap<RowKey, RowValue>,
    ) -> Result<Self, Refusal> {
        let now_ms = shared.host.wall_clock().as_millis() as u64;
        let origin = Epoch { counter: now_ms, proposer: Incarnation(shared.host.random()) };
        let position = backed_up.0.saturating_add(POSITIONS_SKIPPED_MIN).max(now_ms * POSITIONS_PER_MS);
        let mark = Mark { position: Position(position), born: origin, origin };
        // The positions that are skipped count as ours, or the store would seem to hold the batches that were lost.
        let first = Mark { position: Position(backed_up.0.saturating_add(1)), ..mark };
        if let Some(Mutation::Set { key, value: Some(value) }) = lineage::row_for(Mark::default(), first) {
            added.insert(key, value);
        }
        let import = shared.blocking(move |shared| shared.store.import(mark.position)).await.map_err(refusal)?;
        Ok(Self { shared, import, mark, added })
    }

    pub async fn add(mut self, rows: impl Iterator<Item = BackupRow>) -> Result<Self, Refusal> {
        let mut merged = Vec::new();
        for row in rows {
            let key = (!matches!(row.end, BackupRowEnd::SupersededAt(_))).then_some(&row.key);
            let is_replaced = key.is_some_and(|key| self.added.contains_key(key));
            self.take_added(key, &mut merged);
            merged.extend((!is_replaced).then_some(row));
        }
        self.store(merged, false).await
    }

    /// Makes the rows this namenode's own, if all namenodes are still blank.
    pub async fn commit(mut self) -> Result<(), Refusal> {
        let mut rest = Vec::new();
        self.take_added(None, &mut rest);
        let Self { shared, import, mark, .. } = self.store(rest, true).await?;
        let (ended, end) = tokio::sync::oneshot::channel();
        // An import that has begun must end, even if the caller hangs up.
        shared.host.clone().detach(async move {
            let replacing = async {
                shared.with(|core| core.node.begin_restore())?;
                catch_up::replace_store(&shared, mark, |_| import.finish()).await.map_err(refusal)
            };
            _ = ended.send(replacing.await);
        });
        end.await.unwrap_or_else(|_| Err(Refusal::Busy("the namenode is stopping".into())))
    }

    /// Moves over the added rows whose keys are at most `through`, or with `None` all of them.
    fn take_added(&mut self, through: Option<&RowKey>, rows: &mut Vec<BackupRow>) {
        while let Some(first) = self.added.first_entry().filter(|it| through.is_none_or(|last| it.key() <= last)) {
            let (key, value) = first.remove_entry();
            rows.push(BackupRow { key, written: self.mark.position, end: BackupRowEnd::Unversioned, value });
        }
    }

    async fn store(mut self, rows: Vec<BackupRow>, is_last: bool) -> Result<Self, Refusal> {
        let host = self.shared.host.clone();
        host.blocking(move || self.import.add_backup_rows(rows, is_last).map(|()| self)).await.map_err(refusal)
    }
}

fn refusal(error: io::Error) -> Refusal {
    let why = format!("the namenode cannot store the backup: {error}");
    Refusal::Failed(if is_full(&error) { Error::no_space(why) } else { Error::invalid(why) })
}
