//! The handlers of users' requests about scripts, and their authorization.
//!
//! Any user sees every script's name, size and state, as they share the slots. Only its submitter or an administrator sees its
//! paths, its comment, its text and its environment, or may act on it.

use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::protocol::Refusal;
use pactfs_job_api::queues::DEFAULT_QUEUE;
use pactfs_job_api::record::{decode, encode};
use pactfs_job_api::scripts::{
    EXCHANGE_HOLD_TIME, Exchange, Exchanged, ScriptAction, ScriptBody, ScriptFilter, ScriptId, ScriptRef,
    ScriptRequest, ScriptResponse, ScriptSpec, ScriptState, TerminalEnd, UNLIMITED,
};
use pactfs_job_api::{Counted, Resources};
use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, Format, Identity, NodeName, Result, Role};
use tokio::sync::oneshot;

use super::script_desk::{ScriptChange, WaitingChange};
use super::{Active, now};
use crate::board::Board;
use crate::board::script_state::Delivery;
use crate::clock::TICK;
use crate::lease;
use crate::ledger::persist;
use crate::scripts::events::BodyPlace;
use crate::scripts::queue_limits::{apply_limits, check_time};
use crate::scripts::requests::{CheckedSpec, check_owner};
use crate::scripts::selection::Selection;
use crate::scripts::shape::counted_of;

const ENROLMENTS_WAIT_MAX: Duration = Duration::from_secs(4);
const NAMED_AT_ONCE_MAX: usize = 250_000;
/// How long a submission waits for its user's ended scripts to be archived, before it is refused.
const ARCHIVE_WAIT_MAX: Duration = Duration::from_secs(30);

impl Active {
    pub(super) async fn answer_script(
        self: &Arc<Self>,
        peer: &Identity,
        run: Option<&Warrant>,
        request: ScriptRequest,
    ) -> Result<ScriptResponse, Refusal> {
        self.await_scripts().await?;
        let answer = self.serve_script(peer, run, request).await;
        // Any other answer may rest on a table that a successor has changed, and an engine takes an unknown job for dead.
        let is_of_a_commit = matches!(answer, Ok(ScriptResponse::Submitted(_) | ScriptResponse::Acted(_)));
        let is_relayed = matches!(answer, Ok(ScriptResponse::Exchanged(Exchanged::Open { .. })));
        match is_of_a_commit
            || is_relayed
            || lease::check(&self.ledger.client, self.ledger.term, Duration::MAX).await == Ok(true)
        {
            true => Ok(answer?),
            false => Err(Refusal::Standby),
        }
    }

    /// Returns once the board has the table.
    pub(super) async fn await_scripts(&self) -> Result<()> {
        while self.host.timeout(TICK, self.desk.loaded.wait()).await.is_err() {
            self.desk.check_no_trouble()?;
        }
        Ok(())
    }

    async fn serve_script(
        self: &Arc<Self>,
        peer: &Identity,
        run: Option<&Warrant>,
        request: ScriptRequest,
    ) -> Result<ScriptResponse> {
        let caller = self.caller(peer, run, &request)?;
        let select = |filter: ScriptFilter| match filter.ids.len() + filter.names.len() {
            ..=NAMED_AT_ONCE_MAX => Ok(Selection::new(filter, &caller.name, now(&self.host).wall_ms)),
            _ => Err(Error::invalid(format!("one request may name {NAMED_AT_ONCE_MAX} jobs"))),
        };
        Ok(match request {
            ScriptRequest::Submit { spec, body, nonce } => {
                let id = self.commit_change(&caller, nonce, self.check_submission(&caller, *spec, &body)).await?;
                ScriptResponse::Submitted(ScriptId(id))
            }
            ScriptRequest::Act { filter, action, nonce } => {
                let change = async {
                    let which = select(filter)?;
                    if let ScriptAction::Limit(limit) = action {
                        self.await_format(Format(8), "changing a time limit").await?;
                        self.read(|board| check_new_limit(board, &caller, &which, limit))?;
                    }
                    Ok(ScriptChange::Act(which, action))
                };
                ScriptResponse::Acted(self.commit_change(&caller, nonce, change).await?)
            }
            ScriptRequest::List { filter, page } => self.list_scripts(&caller, select(filter)?, page).await?,
            ScriptRequest::Body(script) => {
                ScriptResponse::Body(self.script_body(self.find_body(&caller, script)?).await?)
            }
            ScriptRequest::Exchange(exchange) => ScriptResponse::Exchanged(self.relay(&caller, run, exchange).await?),
            ScriptRequest::Sample => self.sample_scripts(&caller),
            ScriptRequest::Overview => {
                // Its caller chooses among the workers, and just after a takeover most have yet to enrol.
                let until = self.host.now() + ENROLMENTS_WAIT_MAX;
                while self.read(Board::awaits_workers) && self.host.now() < until {
                    self.host.sleep(TICK).await;
                }
                ScriptResponse::Overview(Box::new(self.overview_for(&caller.user().expect("it is a user's key"))))
            }
        })
    }

