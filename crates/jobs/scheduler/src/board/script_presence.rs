//! Reconciling the runs that the table has with those that workers hold, so that none starts twice.
//!
//! A run is granted to one process of a worker, which lists it in every enrolment until it is released. So if that process enrols
//! without it, the order never arrived, and is sent again. If no enrolled worker holds it for a while, it is lost. That may be a
//! mistake, but the commit that records it fences the run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::protocol::Order;
use pactfs_job_api::scripts::{
    ScriptBody, ScriptEnding, ScriptId, ScriptOrder, ScriptRun, ScriptState, ScriptUpdate, ScriptVerdict,
};
use pactfs_types::delegation::Warrant;
use pactfs_types::{NodeName, Result};

use super::Board;
use super::script_state::Delivery;
use crate::clock::TICK;
use crate::scripts::events::ScriptSubmission;

/// A worker that has lost its connections, or is between two of its processes, has this long to claim its runs again.
const MISSING_TIME_MAX: Duration = Duration::from_secs(5);
const MESSAGE_CHARS_MAX: usize = 512;

impl Board {
    /// Takes the runs that a worker listed when it enrolled, unless the table is still being read.
    pub(super) fn reconcile_scripts(&mut self, name: NodeName) {
        if !self.scripts.is_loaded {
            return;
        }
        let held = std::mem::take(&mut self.worker(name).unreconciled_scripts);
        let listed = BTreeSet::from_iter(held.iter().map(|update| update.run));
        for id in self.scripts.placed_on(name) {
            if self.scripts.table.script(id).is_running() && !listed.contains(&self.scripts.table.run_id(id)) {
                self.ask_for_delivery(id);
            }
        }
        self.note_script_updates(name, held);
    }

    pub fn note_script_updates(&mut self, name: NodeName, updates: Vec<ScriptUpdate>) {
        if !self.scripts.is_loaded {
            return self.worker(name).unreconciled_scripts.extend(updates);
        }
        for ScriptUpdate { run, ending } in updates {
            match ending {
                _ if !self.scripts.is_current(run, name) => self.order_script(name, ScriptOrder::Release(run)),
                Some(ending) => self.note_ending(name, run.script, ending),
                None if self.scripts.run(run.script).ending.is_some() => {}
                None => {
                    self.scripts.missing.remove(&run.script);
                    self.take_room(run.script);
                    self.repeat_orders(name, run.script);
                    if self.is_to_stop(run.script) {
                        self.order_script(name, ScriptOrder::Stop(run));
                    }
                }
            }
        }
    }

    fn note_ending(&mut self, name: NodeName, id: ScriptId, mut ending: ScriptEnding) {
        let (now, rest) = (self.now.instant, &mut self.worker(name).health.rest_from_scripts);
        if matches!(ending.verdict, ScriptVerdict::Lost(_)) {
            rest.begin(now)
        } else {
            rest.note_commit()
        }
        if let ScriptVerdict::Failed(why) | ScriptVerdict::Conflicted(why) | ScriptVerdict::Lost(why) =
            &mut ending.verdict
        {
            *why = format!("{why:.MESSAGE_CHARS_MAX$}");
        }
        self.end_run(id, ending);
    }

    fn repeat_orders(&mut self, name: NodeName, id: ScriptId) {
        if let Some(limit) = self.scripts.table.script(id).changed_limit {
            self.order_script(name, ScriptOrder::Limit(self.scripts.table.run_id(id), limit));
        }
        for (nonce, signal) in self.scripts.table.script(id).signals.clone() {
            self.order_script(name, ScriptOrder::Signal(self.scripts.table.run_id(id), signal, Some(nonce)));
        }
    }

    fn is_to_stop(&self, id: ScriptId) -> bool {
        self.scripts.placed[&id].is_preempted || self.scripts.table.script(id).state == ScriptState::Completing
    }

