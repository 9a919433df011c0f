//! `batch`: transactions from any language, as lines of JSON.
//!
//! One thread reads and parses requests, and another writes replies. Between them each label has a *lane*, whose
//! requests run in order, and so has a transaction that this process has joined. Lanes, and requests that are
//! transactions of their own, run side by side. A request holds a share of a fixed budget until its reply has been
//! written, so a caller that outruns the cluster, or stops reading, is made to wait.

mod execute;
mod request;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io::{self, BufReader, BufWriter, Write};
use std::sync::{Arc, mpsc};

use anyhow::{Context as _, Result};
use clap::Args;
use pactfs_client::Transaction;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use self::execute::{BatchExecutor, Labelled};
use self::request::{BatchAction, BatchRequest, RequestReader};
use crate::context::{Context, block_on_sparingly};

/// In bytes of unanswered requests.
const BUDGET: u32 = 256 << 20;
/// The least that a request counts for, which allows 65,536 at once.
const REQUEST_COST_MIN: usize = 4 << 10;
/// Replies to reads can be large, so only this many are being made or waiting to be written.
const READS_AT_ONCE: usize = 512;
const PIPE_BYTES: usize = 256 << 10;

#[derive(Args)]
#[command(after_help = r#"Example:
  pactfs batch <<'END'
  {"id": 1, "op": "begin", "txn": "a"}
  {"id": 2, "op": "write", "txn": "a", "path": "/x", "offset": 0, "data": "aGk="}
  {"id": 3, "op": "commit", "txn": "a"}
  END

Requests with the same `txn` label run in order; others run side by side, and their replies may overtake.
A request with no label is a transaction of its own. At the end of input, open transactions abort.
Under `pactfs run` or in a task, requests with no label join that transaction and run in order, and `begin` is refused.

  begin  commit  abort  flush  outcome(txid)
  stat(path)  list(path)  read(path, offset?, length?)
  create(path)  write(path, offset, data)  append(path, data)  truncate(path, size)
  mkdir(path, parents?)  rename(from, to)  clone(from, to)  remove(path, recursive?)

A line is unreadable if it is not JSON, has an op or a field that does not exist, lacks a field, or has a value of the
wrong type. So is a change under a label that is not open, while another is. No transaction that such a line may have
belonged to commits, and the command exits 1 at the end of input.

`data` is base64. `commit` and `abort` end the transaction, whatever the reply.
After not_found, exists, not_a_directory, is_a_directory, not_empty, invalid, denied or corrupt the
transaction goes on. After conflict, expired, no_space or unavailable it will never commit. After unknown it may have
committed: ask `outcome` about the reply's `txid`. Retry a conflict under the same label: work that keeps losing
then gets a turn."#)]
pub struct BatchArgs {}

impl BatchArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        block_on_sparingly(async {
            let (replies, replies_to_write) = mpsc::channel();
            let dispatcher = Arc::new(Dispatcher {
                executor: BatchExecutor::new(context)?,
                runtime: Handle::current(),
                budget: Arc::new(Semaphore::new(BUDGET as usize)),
                reads: Arc::new(Semaphore::new(READS_AT_ONCE)),
                lanes: Mutex::default(),
                replies,
            });
            let reader = dispatcher.clone();
            let reading = on_thread(move || reader.read_requests());
            let writing = on_thread(move || write_replies(&replies_to_write));
            let all_answered = async {
                let unreadable_line = reading.await?.context("cannot read stdin")?;
                drop(dispatcher.budget.acquire_many(BUDGET).await?);
                crate::streams::confirm_stdout().map_err(|error| replies_lost(&error))?;
                if let Some((line, why)) = unreadable_line {
                    anyhow::bail!(
                        "line {line} could not be read, so no transaction that it may have belonged to was committed: {why}"
                    );
                }
                anyhow::Ok(())
            };
            let result = tokio::select! {
                biased;
                failed = writing => failed?.map_err(|error| replies_lost(&error).into()),
                answered = all_answered => answered,
            };
            dispatcher.executor.close().await;
            result
        })
    }
}

struct Dispatcher {
    executor: BatchExecutor,
    runtime: Handle,
    budget: Arc<Semaphore>,
    reads: Arc<Semaphore>,
    /// Labels that have an open transaction or an unanswered request. The joined transaction's is `None`.
    lanes: Mutex<FxHashMap<Option<String>, Lane>>,
    replies: mpsc::Sender<EncodedReply>,
}

