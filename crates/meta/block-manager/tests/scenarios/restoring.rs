//! Nothing is rewritten while a restore is unfinished, since its backup's snapshot is made again from the rows at its end.

use std::time::Duration;

use pactfs_block_manager::restore_key;
use pactfs_namespace::ReadView;
use pactfs_types::metadata_backup::{BackupManifest, Restore, RestoreStage};
use pactfs_types::op::Op;
use pactfs_types::{FilesystemId, Formats, Position};

use crate::rig::Rig;

fn set_stage(rig: &Rig, stage: RestoreStage) {
    let (format, filesystem, position) = (Formats::KNOWN.newest, FilesystemId::default(), Position(1));
    let manifest = BackupManifest { format, name: "nightly".into(), filesystem, position, created_ms: 0, files: 1 };
    rig.log.write(None, |draft| draft.set(restore_key(), &Restore { manifest, stage }));
}

fn is_folded(rig: &Rig) -> bool {
    ReadView::newest(&rig.log.store).patched_files(None).next().is_none()
}

#[tokio::test]
async fn patches_are_folded_only_once_a_restore_has_been_finished() {
    let mut rig = Rig::finalized("a@r/a b@r/b c@r/c", |config| config.compaction_gap = Duration::from_millis(1)).await;
    let path = format!("/{}", rig.committed_block("a b c").await);
    set_stage(&rig, RestoreStage::Unfinished);
    let punch = |nth: u64| Op::PunchHole { path: path.parse().unwrap(), range: nth * 10_000..nth * 10_000 + 10 };
    rig.run_together(&Vec::from_iter((0..8).map(punch)));
    assert!(!is_folded(&rig));
    rig.rounds(100).await;
    assert!(!is_folded(&rig));
    set_stage(&rig, RestoreStage::Finished);
    rig.until("they are folded", is_folded).await;
}
