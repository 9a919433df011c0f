//! Admission control for participants: how much of its owner's memory one transaction's processes may take, all
//! together.
//!
//! A worker serves many users' tasks, and each task may open a thousand connections. So a request waits its turn before
//! it is received, and again before its answer is made. The two budgets are separate and always taken in that
//! order, so they cannot deadlock. A participant that stalls halfway holds up only its own task.
//!
//! The budgets of all tasks are far more than a worker has. So each is guaranteed only one request, one answer, one
//! command and a short log. The rest comes from a pool that they share, and a task that finds it empty goes on one
//! thing at a time.

use std::sync::Arc;
use std::time::Duration;

use pactfs_types::op::{NOTE_BYTES_MAX, Op};
use pactfs_types::{Error, Result, wire};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::protocol::{FrameSize, JoinAction};
use crate::data::range::ROUND_BYTES_MAX;

/// Room for two of the largest blocks, so that one can arrive while another waits to be uploaded.
const REQUESTS_BYTES_MAX: usize = 160 << 20;
const ANSWERS_BYTES_MAX: usize = 256 << 20;
const COMMANDS_BYTES_MAX: usize = 256 << 20;
/// The owner keeps every operation until the transaction ends, for a replay.
const LOGGED_BYTES_MAX: usize = 1 << 30;
/// Some 100,000 operations.
const LOGGED_BYTES_ASSURED: usize = 32 << 20;

/// The smallest pool has no room for two logs that are longer, which would wait for each other.
const LOGGED_BYTES_LONG: usize = LOGGED_BYTES_ASSURED + LOGGED_BYTES_MAX / 2;
const LOG_WAIT_MAX: Duration = Duration::from_secs(30);

/// How much larger a message may grow as it is decoded.
const DECODED_TIMES: usize = size_of::<Op>();
/// What a command may have read ahead. One that writes holds a block instead.
const COMMAND_BYTES_MIN: usize = 20 << 20;
const PAGE_BYTES_MAX: usize = 4 << 20;

pub struct ParticipantBudget {
    requests: Allowance,
    answers: Allowance,
    commands: Allowance,
    pool: Arc<Semaphore>,
    log: Mutex<LogUsage>,
}

/// What one transaction's participants may hold of one kind.
struct Allowance {
    bytes: Semaphore,
    /// Its holder needs nothing from the pool.
    assured: Semaphore,
}

pub struct MemoryPermit<'a> {
    _of_share: SemaphorePermit<'a>,
    _assured_or_pooled: SemaphorePermit<'a>,
}

struct LogUsage {
    bytes: usize,
    pooled: OwnedSemaphorePermit,
}

impl Allowance {
    fn new(bytes: usize) -> Self {
        Self { bytes: Semaphore::new(bytes), assured: Semaphore::new(1) }
    }

    async fn take<'a>(&'a self, pool: &'a Semaphore, bytes: u32) -> MemoryPermit<'a> {
        let _of_share = self.bytes.acquire_many(bytes).await.expect("it is never closed");
        let backing = tokio::select! {
            biased;
            assured = self.assured.acquire() => assured,
            pooled = pool.acquire_many(bytes) => pooled,
        };
        MemoryPermit { _of_share, _assured_or_pooled: backing.expect("neither is ever closed") }
    }

    fn try_take<'a>(&'a self, pool: &'a Semaphore, bytes: u32) -> Option<MemoryPermit<'a>> {
        let _of_share = self.bytes.try_acquire_many(bytes).ok()?;
        let _assured_or_pooled = self.assured.try_acquire().or_else(|_| pool.try_acquire_many(bytes)).ok()?;
        Some(MemoryPermit { _of_share, _assured_or_pooled })
    }
}

impl ParticipantBudget {
    pub fn new(pool: Arc<Semaphore>) -> Self {
        let pooled = pool.clone().try_acquire_many_owned(0).expect("it is never closed");
        Self {
            requests: Allowance::new(REQUESTS_BYTES_MAX),
            answers: Allowance::new(ANSWERS_BYTES_MAX),
            commands: Allowance::new(COMMANDS_BYTES_MAX),
            pool,
            log: Mutex::new(LogUsage { bytes: 0, pooled }),
        }
    }