    /// For a run whose start has committed, and which its worker's present enrolment does not have.
    pub(super) fn ask_for_delivery(&mut self, id: ScriptId) {
        let (run, table) = (&self.scripts.placed[&id], &self.scripts.table);
        match self.fleet.workers.get(&run.worker).filter(|worker| worker.enrol_id.process == run.process) {
            Some(worker) => {
                let delivery =
                    Delivery { run: table.run_id(id), to: worker.enrolment, body: table.submission(id).body };
                self.scripts.deliveries.push(delivery);
            }
            None => self.miss(id),
        }
    }

    pub fn deliver_script(&mut self, Delivery { run, to, body: place }: Delivery, body: Result<ScriptBody>) {
        let id = run.script;
        let is_wanted = self.fleet.enrolled(to).is_some() && self.scripts.is_current(run, to.worker);
        match body {
            _ if !is_wanted || self.scripts.run(id).ending.is_some() => {}
            _ if self.is_to_stop(id) || self.worker(to.worker).is_leaving() => {
                self.give_up_run(id, ScriptVerdict::Undelivered)
            }
            // A checkpoint has just moved it.
            Err(_) if place != self.scripts.table.submission(id).body => self.ask_for_delivery(id),
            Err(error) => self.give_up_run(id, ScriptVerdict::Failed(format!("the script cannot be read: {error}"))),
            Ok(body) => {
                self.scripts.run(id).may_be_known = true;
                self.scripts.missing.remove(&id);
                self.take_room(id);
                let table = &self.scripts.table;
                let warrant = table.warrant(id, table.script(id).grant.expect("it is running"));
                let order = ScriptOrder::Run(Arc::new(ScriptRun { status: table.status(id), body, warrant }));
                self.order_script(to.worker, order);
                self.repeat_orders(to.worker, id);
            }
        }
    }

    /// Call it before the worker is removed.
    pub(super) fn miss_scripts_of(&mut self, name: NodeName) {
        self.scripts.placed_on(name).into_iter().for_each(|id| self.miss(id));
    }

    fn miss(&mut self, id: ScriptId) {
        if !self.scripts.run(id).may_be_known {
            self.give_up_run(id, ScriptVerdict::Undelivered);
        } else if self.scripts.run(id).ending.is_none() {
            self.free_room(id);
            let left = self.scripts.missing.entry(id).or_insert(MISSING_TIME_MAX);
            *left = MISSING_TIME_MAX.min(*left);
        }
    }

    fn give_up_run(&mut self, id: ScriptId, verdict: ScriptVerdict) {
        self.end_run(id, ScriptEnding { verdict, ..ScriptEnding::default() });
    }

    /// Time is counted in ticks, as a worker's silence is.
    pub(super) fn tick_scripts(&mut self) {
        let has_run_out = |(&id, left): (&ScriptId, &mut Duration)| {
            *left = left.saturating_sub(TICK);
            left.is_zero().then_some(id)
        };
        for id in Vec::from_iter(self.scripts.missing.iter_mut().filter_map(has_run_out)) {
            let why = format!("its worker, {}, was lost", self.scripts.run(id).worker);
            self.give_up_run(id, ScriptVerdict::Lost(why));
        }
        while let Some(id) = self.scripts.lines.next_alarm(self.now.instant) {
            self.refile(id);
        }
    }

    /// The submission of the run that has this warrant, if it runs on that worker.
    pub fn script_with(&self, warrant: &Warrant, worker: NodeName) -> Option<(ScriptId, Arc<ScriptSubmission>)> {
        let table = &self.scripts.table;
        let has_it = |&id: &ScriptId| table.script(id).grant.is_some_and(|grant| grant.secret == warrant.secret);
        self.scripts.placed_on(worker).into_iter().find(has_it).map(|id| (id, table.submission(id).clone()))
    }

    /// A worker that is not enrolled is told what it needs to know when it enrols.
    pub(super) fn order_script(&mut self, name: NodeName, order: ScriptOrder) {
        if let Some(worker) = self.fleet.workers.get_mut(&name).filter(|worker| worker.runs_scripts) {
            worker.order(Order::Script(order));
        }
    }
}
