//! Running steps on a snapshot, for a transaction or for a query that needs none.

use std::sync::Arc;

use futures::future::join;
use pactfs_namespace::Transaction;
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::op::{Answer, Op, Step, StepResult};
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Identity, User};

use crate::coordinator::{Coordinator, rights_of};
use crate::pins::Pin;
use crate::sessions::OpenTxn;

/// More operations than this in a request are run where they delay no other caller.
const INLINE_OPS_MAX: usize = 256;
/// Past this many bytes of answers a request's steps read no more. With the step that passes it, they fit in a frame.
const ANSWER_BYTES_MAX: usize = 24 << 20;
const STEPS_MAX: usize = 1 << 16;
const STEP_READS_MAX: usize = 4096;

impl Coordinator {
    pub(crate) async fn query(
        &self,
        peer: &Identity,
        as_user: Option<User>,
        at: Option<String>,
        steps: Vec<Step>,
    ) -> Result<Response, Refusal> {
        let user = rights_of(peer, as_user)?;
        check_count(&steps)?;
        let pin = self.pin(at.as_deref());
        let confirming = self.leadership.confirm();
        let has_small_answer = matches!(&steps[..], [step] if matches!(step[..], [Op::Stat { .. }]));
        let running = async {
            let pin = pin?;
            let transaction = || Transaction::for_query(Arc::new(user), pin.snapshot.clone());
            Ok::<_, Error>(match is_brief(&steps) {
                true => run_all(&mut transaction(), &steps, true),
                false => Box::pin(self.run_steps(transaction(), steps.into(), true)).await.1,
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

    /// Pins a named snapshot, or else the newest.
    pub(crate) fn pin(&self, name: Option<&str>) -> Result<Pin, Error> {
        let newest = self.pins.newest();
        let Some(name) = name else { return Ok(newest) };
        let named = newest.snapshot.view().named_pin(name);
        // If it is no longer pinned, it has just been deleted.
        named.and_then(|named| self.pins.share(named.position)).ok_or_else(|| {
            Error::not_found(format!("there is no snapshot named {name:?}; `pactfs snapshot list` shows them"))
        })
    }

    pub(crate) fn new_transaction(&self, open: &OpenTxn) -> Transaction {
        let snapshot = open.snapshot.lock().pin.snapshot.clone();
        Transaction::new(open.id, open.session.user.clone(), snapshot, self.host.wall_clock().as_nanos() as i64)
    }

    pub(crate) async fn run_steps(
        &self,
        mut transaction: Transaction,
        steps: Arc<[Step]>,
        read_only: bool,
    ) -> (Transaction, Vec<StepResult>) {
        let brief = is_brief(&steps);
        let _admitted = if brief { None } else { Some(self.sessions.admit_long_request(transaction.user()).await) };
        let run = move || {
            let results = run_all(&mut transaction, &steps, read_only);
            (transaction, results)
        };
        if brief { run() } else { self.host.blocking(run).await }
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

pub(crate) fn is_brief(steps: &[Step]) -> bool {
    let is_long = |op: &Op| matches!(op, Op::Clone { .. } | Op::List { limit: 1025.., .. });
    steps.iter().map(Vec::len).sum::<usize>() <= INLINE_OPS_MAX && !steps.iter().flatten().any(is_long)
}

/// What is refused here depends only on the steps and the snapshot, so a replay refuses the same.
pub(crate) fn run_all(transaction: &mut Transaction, steps: &[Step], read_only: bool) -> Vec<StepResult> {
    let mut answered_bytes = 0;
    let run = |step: &Step| {
        let reads = step.iter().filter(|op| op.only_reads()).count();
        if read_only && reads < step.len() {
            return Err(Error::invalid("a snapshot cannot be changed; use a transaction of its own"));
        }
        // A side read has been answered already, and to refuse its record would cost the transaction.
        let wants_answer = reads > 0 && !matches!(step[..], [Op::HasRead { .. }]);
        if reads > STEP_READS_MAX || (wants_answer && answered_bytes > ANSWER_BYTES_MAX) {
            return Err(Error::invalid("one request asks for too much; ask for less at a time"));
        }
        let result = transaction.run(step);
        answered_bytes += answer_bytes(std::slice::from_ref(&result));
        result
    };
    steps.iter().map(run).collect()
}

/// Roughly what `results` take on the wire.
pub(crate) fn answer_bytes(results: &[StepResult]) -> usize {
    let bytes_of = |result: &StepResult| match result {
        Ok(answers) => answers.iter().map(pactfs_namespace::answer_bytes).sum(),
        Err(error) => error.message.len(),
    };
    results.iter().map(bytes_of).sum()
}
