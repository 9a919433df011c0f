//! Running steps on a snapshot, for a transaction or for a query that needs none.

use std::sync::Arc;

use futures::future::join;
use pactfs_namespace::Transaction;
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::op::{Answer, Op, Step, StepResult};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Identity, User, check_name};

use crate::admission::{Applicant, Permit};
use crate::coordinator::{Coordinator, rights_of};
use crate::pins::Pin;
use crate::sessions::OpenTxn;

/// More operations than this in a request are run where they delay no other caller.
const INLINE_OPS_MAX: usize = 256;
/// And so is the rest of a request that has looked up about this many rows, which takes a few milliseconds.
const INLINE_ROWS_MAX: usize = 8192;
/// Past this many bytes of answers a request's steps read no more. With the step that passes it, they fit in a frame.
const ANSWER_BYTES_MAX: usize = 24 << 20;
const STEPS_MAX: usize = 1 << 16;
const STEP_READS_MAX: usize = 4096;

/// A snapshot, as one user may read it.
pub(crate) struct Reading {
    pub pin: Pin,
    /// See [`Transaction::with_hindsight`].
    pub hindsight: bool,
}

pub(crate) struct Ran {
    pub transaction: Transaction,
    pub results: Vec<StepResult>,
    pub was_brief: bool,
}

impl Coordinator {
    pub(crate) async fn query(
        &self,
        peer: &Identity,
        applicant: Applicant<'_>,
        as_user: Option<User>,
        at: Option<String>,
        steps: Vec<Step>,
    ) -> Result<Response, Refusal> {
        let user = rights_of(peer, as_user)?;
        check_count(&steps)?;
        let has_small_answer = matches!(&steps[..], [step] if matches!(step[..], [Op::Stat { .. }]));
        // Such a one is as cheap to answer as to queue.
        let mut permit = match has_small_answer {
            true => None,
            false => Some(self.read_admission.admit(applicant, &user.name).await?),
        };
        let pin = self.pin(at.as_deref(), &user);
        let confirming = self.leadership.confirm();
        let running = async {
            let Reading { pin, hindsight } = pin?;
            let mut transaction =
                Transaction::for_query(Arc::new(user), pin.snapshot.clone()).with_hindsight(hindsight);
            let _present = self.pin_present(&mut transaction);
            let results = run_briefly(&mut transaction, &steps, true);
            drop(permit.take());
            Ok::<_, Error>(match results.len() == steps.len() {
                true => results,
                false => Box::pin(self.run_rest(transaction, steps.into(), true, results)).await.results,
            })
        };
        // Others run afterwards, so that requests which wait to be confirmed hold no large answers meanwhile.
        let (confirmed, results) =
            if has_small_answer { join(confirming, running).await } else { (confirming.await, running.await) };
        confirmed?;
        let mut results = results?;
        // The snapshot stays whole in our store only for as long as we are not deposed.
        if self.leadership.is_deposed() {
            return Err(Refusal::NotCoordinator);
        }
        self.add_tickets(peer, &mut results);
        Ok(Response::Results(results))
    }

    /// Pins a named snapshot for `user`, or else the newest.
    pub(crate) fn pin(&self, name: Option<&str>, user: &User) -> Result<Reading, Error> {
        name.map(check_name).transpose()?;
        let newest = self.pins.newest();
        let Some(name) = name else { return Ok(Reading { pin: newest, hindsight: false }) };
        let missing =
            || Error::not_found(format!("there is no snapshot named {name:?}; `pactfs snapshot list` shows them"));
        let named = newest.snapshot.view().named_pin(name).ok_or_else(missing)?;
        if let Some(submitter) = named.only_for.as_ref().filter(|&submitter| *submitter != user.name && !user.superuser)
        {
            return Err(Error::denied(format!(
                "snapshot {name} holds the input of a job, and is only for {submitter}"
            )));
        }
        // If it is no longer pinned, it has just been deleted.
        let pin = self.pins.share(named.position).ok_or_else(missing)?;
        Ok(Reading { pin, hindsight: named.only_for.is_none() && !user.superuser })
    }

    /// Lets the reader of a named snapshot be judged by the newest rows, which stay whole until the pin is dropped.
    fn pin_present(&self, transaction: &mut Transaction) -> Option<Pin> {
        let pin = transaction.has_hindsight().then(|| self.pins.newest())?;
        transaction.judge_by(pin.snapshot.clone());
        Some(pin)
    }

    pub(crate) fn new_transaction(&self, open: &OpenTxn) -> Transaction {
        let (granted, now_ns) = (open.snapshot.lock(), self.host.wall_clock().as_nanos() as i64);
        Transaction::new(open.id, open.session.user.clone(), granted.pin.snapshot.clone(), now_ns)
            .with_hindsight(granted.grant.claim.hindsight)
            .opened_by(open.session.role)
            .with_thresholds(self.config.thresholds)
    }