    async fn relay(&self, caller: &Identity, run: Option<&Warrant>, exchange: Exchange) -> Result<Exchanged> {
        let Some(released) = self.board.lock().post_to_terminal(caller, run, &exchange)? else {
            return Ok(Exchanged::Ended);
        };
        _ = self.host.timeout(EXCHANGE_HOLD_TIME, released).await;
        Ok(self.board.lock().scripts.switchboard.answer(&exchange))
    }

    /// The key with whose rights the request is served.
    fn caller(&self, peer: &Identity, run: Option<&Warrant>, request: &ScriptRequest) -> Result<Identity> {
        match (peer.role, run, peer.name.parse()) {
            (Role::User | Role::Admin, None, _) => Ok(peer.clone()),
            // For the dashboard.
            (Role::Scheduler, None, _) if matches!(request, ScriptRequest::Sample | ScriptRequest::List { .. }) => {
                Ok(peer.clone())
            }
            (Role::Worker, Some(warrant), Ok(worker)) => {
                let submission = self.read(|board| board.script_with(warrant, worker));
                let (id, submission) =
                    submission.ok_or_else(|| Error::denied("this run of a script has ended, or was given up"))?;
                self.revocations.check(&submission.submitter)?;
                let has_effects = match request {
                    ScriptRequest::Exchange(exchange) => exchange.end == TerminalEnd::User,
                    _ => matches!(request, ScriptRequest::Submit { .. } | ScriptRequest::Act { .. }),
                };
                if submission.spec.atomic && has_effects {
                    return Err(Error::denied(
                        "an atomic script may not submit or change jobs, since that could not be undone",
                    ));
                }
                let follows_others = match request {
                    ScriptRequest::List { filter, .. } => filter.ids != [id.into()],
                    _ => matches!(request, ScriptRequest::Submit { .. }),
                };
                if follows_others {
                    self.board.lock().note_driver(id);
                }
                Ok(submission.submitter.clone())
            }
            _ => Err(Error::denied(format!("a {} may not ask that of the scheduler", peer.role.name()))),
        }
    }

    /// A repeat gets the first answer, even if it would now be refused.
    async fn commit_change(
        &self,
        caller: &Identity,
        nonce: u64,
        change: impl Future<Output = Result<ScriptChange>>,
    ) -> Result<u64> {
        if let Some(earlier) = self.read(|board| board.scripts.table.answer(nonce)) {
            return Ok(earlier);
        }
        self.await_format(Format(4), "a batch script").await?;
        let (answer, answered) = oneshot::channel();
        self.desk.add(WaitingChange { caller: caller.clone(), nonce, change: change.await?, answer })?;
        self.read(|board| board.scripts.wake.notify_one());
        answered.await.unwrap_or_else(|_| Err(Error::unknown("the scheduler has changed; see squeue")))
    }

    async fn check_submission(
        self: &Arc<Self>,
        caller: &Identity,
        mut spec: ScriptSpec,
        body: &ScriptBody,
    ) -> Result<ScriptChange> {
        if spec.queue.is_empty() {
            spec.queue = DEFAULT_QUEUE.to_owned();
        }
        if spec.is_interactive {
            self.await_format(Format(8), "interactive work").await?;
        }
        // Only the registry knows a user's groups, and asking it takes a round trip.
        let user = match self.read(|board| board.shares.queue(&spec.queue).is_some_and(|queue| queue.group.is_some())) {
            true => self.submitter_with(caller).await?.user,
            false => caller.user().expect("it is a user's key"),
        };
        let (body, counted) = (encode(body), counted_of(&spec)?);
        let pass = self.step(|board| board.enter_queue(&user, &spec.queue))?;
        apply_limits(&self.read(|board| board.shares.queue(&spec.queue).cloned()).unwrap_or_default(), &mut spec)?;
        let checked = CheckedSpec::new(spec, body.len())?;
        self.read(|board| check_fit(board, &checked.spec, &counted))?;
        let deadline = self.host.now() + ARCHIVE_WAIT_MAX;
        while self.read(|board| board.scripts.table.is_crowded_by(&caller.name)) && self.host.now() < deadline {
            self.host.sleep(TICK).await;
        }
        Ok(ScriptChange::Submit(checked, body, pass))
    }

