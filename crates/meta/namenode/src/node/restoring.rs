//! Taking in a backup of the metadata, while every namenode is blank and so none is the coordinator.

use std::collections::BTreeMap;

use pactfs_block_manager::{last_restore, restore_key};
use pactfs_namespace::{Key, ReadView, Table};
use pactfs_replica::Load;
use pactfs_types::batch::RowValue;
use pactfs_types::coordinator::Refusal;
use pactfs_types::metadata_backup::{
    BackupManifest, BackupResponse, LoadRequest, NamenodeHolding, Restore, RestoreStage,
};
use pactfs_types::{Error, FilesystemId, NodeName};
use parking_lot::Mutex;

use crate::revocations::StoredRevocations;
use crate::txn_table;

#[derive(Default)]
pub struct Restoring {
    /// What the datanodes that found no coordinator have said that their disks belong to.
    filesystems: Mutex<BTreeMap<NodeName, FilesystemId>>,
    loading: tokio::sync::Mutex<Option<Loading>>,
}

struct Loading {
    id: u64,
    /// How many requests' rows it has taken.
    count: u64,
    load: Load,
}

/// How the keys of the rows that are not restored begin. A session may have gone on since the backup, and read what is now
/// undone, so none comes back, nor what it held. The list of namenodes may name some that have been retired since.
fn left_out() -> [Key; 4] {
    [Key::new(Table::Session), txn_table::file_leases_key(), txn_table::file_locks_key(), txn_table::namenodes_key()]
}

impl Restoring {
    pub fn hear_datanode(&self, name: NodeName, filesystem: Option<FilesystemId>) {
        let mut filesystems = self.filesystems.lock();
        filesystems.remove(&name);
        filesystems.extend(filesystem.map(|filesystem| (name, filesystem)));
    }

    pub async fn serve(
        &self,
        replica: &pactfs_replica::Replica,
        store: &pactfs_store::Store,
        revocations: &StoredRevocations,
        request: LoadRequest,
    ) -> Result<BackupResponse, Refusal> {
        let interrupted = || Error::expired("a restart or another restore has interrupted this one; run it again");
        match request {
            LoadRequest::Inspect => {
                return Ok(BackupResponse::Holding(NamenodeHolding {
                    are_all_blank: replica.check_all_blank().is_ok(),
                    datanodes: self.filesystems.lock().keys().copied().collect(),
                    last_restore: last_restore(ReadView::newest(store)),
                }));
            }
            LoadRequest::Begin { id, manifest } => {
                let mut loading = self.loading.lock().await;
                replica.check_all_blank()?;
                self.check(&manifest)?;
                if !self.filesystems.lock().keys().any(|name| revocations.has_heard(name)) {
                    return Err(Refusal::Busy("no datanode has said which keys are revoked; start them".into()));
                }
                loading.take_if(|it| it.id != id);
                if loading.is_none() {
                    let position = manifest.position;
                    let row = RowValue::encoding(&Restore { manifest, stage: RestoreStage::Loaded });
                    let load = replica.begin_load(position, [(restore_key().into(), row)].into()).await?;
                    *loading = Some(Loading { id, count: 0, load });
                }
            }
            LoadRequest::Rows { id, number, rows } => {
                let mut loading = self.loading.lock().await;
                if !loading.as_ref().is_some_and(|it| it.id == id && number < it.count) {
                    let taken = loading.take_if(|it| (it.id, it.count) == (id, number)).ok_or_else(interrupted)?;
                    let (mut rows, left_out) = (rows, left_out());
                    rows.retain(|row| !left_out.iter().any(|start| row.key.starts_with(start)));
                    *loading = Some(Loading { id, count: number + 1, load: taken.load.add(rows.into_iter()).await? });
                }
            }
            LoadRequest::Commit { id, count } => {
                let mut loading = self.loading.lock().await;
                loading.take_if(|it| (it.id, it.count) == (id, count)).ok_or_else(interrupted)?.load.commit().await?;
                tracing::warn!("an administrator has loaded a backup of the metadata");
            }
        }
        Ok(BackupResponse::Done)
    }

    fn check(&self, manifest: &BackupManifest) -> Result<(), Refusal> {
        pactfs_net::formats::known().check("the backup", manifest.format).map_err(Error::invalid)?;
        let (filesystems, ours) = (self.filesystems.lock(), manifest.filesystem);
        match filesystems.first_key_value() {
            _ if filesystems.values().any(|theirs| *theirs == ours) => Ok(()),
            Some((name, theirs)) => Err(Refusal::Failed(Error::invalid(format!(
                "this is a backup of another cluster: it holds filesystem {ours}, and {name} belongs to {theirs}"
            )))),
            None => Err(Refusal::Busy("no datanode has said that it holds a filesystem's blocks; start them".into())),
        }
    }
}
