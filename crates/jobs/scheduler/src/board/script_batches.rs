//! Group commit for scripts: the board drafts all that it intends as one batch of events, and acts on them once they have committed.
//!
//! Only one batch is under way at a time, and it is never given up. So each is drafted against the table that it is applied to.

use std::time::Duration;

use pactfs_job_api::scripts::{ScriptAction, ScriptId, ScriptOrder, ScriptState, ScriptVerdict};
use pactfs_types::Identity;
use pactfs_types::delegation::JobSecret;

use super::Board;
use crate::scripts::events::{DraftEvent, RunFence, RunGrant, ScriptBatch, ScriptEvent};
use crate::scripts::table::ScriptTable;

const RUNS_PER_BATCH_MAX: usize = 1024;

impl Board {
    /// Workers have `grace` to claim the runs that earlier schedulers gave them.
    pub fn load_scripts(&mut self, table: ScriptTable, grace: Duration) {
        let (running, pending): (Vec<_>, Vec<_>) = table.unended().partition(|&id| table.script(id).is_running());
        (self.scripts.table, self.scripts.is_loaded) = (table, true);
        for id in running {
            let RunGrant { worker, process, .. } = self.scripts.table.script(id).grant.expect("it is running");
            let line = self.scripts.lines.line_for(self.scripts.table.submission(id));
            self.place(line, id, worker, process);
            self.scripts.run(id).may_be_known = true;
            self.scripts.missing.insert(id, grace);
        }
        pending.into_iter().for_each(|id| self.refile(id));
        Vec::from_iter(self.fleet.workers.keys().copied()).into_iter().for_each(|name| self.reconcile_scripts(name));
    }

    /// The starts, ends and cancellations that are yet to commit.
    pub fn draft_script_events(&mut self, mut random: impl FnMut() -> u64) -> Vec<DraftEvent> {
        let mut drafts = Vec::new();
        for id in Vec::from_iter(self.scripts.unrecorded.iter().copied().take(RUNS_PER_BATCH_MAX)) {
            self.scripts.unrecorded.remove(&id);
            let (run, table) = (&self.scripts.placed[&id], &self.scripts.table);
            let script = table.script(id);
            let (event, grant) = match (&run.ending, script.grant) {
                (Some(ending), Some(grant)) => {
                    // Its next run might take wrong bytes for finished work. This is an event of its own, since every release
                    // must make the same of a log.
                    if script.state == ScriptState::Completing
                        && script.is_requeuing
                        && matches!(ending.verdict, ScriptVerdict::Failed(_))
                        && !table.submission(id).spec.atomic
                    {
                        let action = ScriptAction::Cancel;
                        drafts.push(ScriptEvent::Acted { nonce: random(), action, scripts: vec![id] }.into());
                    }
                    (ScriptEvent::Ended { script: id, ending: ending.clone(), has_won: false }, grant)
                }
                (None, None) if script.state == ScriptState::Pending && !script.is_held => {
                    let secret = JobSecret((u128::from(random()) << 64 | u128::from(random())).to_le_bytes());
                    let grant = RunGrant { worker: run.worker, process: run.process, secret };
                    (ScriptEvent::Started(id, grant), grant)
                }
                (None, Some(_)) => unreachable!("a run that has started is unrecorded only once it has ended"),
                (_, None) => {
                    self.unplace(id);
                    self.refile(id);
                    continue;
                }
            };
            let fence = RunFence { warrant: table.warrant(id, grant), is_atomic: table.submission(id).spec.atomic };
            drafts.push(DraftEvent { event, fence: Some(fence) });
        }
        if !self.scripts.unrecorded.is_empty() {
            self.scripts.wake.notify_one();
        }
        if !self.scripts.doomed.is_empty() {
            let scripts = std::mem::take(&mut self.scripts.doomed).into_iter().collect();
            drafts.push(ScriptEvent::Acted { nonce: random(), action: ScriptAction::Cancel, scripts }.into());
        }
        drafts
    }

    pub fn apply_script_batch(&mut self, batch: &ScriptBatch) {
        for event in &batch.events {
            if let &ScriptEvent::Ended { script, .. } = event {
                let worker = self.unplace(script);
                self.order_script(worker, ScriptOrder::Release(self.scripts.table.run_id(script)));
            }
        }
        self.scripts.table.apply(batch).into_iter().for_each(|id| self.refile(id));
        for event in &batch.events {
            match event {
                &ScriptEvent::Started(id, _) => self.ask_for_delivery(id),
                ScriptEvent::Acted { action, scripts, nonce } => {
                    scripts.iter().for_each(|&id| self.pass_on(id, *action, *nonce))
                }
                ScriptEvent::Submitted { .. } | ScriptEvent::Ended { .. } | ScriptEvent::SkippedThrough(_) => {}
            }
        }
    }

    fn pass_on(&mut self, id: ScriptId, action: ScriptAction, nonce: u64) {
        if matches!(action, ScriptAction::Limit(_)) && self.scripts.placed.get(&id).is_some_and(|run| run.has_room) {
            self.book(id);
        }
        let Some(placed) = self.scripts.placed.get(&id).filter(|run| run.may_be_known) else { return };
        let (worker, run) = (placed.worker, self.scripts.table.run_id(id));
        match action {
            ScriptAction::Cancel | ScriptAction::Requeue => self.order_script(worker, ScriptOrder::Stop(run)),
            ScriptAction::Signal(signal) => self.order_script(worker, ScriptOrder::Signal(run, signal, None)),
            ScriptAction::KeptSignal(signal) => {
                self.order_script(worker, ScriptOrder::Signal(run, signal, Some(nonce)))
            }
            ScriptAction::Limit(limit) => self.order_script(worker, ScriptOrder::Limit(run, limit)),
            ScriptAction::Hold | ScriptAction::Release => {}
        }
    }

    pub fn forget_script(&mut self, id: ScriptId) {
        // It may have been cancelled just as it was to start.
        if self.scripts.placed.contains_key(&id) {
            self.unplace(id);
        }
        self.scripts.table.forget(id);
    }

    /// Their warrants are void already. This stops their processes, and those that have yet to start.
    pub fn cancel_revoked_scripts(&mut self, is_revoked: impl Fn(&Identity) -> bool) {
        let table = &self.scripts.table;
        for key in table.backlogs.keys().filter(|key| is_revoked(key)) {
            self.scripts.doomed.extend(table.unended().filter(|&id| {
                table.submission(id).submitter == *key && table.script(id).state != ScriptState::Completing
            }));
            self.scripts.wake.notify_one();
        }
    }
}