    /// Steps that turn out to be long give up their `permit`.
    pub(crate) async fn run_steps(
        &self,
        mut transaction: Transaction,
        steps: Arc<[Step]>,
        read_only: bool,
        permit: &mut Option<Permit>,
    ) -> Ran {
        let _present = self.pin_present(&mut transaction);
        let results = run_briefly(&mut transaction, &steps, read_only);
        if results.len() == steps.len() {
            return Ran { transaction, results, was_brief: true };
        }
        *permit = None;
        self.run_rest(transaction, steps, read_only, results).await
    }

    /// Runs the steps that have no result yet, on a thread of their own.
    async fn run_rest(
        &self,
        mut transaction: Transaction,
        steps: Arc<[Step]>,
        read_only: bool,
        mut results: Vec<StepResult>,
    ) -> Ran {
        let _admitted = self.sessions.admit_long_request(transaction.user()).await;
        let run = move || {
            run_within(usize::MAX, &mut transaction, &steps, read_only, &mut results);
            Ran { transaction, results, was_brief: false }
        };
        self.host.blocking(run).await
    }

    /// Lets `peer` read the bytes that `results` locate.
    pub(crate) fn add_tickets(&self, peer: &Identity, results: &mut [StepResult]) {
        let located = results.iter_mut().flatten().flatten().filter_map(|answer| match answer {
            Answer::Located(located) => Some(located),
            _ => None,
        });
        let mut terms = None;
        for located in located {
            let (bearer, validity) = *terms.get_or_insert_with(|| (Bearer::of(peer), self.validity()));
            located.sign_tickets(&self.ticket_key, bearer, validity);
            for block in &mut located.blocks {
                self.keeper.live_first(&mut block.datanodes);
                if block.bytes > 0 {
                    block.unlisted = self.keeper.unlisted_holders(&block.datanodes);
                }
            }
        }
    }
}

/// Even a step that is refused has an answer.
pub(crate) fn check_count(steps: &[Step]) -> Result<(), Error> {
    match steps.len() {
        ..=STEPS_MAX => Ok(()),
        _ => Err(Error::invalid(format!("one request has at most {STEPS_MAX} steps; send fewer at a time"))),
    }
}

/// Only running them tells for sure, since one operation may follow long links or look through a tree.
pub(crate) fn may_be_brief(steps: &[Step]) -> bool {
    let is_long = |op: &Op| matches!(op, Op::Clone { .. } | Op::List { limit: 1025.., .. });
    steps.iter().map(Vec::len).sum::<usize>() <= INLINE_OPS_MAX && !steps.iter().flatten().any(is_long)
}

/// Runs as many of `steps` as can be run where others wait, and returns the results of those.
pub(crate) fn run_briefly(transaction: &mut Transaction, steps: &[Step], read_only: bool) -> Vec<StepResult> {
    let mut results = Vec::new();
    if may_be_brief(steps) {
        run_within(INLINE_ROWS_MAX, transaction, steps, read_only, &mut results);
    }
    results
}

/// Runs the steps after those that have `results`, for as long as `budget` lasts. What is refused here depends only on
/// the steps and the snapshot, so a replay refuses the same.
fn run_within(
    mut budget: usize,
    transaction: &mut Transaction,
    steps: &[Step],
    read_only: bool,
    results: &mut Vec<StepResult>,
) {
    let mut answered_bytes = answer_bytes(results);
    let run = |step: &Step| {
        let reads = step.iter().filter(|op| op.only_reads()).count();
        if read_only && reads < step.len() {
            return Some(Err(Error::invalid("a snapshot cannot be changed; use a transaction of its own")));
        }
        // A side read has been answered already, and to refuse its record would cost the transaction.
        let wants_answer = reads > 0 && !matches!(step[..], [Op::HasRead { .. }]);
        if reads > STEP_READS_MAX || (wants_answer && answered_bytes > ANSWER_BYTES_MAX) {
            return Some(Err(Error::invalid("one request asks for too much; ask for less at a time")));
        }
        let mut result = transaction.run_within(step, &mut budget)?;
        // Changes are never refused for their answers, but a refusal may quote paths that the request does not.
        if let Err(error) = &mut result
            && answered_bytes > ANSWER_BYTES_MAX
        {
            error.message = "refused, with no room left to say why".to_owned();
        }
        answered_bytes += answer_bytes(std::slice::from_ref(&result));
        Some(result)
    };
    results.extend(steps[results.len()..].iter().map_while(run));
}

/// Roughly what `results` take on the wire.
pub(crate) fn answer_bytes(results: &[StepResult]) -> usize {
    let bytes_of = |result: &StepResult| match result {
        Ok(answers) => answers.iter().map(pactfs_namespace::answer_bytes).sum(),
        Err(error) => error.message.len(),
    };
    results.iter().map(bytes_of).sum()
}
