//! The workers that are out of service. Each has a mark in the filesystem, which outlasts both it and the scheduler.

use pactfs_job_api::job;
use pactfs_types::op::{Detail, Op, Removal};
use pactfs_types::{NodeName, Result};

use super::{Ledger, absent_as_none, stat};

impl Ledger {
    pub async fn drained_workers(&self) -> Result<Vec<NodeName>> {
        let marks = absent_as_none(self.client.list(&job::drained_workers(), Detail::Names).await)?;
        Ok(marks.into_iter().flatten().filter_map(|mark| mark.name.parse().ok()).collect())
    }

    pub async fn set_drained(&self, worker: NodeName, is_drained: bool) -> Result<()> {
        let mark = &job::drained_workers().join(&worker)?;
        self.transact(&self.client, |txn| async move {
            let change = match self.look(&txn, [stat(mark.clone())]).await? {
                [None] if is_drained => Op::Mkdir { path: mark.clone(), parents: true, mode: Some(0o755) },
                [Some(_)] if !is_drained => Op::Remove { path: mark.clone(), what: Removal::Tree },
                _ => return Ok(()),
            };
            txn.commit_with(vec![change]).await
        })
        .await
    }
}
