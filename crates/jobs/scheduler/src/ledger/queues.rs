//! The queues' settings. Each queue has a folder, whose note they are.

use pactfs_job_api::job;
use pactfs_job_api::queues::Queue;
use pactfs_job_api::record::encode;
use pactfs_types::Result;
use pactfs_types::op::{Detail, Op, Removal};

use super::{Ledger, absent_as_none, note_of, stat};

impl Ledger {
    pub async fn queues(&self) -> Result<Vec<(String, Queue)>> {
        let entries = absent_as_none(self.client.list(&job::queues(), Detail::StatsAndNotes).await)?;
        entries.into_iter().flatten().map(|entry| note_of(&entry).map(|queue| (entry.name, queue))).collect()
    }

    pub async fn set_queue(&self, name: &str, settings: Option<&Queue>) -> Result<()> {
        let path = &job::queues().join(name)?;
        self.transact(&self.client, |txn| async move {
            let change = match (self.look(&txn, [stat(path.clone())]).await?, settings) {
                (_, Some(settings)) => vec![
                    Op::Mkdir { path: path.clone(), parents: true, mode: Some(0o755) },
                    Op::WriteNote { path: path.clone(), note: encode(settings) },
                ],
                ([Some(_)], None) => vec![Op::Remove { path: path.clone(), what: Removal::Tree }],
                ([None], None) => return Ok(()),
            };
            txn.commit_with(change).await
        })
        .await
    }
}
