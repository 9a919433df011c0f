//! Narrowing a job's pin to its input, so that a long job does not keep everybody's deleted bytes on the disks.

use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::job::Job;
use pactfs_net::formats;
use pactfs_types::Format;
use pactfs_types::file_ranges::FileRanges;
use pactfs_types::op::Op;

use super::Active;
use crate::ledger::persist;
use crate::planning::inputs::InputFiles;

/// A job that ends sooner is not worth the commit.
const NARROWED_AFTER: Duration = Duration::from_secs(10);

impl Active {
    /// It needs no fence, since every scheduler finds the same files at the same pin.
    pub(super) fn narrow_pin_later(self: &Arc<Self>, job: &Job, inputs: &InputFiles) {
        if job.spec.reads_data() {
            return;
        }
        let files = FileRanges::covering(inputs.values().map(|input| input.inode));
        let (id, narrowing) = (job.id, Op::NarrowPin { name: job.pin.clone(), files });
        self.spawn(|active| async move {
            let narrow = async {
                active.host.sleep(NARROWED_AFTER).await;
                while formats::in_force() < Format(3) {
                    active.host.sleep(NARROWED_AFTER).await;
                }
                persist(&active.host, || active.ledger.outside_reserve.run(vec![narrowing.clone()])).await
            };
            if let Some(Err(error)) = active.unless_ended(id, narrow).await {
                tracing::info!(job = %id, %error, "a job's snapshot stays whole");
            }
        });
    }
}
