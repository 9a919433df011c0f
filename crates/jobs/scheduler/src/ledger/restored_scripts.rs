//! Ending the scripts that a restored backup shows as waiting or running. Any of them may have run since, so none is started.

use bytes::Bytes;
use pactfs_job_api::restore::last_lost_script;
use pactfs_job_api::scripts::{ScriptAction, ScriptEnding, ScriptId, ScriptVerdict};
use pactfs_types::Result;

use super::Ledger;
use super::script_log::{DraftBatch, LogEnd};
use crate::scripts::events::{DraftEvent, RunFence, ScriptEvent};
use crate::scripts::table::ScriptTable;

const SCRIPTS_PER_BATCH: usize = 512;

impl Ledger {
    /// Does nothing unless `table` is from before the last restore. After an error, load the table again.
    pub async fn end_restored_scripts(&self, table: &mut ScriptTable, end: &mut LogEnd) -> Result<()> {
        let last_lost = last_lost_script(&self.client).await?;
        while table.last_id < last_lost {
            let scripts = Vec::from_iter(table.unended().take(SCRIPTS_PER_BATCH));
            let ends = Vec::from_iter(scripts.iter().filter_map(|&id| end_of_run(table, id)));
            let first = match scripts.is_empty() {
                true => ScriptEvent::SkippedThrough(last_lost),
                false => ScriptEvent::Acted { nonce: self.host.random(), action: ScriptAction::Cancel, scripts },
            };
            let (at_ms, events) = (self.host.wall_clock().as_millis() as u64, [first.into()].into_iter().chain(ends));
            let draft = DraftBatch { at_ms, events: events.collect(), bodies: Bytes::new() };
            let (batch, after) = self.append_batch(*end, &draft, false).await?;
            table.apply(&batch);
            *end = after;
        }
        Ok(())
    }
}

fn end_of_run(table: &ScriptTable, id: ScriptId) -> Option<DraftEvent> {
    let grant = table.script(id).grant.filter(|_| table.script(id).is_running())?;
    let verdict = ScriptVerdict::Lost("the filesystem was restored from a backup".to_owned());
    let ending = ScriptEnding { verdict, ..ScriptEnding::default() };
    let fence = RunFence { warrant: table.warrant(id, grant), is_atomic: table.submission(id).spec.atomic };
    Some(DraftEvent { event: ScriptEvent::Ended { script: id, ending, has_won: false }, fence: Some(fence) })
}