enum Lane {
    Idle(Transaction),
    /// A task holds the transaction, if there is one, and will run these next.
    Busy(VecDeque<Pending>),
}

struct Pending {
    request: BatchRequest,
    cost: OwnedSemaphorePermit,
}

struct EncodedReply {
    line: Vec<u8>,
    _cost: OwnedSemaphorePermit,
    _read: Option<OwnedSemaphorePermit>,
}

impl Dispatcher {
    /// Returns the first line that was unreadable.
    fn read_requests(self: Arc<Self>) -> io::Result<Option<(u64, String)>> {
        let mut stdin = BufReader::with_capacity(PIPE_BYTES, crate::streams::stdin()?);
        let (mut reader, mut line) = (RequestReader::default(), Vec::new());
        while let Some(mut request) = reader.read(&mut stdin, &mut line)? {
            let cost = self.budget.clone().acquire_many_owned(line.len().max(REQUEST_COST_MIN) as u32);
            let cost = self.runtime.block_on(cost).expect("the budget is never closed");
            self.dispatch(request.label.take(), Pending { request, cost });
        }
        Ok(reader.first_unreadable_line)
    }

    fn dispatch(self: &Arc<Self>, label: Option<String>, pending: Pending) {
        let this = self.clone();
        if label.is_none() && !self.executor.has_joined() {
            self.runtime.spawn(async move { this.answer(pending, None).await });
            return;
        }
        let txn = match self.lanes.lock().entry(label.clone()) {
            Entry::Vacant(lane) => {
                lane.insert(Lane::Busy(VecDeque::new()));
                None
            }
            Entry::Occupied(mut lane) => match lane.get_mut() {
                Lane::Busy(queue) => return queue.push_back(pending),
                Lane::Idle(txn) => {
                    let txn = txn.clone();
                    lane.insert(Lane::Busy(VecDeque::new()));
                    Some(txn)
                }
            },
        };
        self.runtime.spawn(this.run_lane(label, txn, pending));
    }

    async fn run_lane(self: Arc<Self>, label: Option<String>, mut txn: Option<Transaction>, mut pending: Pending) {
        loop {
            self.answer(pending, label.as_deref().map(|label| (label, &mut txn))).await;
            let mut lanes = self.lanes.lock();
            let Some(Lane::Busy(queue)) = lanes.get_mut(&label) else { unreachable!("only its task ends a busy lane") };
            match (queue.pop_front(), &txn) {
                (Some(next), _) => pending = next,
                (None, Some(txn)) => return drop(lanes.insert(label, Lane::Idle(txn.clone()))),
                (None, None) => return drop(lanes.remove(&label)),
            }
        }
    }

    async fn answer(&self, Pending { request, cost }: Pending, lane: Option<Labelled<'_>>) {
        let is_read = matches!(request.action, Ok(BatchAction::Read { .. }));
        let read = if is_read { self.reads.clone().acquire_owned().await.ok() } else { None };
        let line = self.executor.answer(request, lane).await;
        _ = self.replies.send(EncodedReply { line, _cost: cost, _read: read });
    }
}

fn write_replies(replies: &mpsc::Receiver<EncodedReply>) -> io::Result<()> {
    let mut stdout = BufWriter::with_capacity(PIPE_BYTES, crate::streams::stdout()?);
    while let Ok(first) = replies.recv() {
        let ready: Vec<EncodedReply> = std::iter::once(first).chain(replies.try_iter()).collect();
        if let Err(error) =
            ready.iter().try_for_each(|reply| stdout.write_all(&reply.line)).and_then(|()| stdout.flush())
        {
            // If they gave their cost back, they would pass for answered.
            std::mem::forget(ready);
            return Err(error);
        }
    }
    Ok(())
}

fn replies_lost(error: &io::Error) -> pactfs_types::Error {
    pactfs_types::Error::unknown(format!(
        "cannot write to stdout: {error}; requests that got no reply may have committed"
    ))
}

fn on_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> oneshot::Receiver<T> {
    let (done, result) = oneshot::channel();
    // Dropping the handle would detach a thread that may be ending, which can crash glibc.
    std::mem::forget(std::thread::spawn(move || done.send(work())));
    result
}
