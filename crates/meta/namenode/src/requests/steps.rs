//! Running a request's steps within a budget of work, for a transaction or a query.
//!
//! Short requests run on the thread that received them. One that uses up the budget goes on in a blocking thread, where
//! it delays no other caller.

use std::sync::Arc;

use pactfs_namespace::Transaction;
use pactfs_types::Error;
use pactfs_types::op::{Detachment, Op, Step, StepResult};

use crate::admission::Permit;
use crate::coordinator::Coordinator;

/// More operations than this in a request are run where they delay no other caller.
const INLINE_OPS_MAX: usize = 256;
/// And so is the rest of a request that has looked up about this many rows, which takes a few milliseconds.
const INLINE_ROWS_MAX: usize = 8192;
/// Past this many bytes of answers a request's steps read no more. With the step that passes it, they fit in a frame.
const ANSWER_BYTES_MAX: usize = 24 << 20;
/// Nor do they past this many bytes of traced reads and refusals, which must fit in the audit log's buffer.
const TRACE_BYTES_MAX: usize = 16 << 20;
const STEPS_MAX: usize = 1 << 16;
const STEP_READS_MAX: usize = 4096;

pub(crate) struct StepsRun {
    pub transaction: Transaction,
    pub results: Vec<StepResult>,
    pub was_brief: bool,
}

impl Coordinator {
    /// Steps that turn out to be long give up their `permit`.
    pub(crate) async fn run_steps(
        &self,
        mut transaction: Transaction,
        steps: Arc<[Step]>,
        read_only: bool,
        permit: &mut Option<Permit>,
    ) -> StepsRun {
        let _present = self.pin_present(&mut transaction);
        transaction.note_time(self.host.wall_clock().as_nanos() as i64);
        let results = run_briefly(&mut transaction, &steps, read_only);
        if results.len() == steps.len() {
            return StepsRun { transaction, results, was_brief: true };
        }
        *permit = None;
        // Few requests come here, and unboxed it would add 4 KiB to every one that waits.
        Box::pin(self.run_rest(transaction, steps, read_only, results)).await
    }

    /// Runs the steps that have no result yet, on a thread of their own.
    pub(super) async fn run_rest(
        &self,
        mut transaction: Transaction,
        steps: Arc<[Step]>,
        read_only: bool,
        mut results: Vec<StepResult>,
    ) -> StepsRun {
        let _admitted = self.sessions.admit_long_request(transaction.user()).await;
        let run = move || {
            run_within(usize::MAX, &mut transaction, &steps, read_only, &mut results);
            StepsRun { transaction, results, was_brief: false }
        };
        self.host.blocking(run).await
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
    let is_long = |op: &Op| {
        matches!(
            op,
            Op::Clone { .. }
                | Op::Imitate { with_bytes: true, .. }
                | Op::Detach { how: Detachment::WithBytes, .. }
                | Op::AppendClone { .. }
                | Op::CloneAt { .. }
                | Op::CloneRange { .. }
                | Op::CloneRangeAt { .. }
                | Op::ChangedSince { .. }
                | Op::List { limit: 1025.., .. }
        )
    };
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
pub(crate) fn run_within(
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
        let is_full = answered_bytes > ANSWER_BYTES_MAX || transaction.trace.untaken_bytes() > TRACE_BYTES_MAX;
        if reads > STEP_READS_MAX || (wants_answer && is_full) {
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
