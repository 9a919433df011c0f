//! The coordinator's answers to `admin backup`, and to the part of `admin restore` that follows the loading.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView, Transaction};
use pactfs_types::coordinator::Refusal;
use pactfs_types::datanode::DatanodeInfo;
use pactfs_types::metadata_backup::{BackupManifest, BackupRequest, BackupResponse};
use pactfs_types::op::Op;
use pactfs_types::{Error, Format, Identity, TxnId, User, check_name};

use crate::coordinator::Coordinator;
use crate::exports::Export;
use crate::pins::Pin;
use crate::rights::{may_not, require_admin};
use crate::{registry, txn_table};

const PAGE_BYTES: usize = 2 << 20;
/// Longer than a poll can take. A disk that another datanode has gathered is never heard of under its own name.
const REVOCATIONS_WAIT_MAX: Duration = Duration::from_secs(15);

impl Coordinator {
    pub(super) async fn serve_backup(
        self: &Arc<Self>,
        peer: &Identity,
        request: BackupRequest,
    ) -> Result<BackupResponse, Refusal> {
        require_admin(peer)?;
        let user = peer.user().ok_or_else(|| may_not(peer))?;
        match request {
            BackupRequest::Begin { id, name } => return self.begin_backup(id, name).await.map(BackupResponse::Begun),
            BackupRequest::Rows { id, after } => {
                let export = self.exports.get(id, self.host.now())?;
                let rows = self.host.blocking(move || export.checkpoint.backup_rows(after, PAGE_BYTES));
                return Ok(BackupResponse::Rows(rows.await));
            }
            BackupRequest::Keep { id, manifest } => self.keep_backup(id, manifest, user).await?,
            BackupRequest::FindLosses { cursor } => return self.find_losses(cursor).await,
            BackupRequest::AcceptRollback { generation, first } => {
                self.record_revocations_of_rollback().await?;
                let this = self.clone();
                let first = move |draft: &mut Draft| this.commit_first(draft, user, &this.pins.newest(), &first);
                self.block_manager.accept_rollback(generation, first).await?;
            }
            BackupRequest::Finish { manifest, first } => {
                self.check_writable()?;
                self.repeat_revocations().await?;
                let (this, snapshot, created_ms) = (self.clone(), manifest.snapshot_name(), manifest.created_ms);
                // The pin outlasts the batch, which may name its position.
                let first = move |draft: &mut Draft| {
                    let pin = this.pins.newest();
                    this.commit_first(draft, user, &pin, &first)?;
                    draft.backdate_snapshot(&snapshot, created_ms);
                    registry::revoke_later_keys(draft, this.leadership.reign());
                    Ok(pin)
                };
                self.block_manager.finish_restore(manifest, first).await?;
            }
        }
        Ok(BackupResponse::Done)
    }

    /// A datanode that was added after the backup, and has not joined yet, is known only from this namenode's file.
    async fn find_losses(self: &Arc<Self>, cursor: Option<bytes::Bytes>) -> Result<BackupResponse, Refusal> {
        let (datanodes, process) =
            (self.block_manager.datanodes(), |it: &DatanodeInfo| it.name.adder().unwrap_or(it.name));
        let unheard = datanodes.iter().filter(|it| it.live).map(process).find(|name| !self.revocations.has_heard(name));
        // Accepting a rollback sees to revocations by itself.
        let is_restoring = pactfs_block_manager::unfinished_restore(ReadView::newest(&self.store)).is_some();
        if let Some(name) = unheard.filter(|_| is_restoring && self.host.now() < self.took_over + REVOCATIONS_WAIT_MAX)
        {
            return Ok(BackupResponse::Waiting(format!("{name} has yet to say which keys are revoked")));
        }
        self.repeat_revocations().await?;
        let known = BTreeSet::from_iter(datanodes.iter().map(process));
        let mut response = self.block_manager.find_losses(cursor).await?;
        if let BackupResponse::Losses { found, .. } = &mut response {
            let expected = self.config.replica.settings.datanodes.iter().flatten();
            found.datanodes_down.extend(expected.filter(|name| !known.contains(name)));
        }
        Ok(response)
    }

    /// Commits the revocations that a restore has undone.
    async fn repeat_revocations(self: &Arc<Self>) -> Result<(), Refusal> {
        let remembered = self.revocations.remembered();
        self.change(move |this, draft| {
            if pactfs_block_manager::unfinished_restore(draft.view()).is_some() {
                registry::revoke_all(draft, &remembered, this.leadership.reign());
            }
        })
        .await?;
        self.revocations.catch_up();
        Ok(())
    }

    async fn begin_backup(self: &Arc<Self>, id: u64, name: String) -> Result<BackupManifest, Refusal> {
        self.check_writable()?;
        self.check_no_rollback()?;
        let this = self.clone();
        // With no batch in flight, the pin, the checkpoint and the counters are all of one position.
        let export = self.pipeline.submit_alone(move |_| {
            let (pin, view) = (this.pins.newest(), ReadView::newest(&this.store));
            let format = view.format_in_force().filter(|format| *format >= Format(4));
            let manifest = BackupManifest {
                format: format.ok_or_else(|| Error::before_finalize("a backup of the metadata"))?,
                name,
                filesystem: this.filesystem,
                position: pin.position(),
                created_ms: this.host.wall_clock().as_millis() as u64,
                files: view.counters().files,
            };
            check_name(&manifest.snapshot_name())?;
            Ok::<_, Error>(Export { manifest, checkpoint: this.leadership.checkpoint(), pin })
        });
        let export = export.await??;
        assert_eq!(export.checkpoint.position(), export.manifest.position, "a backup's pin keeps what it holds");
        Ok(self.exports.add(id, export, self.host.now()).manifest.clone())
    }

    async fn keep_backup(self: &Arc<Self>, id: u64, manifest: BackupManifest, user: User) -> Result<(), Refusal> {
        let keeping = self.change(move |this, draft| {
            if draft.view().named_pin(&manifest.snapshot_name()).is_some() {
                return Ok(None);
            }
            let export = this.exports.get(id, this.host.now())?;
            let mut transaction = this.begin_within(draft, user, &export.pin);
            transaction.run(&[Op::CreateSnapshot { name: export.manifest.snapshot_name() }])?;
            draft.commit(&transaction, &[])?;
            draft.backdate_snapshot(&export.manifest.snapshot_name(), export.manifest.created_ms);
            // Its pin lasts until the batch has one of its own.
            Ok::<_, Error>(Some(export))
        });
        let kept = keeping.await?;
        self.exports.remove(id);
        Ok(kept.map(drop)?)
    }

    /// Commits the step that ends a restore or a rollback.
    fn commit_first(&self, draft: &mut Draft, user: User, pin: &Pin, step: &[Op]) -> Result<(), Error> {
        let mut transaction = self.begin_within(draft, user, pin).beyond_limits();
        transaction.run(step)?;
        draft.commit(&transaction, &[])
    }

    /// A transaction within the sequencer. It has a session's id to itself, and no session.
    pub(super) fn begin_within(&self, draft: &mut Draft, user: User, pin: &Pin) -> Transaction {
        let id = TxnId { session: txn_table::new_session_id(draft), seq: 0 };
        Transaction::new(id, Arc::new(user), pin.snapshot.clone(), self.host.wall_clock().as_nanos() as i64)
    }
}
