//! Refusing the commits of a client whose earlier ones a restore of the metadata, or a rollback, has undone.

use pactfs_types::coordinator::Refusal;
use pactfs_types::history::BatchId;
use pactfs_types::{Error, Identity, Role};

use crate::coordinator::Coordinator;

/// Users' programs trust that their earlier commits stand. Nodes go on: a gateway's requests are each whole, and
/// jobs and scripts have a fence of their own.
pub(super) fn builds_on_commits(peer: &Identity) -> bool {
    matches!(peer.role, Role::User | Role::Admin | Role::Mount)
}

impl Coordinator {
    /// Why a commit that builds on this batch must be refused, if it must.
    pub(super) async fn find_undone(&self, peer: &Identity, batch: Option<BatchId>) -> Result<Option<Error>, Refusal> {
        let Some(batch) = batch.filter(|_| builds_on_commits(peer)) else { return Ok(None) };
        if self.leadership.holds(batch).await {
            return Ok(None);
        }
        // The newer rows may yet be put back, and a deposed coordinator lacks its successor's commits.
        self.check_no_rollback()?;
        self.leadership.confirm_for_client().await?;
        Ok(Some(Error::corrupt(
            "the namenodes were rolled back or restored, which undid earlier commits of this client, so it can commit no \
             more; run the command again, or restart the program or the mount",
        )))
    }
}