    pub async fn room_for_request(&self, size: FrameSize) -> MemoryPermit<'_> {
        let bytes = (size.message_bytes * DECODED_TIMES + size.body_bytes).min(REQUESTS_BYTES_MAX);
        self.requests.take(&self.pool, bytes as u32).await
    }

    pub async fn room_for_answer(&self, action: &JoinAction) -> MemoryPermit<'_> {
        let bytes = match action {
            JoinAction::Read(ranges) => ranges.iter().map(|range| range.length.min(ROUND_BYTES_MAX)).sum(),
            JoinAction::Run(steps) => steps.iter().flatten().map(|op| answer_bytes_max(op) as u64).sum(),
            _ => 0,
        };
        self.answers.take(&self.pool, bytes.min(ROUND_BYTES_MAX) as u32).await
    }

    /// A courier's command must not wait, since those that are running may be in one pipeline with it.
    pub fn room_for_command(&self, block_bytes: u32) -> Option<MemoryPermit<'_>> {
        self.commands.try_take(&self.pool, block_bytes.max(COMMAND_BYTES_MIN as u32))
    }

    /// Counts what `action` will add to the transaction's log of requests.
    pub async fn log(&self, action: &JoinAction) -> Result<()> {
        let ops = match action {
            JoinAction::Run(steps) => steps.iter().map(|step| step.len().max(1)).sum(),
            JoinAction::Apply { ops, .. } => ops.len(),
            JoinAction::Read(ranges) => ranges.len(),
            JoinAction::WhoAmI
            | JoinAction::Describe
            | JoinAction::Store { .. }
            | JoinAction::Flush
            | JoinAction::Enlist => return Ok(()),
            JoinAction::Owe(_) | JoinAction::Settle(_) | JoinAction::Append(_) | JoinAction::Doom(_) => return Ok(()),
        };
        let bytes = ops * size_of::<Op>() + wire::encode(action).len();
        let (before, after) = {
            let mut log = self.log.lock();
            if log.bytes + bytes > LOGGED_BYTES_MAX {
                return Err(Error::invalid(format!(
                    "this transaction's requests fill {} MiB, as some millions do; split the work into several",
                    LOGGED_BYTES_MAX >> 20
                )));
            }
            log.bytes += bytes;
            (log.bytes - bytes, log.bytes)
        };
        let lacking = after.saturating_sub(before.max(LOGGED_BYTES_ASSURED)) as u32;
        // Logs shrink only when their transactions end. While a long one waits the others are refused, so that one
        // finishes.
        let room = match self.pool.clone().try_acquire_many_owned(lacking) {
            Err(_) if before > LOGGED_BYTES_LONG => {
                let waiting = tokio::time::timeout(LOG_WAIT_MAX, self.pool.clone().acquire_many_owned(lacking));
                waiting.await.ok().and_then(Result::ok)
            }
            room => room.ok(),
        };
        let why =
            "this transaction has made very many requests, and others have taken the memory for more; run it again";
        self.log.lock().pooled.merge(room.ok_or_else(|| Error::unavailable(why))?);
        Ok(())
    }
}

fn answer_bytes_max(op: &Op) -> usize {
    match op {
        Op::List { .. }
        | Op::Locate { .. }
        | Op::ChangedSince { .. }
        | Op::ListSnapshots
        | Op::ListFolderQuotas
        | Op::Map { .. } => PAGE_BYTES_MAX,
        Op::ReadNote { .. } => NOTE_BYTES_MAX,
        // A link's target, the path in an error, or extended attributes.
        _ => 8 << 10,
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use pactfs_types::ErrorKind;

    use super::*;

    #[test]
    fn tasks_share_one_pool_and_each_can_go_on_when_it_is_empty() {
        let pool = Arc::new(Semaphore::new(128 << 20));
        let hostile = Vec::from_iter((0..8).map(|_| ParticipantBudget::new(pool.clone())));
        let large = || FrameSize { message_bytes: 0, body_bytes: 64 << 20 };
        let take = |budget| ParticipantBudget::room_for_request(budget, large()).now_or_never();
        let held = Vec::from_iter(hostile.iter().flat_map(|budget| (0..9).map_while(move |_| take(budget))));
        assert_eq!(held.len(), 8 + 2);

        let (honest, many_steps) = (ParticipantBudget::new(pool.clone()), JoinAction::Run(vec![Vec::new(); 1 << 14]));
        assert!(
            honest.room_for_request(large()).now_or_never().is_some() && honest.room_for_command(64 << 20).is_some()
        );
        let logged = (0..1024).take_while(|_| honest.log(&many_steps).now_or_never().unwrap().is_ok()).count();
        assert!((1..64).contains(&logged), "{logged}");
        drop(held);
        honest.log(&many_steps).now_or_never().unwrap().unwrap();
        drop(honest);
        assert_eq!(pool.available_permits(), 128 << 20);
    }

    #[tokio::test]
    async fn a_long_log_waits_for_shorter_ones_to_give_way() {
        let (pool, many_steps) = (Arc::new(Semaphore::new(700 << 20)), JoinAction::Run(vec![Vec::new(); 1 << 16]));
        let [long, short] = [(); 2].map(|()| ParticipantBudget::new(pool.clone()));
        for (budget, bytes) in [(&short, 128 << 20), (&long, LOGGED_BYTES_MAX / 2)] {
            while budget.log.lock().bytes <= bytes {
                budget.log(&many_steps).await.unwrap();
            }
        }
        let mut waiting = Box::pin(long.log(&many_steps));
        while let Some(logged) = (&mut waiting).now_or_never() {
            logged.unwrap();
            waiting = Box::pin(long.log(&many_steps));
        }
        assert_eq!(short.log(&many_steps).await.unwrap_err().kind, ErrorKind::Unavailable);
        drop(short);
        waiting.await.unwrap();
    }

    #[tokio::test]
    async fn of_two_logs_that_grow_together_one_gives_way_at_once() {
        let (pool, many_steps) =
            (Arc::new(Semaphore::new(LOGGED_BYTES_MAX)), JoinAction::Run(vec![Vec::new(); 1 << 16]));
        let both = [(); 2].map(|()| ParticipantBudget::new(pool.clone()));
        let mut answers = both.iter().cycle().map(|budget| budget.log(&many_steps).now_or_never());
        let first_without_room = answers.find(|answer| !matches!(answer, Some(Ok(())))).unwrap();
        assert_eq!(first_without_room.unwrap().unwrap_err().kind, ErrorKind::Unavailable);
    }

    #[test]
    fn commands_and_logged_requests_are_refused_past_their_budgets() {
        let budget = ParticipantBudget::new(Arc::new(Semaphore::new(4 << 30)));
        let running = Vec::from_iter((0..1024).map_while(|_| budget.room_for_command(64 << 20)));
        assert_eq!(running.len(), 4);

        let many_steps = JoinAction::Run(vec![Vec::new(); 1 << 18]);
        let refusal = (0..1024).find_map(|_| budget.log(&many_steps).now_or_never().unwrap().err()).unwrap();
        assert!(refusal.kind == ErrorKind::Invalid && refusal.message.contains("split the work"), "{refusal}");
    }
}