    fn find_body(&self, caller: &Identity, script: ScriptRef) -> Result<BodyPlace> {
        let which = Selection::new(ScriptFilter { ids: vec![script], ..ScriptFilter::default() }, &caller.name, 0);
        self.read(|Board { scripts, .. }| {
            let id =
                which.candidates(&scripts.table, ScriptId(0)).find(|&id| !scripts.table.script(id).state.is_final());
            let id = id.ok_or_else(|| Error::not_found(format!("job {script} has ended, or does not exist")))?;
            check_owner(caller, &scripts.table.status(id)).map(|()| scripts.table.submission(id).body)
        })
    }

    pub(super) async fn deliver_script(self: Arc<Self>, delivery: Delivery) {
        let body = persist(&self.host, || self.script_body(delivery.body)).await;
        self.step(|board| board.deliver_script(delivery, body));
    }

    async fn script_body(&self, place: BodyPlace) -> Result<ScriptBody> {
        let cached = self.desk.bodies.lock().get(place);
        let record = match cached {
            Some(record) => record,
            // What is read may be a slice of a much larger buffer.
            None => self.ledger.script_body(place).await?.to_vec().into(),
        };
        self.desk.bodies.lock().add(place, record.clone());
        decode(&record)
    }
}

/// An administrator may set any limit. Others' scripts were backfilled, or wait, on the strength of a running one's.
fn check_new_limit(board: &Board, caller: &Identity, which: &Selection, limit: Option<Duration>) -> Result<()> {
    let table = &board.scripts.table;
    let scripts = which.candidates(table, ScriptId(0)).map(|id| table.status(id));
    for script in scripts.filter(|it| caller.role != Role::Admin && it.user == caller.name && which.admits(it)) {
        let is_longer = limit.unwrap_or(UNLIMITED) > script.spec.time_limit.unwrap_or(UNLIMITED);
        if is_longer && matches!(script.state, ScriptState::Running | ScriptState::Completing) {
            let job = script.reference();
            return Err(Error::denied(format!(
                "job {job} has started, so only an administrator may give it more time"
            )));
        } else if is_longer && let Some(queue) = board.shares.queue(&script.spec.queue) {
            check_time(queue, &script.spec.queue, limit)?;
        }
    }
    Ok(())
}

/// Refuses a script that no known worker could hold, unless a larger one may be yet to enrol.
fn check_fit(board: &Board, spec: &ScriptSpec, counted: &Counted) -> Result<()> {
    let fits = |(&name, (capacity, offered)): (&NodeName, &(Resources, Counted))| {
        capacity.holds(spec.needs)
            && offered.holds(counted)
            && !spec.excluded.contains(&name)
            && (spec.only_on.is_empty() || spec.only_on.contains(&name))
    };
    let large_enough = || board.fleet.capacities.iter().filter(|&worker| fits(worker));
    match board.awaits_workers() || large_enough().any(|(&name, _)| board.shares.may_use(&spec.queue, name)) {
        true => Ok(()),
        false if large_enough().next().is_some() => Err(Error::invalid(format!(
            "Requested node configuration is not available: no worker that suits it is among the --hosts of the queue {}; see sinfo",
            spec.queue
        ))),
        false if let Some(name) = spec.only_on.iter().find(|name| !board.fleet.capacities.contains_key(*name)) => {
            Err(Error::invalid(format!("Invalid node name specified: the scheduler knows no worker called {name}")))
        }
        false => Err(Error::invalid(format!(
            "Requested node configuration is not available: no worker that it may use has {}",
            spec.needs.describe_with(counted)
        ))),
    }
}
