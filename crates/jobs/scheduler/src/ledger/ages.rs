//! Saving the [ages](crate::ages) of what jobs keep, in the note of the folder of names.

use std::time::Duration;

use pactfs_job_api::job;
use pactfs_job_api::record::{decode, encode};
use pactfs_net::formats;
use pactfs_types::op::Op;
use pactfs_types::{Format, Result};
use serde::Serialize;

use super::Ledger;

impl Ledger {
    pub(super) fn age_of(&self, thing: &impl Serialize) -> Duration {
        self.ages.lock().see(thing, self.host.now())
    }

    /// Takes up the last scheduler's counts, unless that has been done.
    pub async fn load_ages(&self) -> Result<()> {
        if self.ages.lock().saved.is_none() {
            let note = self.client.read_note(&job::names()).await?;
            self.ages.lock().load(decode(&note).unwrap_or_default(), self.host.now());
        }
        Ok(())
    }

    pub async fn save_ages(&self) -> Result<()> {
        let ages = self.ages.lock().to_save(self.host.now());
        if formats::in_force() < Format(7) || self.ages.lock().saved.as_ref().is_none_or(|saved| *saved == ages) {
            return Ok(());
        }
        let note = &encode(&ages);
        self.transact(&self.client, |txn| async move {
            self.look(&txn, []).await?;
            txn.commit_with(vec![Op::WriteNote { path: job::names(), note: note.clone() }]).await
        })
        .await?;
        self.ages.lock().saved = Some(ages);
        Ok(())
    }
}
