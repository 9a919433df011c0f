//! The row that says which backup of the metadata was last restored, and how far that has got.

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::metadata_backup::{BackupManifest, Restore, RestoreStage};
use pactfs_types::{CopyId, NodeName};

pub fn restore_key() -> Key {
    Key::new(Table::Rollback).with(2u8)
}

pub fn last_restore(view: ReadView) -> Option<Restore> {
    view.get(&restore_key())
}

pub fn unfinished_restore(view: ReadView) -> Option<BackupManifest> {
    last_restore(view).filter(|it| it.stage != RestoreStage::Finished).map(|it| it.manifest)
}

pub fn set_stage(draft: &mut Draft, stage: RestoreStage) {
    if let Some(restore) = last_restore(draft.view()) {
        draft.set(restore_key(), &Restore { stage, ..restore });
    }
}

/// Forgets up to `limit` of a backup's verdicts on copies, and returns whether there were any. A copy that was doomed as
/// surplus may be the only one that has survived, so all are judged afresh.
pub fn forget_verdicts(draft: &mut Draft, limit: usize) -> bool {
    let doomed = draft.view().rows(Key::new(Table::Doomed).all()).take(limit);
    let doomed: Vec<(NodeName, CopyId)> = doomed.map(|(key, _)| key.parts().take()).collect();
    doomed.iter().for_each(|&(datanode, copy)| draft.clear_doomed(datanode, copy));
    let outdated = [Table::Lost, Table::Maintenance, Table::AllSpread];
    !doomed.is_empty() || outdated.into_iter().any(|table| draft.remove_some(Key::new(table).all(), limit) > 0)
}
