//! Running steps on a snapshot, for a transaction or for a query that needs none.

use std::sync::Arc;

use pactfs_namespace::{Transaction, View};
use pactfs_types::coordinator::{Refusal, Response};
use pactfs_types::op::{Answer, Op, Step, StepResult};
use pactfs_types::ticket::{Bearer, ReadTicket};
use pactfs_types::{Error, Identity, Position, TxnId, User};

use crate::coordinator::Coordinator;
use crate::pins::Pin;

/// More operations than this in a request are run where they delay no other caller.
const INLINE_OPS_MAX: usize = 256;
/// Roughly the most bytes of answers to one request, and so what one request can make us hold.
const ANSWER_BYTES_MAX: usize = 32 << 20;
const STEP_READS_MAX: usize = 4096;

impl Coordinator {
    pub(crate) async fn query(
        &self,
        peer: &Identity,
        user: User,
        at: Option<String>,
        steps: Vec<Step>,
    ) -> Result<Response, Refusal> {
        let answer = async {
            let pin = self.pin(at.as_deref())?;
            let transaction = self.new_transaction(TxnId::default(), Arc::new(user), pin.position());
            Ok(self.run_steps(transaction, steps.into(), true).await.1)
        };
        let answer: Result<_, Error> = answer.await;
        self.leadership.confirm().await?;
        let mut results = answer?;
        self.add_tickets(peer, &mut results);
        Ok(Response::Results(results))
    }

    /// Pins a named snapshot, or else the newest.
    pub(crate) fn pin(&self, name: Option<&str>) -> Result<Pin, Error> {
        let newest = self.pins.newest();
        let Some(name) = name else { return Ok(newest) };
        let named = View::at(&self.store, newest.position()).named_pin(name);
        // If it is no longer pinned, it has just been deleted.
        named.and_then(|named| self.pins.share(named.position)).ok_or_else(|| {
            Error::not_found(format!("there is no snapshot named {name:?}; `pactfs snapshot list` shows them"))
        })
    }

    pub(crate) fn new_transaction(&self, txn: TxnId, user: Arc<User>, snapshot: Position) -> Transaction {
        Transaction::new(self.store.clone(), txn, user, snapshot, self.host.wall_clock().as_nanos() as i64)
    }

    pub(crate) async fn run_steps(
        &self,
        mut transaction: Transaction,
        steps: Arc<[Step]>,
        read_only: bool,
    ) -> (Transaction, Vec<StepResult>) {
        let brief = is_brief(&steps);
        let run = move || {
            let results = run_all(&mut transaction, &steps, read_only);
            (transaction, results)
        };
        if brief { run() } else { self.host.blocking(run).await }
    }

    /// Lets `peer` read the blocks that `results` locate.
    pub(crate) fn add_tickets(&self, peer: &Identity, results: &mut [StepResult]) {
        let located = results.iter_mut().flatten().flatten().filter_map(|answer| match answer {
            Answer::Located(located) => Some(&mut located.blocks),
            _ => None,
        });
        let mut terms = None;
        for block in located.flatten() {
            let (bearer, validity) = *terms.get_or_insert_with(|| (Bearer::of(peer), self.validity()));
            self.keeper.live_first(&mut block.datanodes);
            if block.bytes > 0 {
                block.unlisted = self.keeper.unlisted_holders(&block.datanodes);
            }
            block.ticket = Some(self.ticket_key.sign(ReadTicket { block: block.id, bearer, validity }));
        }
    }
}

pub(crate) fn is_brief(steps: &[Step]) -> bool {
    let is_long = |op: &Op| matches!(op, Op::Clone { .. } | Op::List { limit: 1025.., .. });
    steps.iter().map(Vec::len).sum::<usize>() <= INLINE_OPS_MAX && !steps.iter().flatten().any(is_long)
}

/// What is refused here depends only on the steps and the snapshot, so a replay refuses the same.
pub(crate) fn run_all(transaction: &mut Transaction, steps: &[Step], read_only: bool) -> Vec<StepResult> {
    let mut answer_bytes = 0;
    let run = |step: &Step| {
        let reads = step.iter().filter(|op| op.only_reads()).count();
        if read_only && reads < step.len() {
            return Err(Error::invalid("a snapshot cannot be changed; use a transaction of its own"));
        }
        if reads > STEP_READS_MAX || (reads > 0 && answer_bytes > ANSWER_BYTES_MAX) {
            return Err(Error::invalid("one request asks for too much; ask for less at a time"));
        }
        let answers = transaction.run(step)?;
        answer_bytes += answers.iter().map(rough_size).sum::<usize>();
        Ok(answers)
    };
    steps.iter().map(run).collect()
}

fn rough_size(answer: &Answer) -> usize {
    const ITEM_BYTES: usize = 96;
    match answer {
        Answer::Done => 0,
        Answer::Stat(_) => ITEM_BYTES,
        Answer::Note(note) => note.len(),
        Answer::Located(located) => (located.extents.len() + 1) * ITEM_BYTES,
        Answer::Snapshots(snapshots) => snapshots.len() * ITEM_BYTES,
        Answer::Listing(listing) => {
            let note_bytes = |note: &Option<bytes::Bytes>| note.as_ref().map_or(0, |note| note.len());
            listing.entries.iter().map(|entry| ITEM_BYTES + entry.name.len() + note_bytes(&entry.note)).sum()
        }
    }
}
