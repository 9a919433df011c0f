//! Who may use a script's terminals, and having its worker start their far ends.

use pactfs_job_api::scripts::{Exchange, ScriptOrder, ScriptState, TerminalEnd, TerminalId};
use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, Identity, Result};
use tokio::sync::oneshot;

use super::Board;

impl Board {
    /// As [`Switchboard::post`](crate::scripts::switchboard::Switchboard::post). It gives nothing if the run has ended.
    ///
    /// A shell has all of its script's rights and secrets, so not even an administrator may attach.
    pub fn post_to_terminal(
        &mut self,
        caller: &Identity,
        warrant: Option<&Warrant>,
        exchange: &Exchange,
    ) -> Result<Option<oneshot::Receiver<()>>> {
        let (TerminalId { script: id, number }, table) = (exchange.terminal, &self.scripts.table);
        if !table.has(id) {
            return Ok(None);
        }
        let (script, submission, run) = (table.script(id), table.submission(id), table.run_id(id));
        let owner = &submission.submitter;
        if (owner.role, &owner.name) != (caller.role, &caller.name) {
            return Err(Error::denied(format!("only {} may attach to job {id}", owner.name)));
        } else if script.state.is_final() || exchange.run.is_some_and(|wanted| wanted != run.number) {
            return Ok(None);
        }
        let is_its_run = warrant.zip(script.grant).is_some_and(|(warrant, grant)| warrant.secret == grant.secret);
        if exchange.end == TerminalEnd::Worker && !is_its_run {
            return Err(Error::denied(format!("only job {id} itself may serve its terminals")));
        } else if number == 0 && !submission.spec.is_interactive {
            return Err(Error::invalid(format!("job {id} is not interactive")));
        }
        let released = self.scripts.switchboard.post(exchange, &owner.name)?;
        if number != 0
            && script.state == ScriptState::Running
            && !self.scripts.switchboard.has_heard_from_worker(exchange.terminal)
            && let Some(placed) = self.scripts.placed.get(&id).filter(|placed| placed.may_be_known)
        {
            self.order_script(placed.worker, ScriptOrder::Attach(run, number));
        }
        Ok(Some(released))
    }

    pub(super) fn tick_terminals(&mut self) {
        for id in self.scripts.switchboard.tick() {
            tracing::info!(script = %id, "the user of an interactive script has gone");
            self.scripts.doomed.insert(id);
            self.scripts.wake.notify_one();
        }
    }
}
