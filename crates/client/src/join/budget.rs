//! Admission control for participants: how much of its owner's memory one transaction's processes may take, all together.
//!
//! A worker serves many users' tasks, and each task may open a thousand connections. So a request waits its turn before
//! it is received, and again before its answer is made. The two budgets are apart and taken in that order, so nothing
//! that holds one waits for anything but its own participant. One that stalls halfway holds up only its own task.

use std::sync::atomic::{AtomicUsize, Ordering};

use pactfs_types::op::{NOTE_BYTES_MAX, Op};
use pactfs_types::{Error, Result, wire};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::protocol::{Action, FrameSize};
use crate::read::ROUND_BYTES_MAX;

/// Room for two of the largest blocks, so that one can arrive while another waits to be uploaded.
const REQUESTS_BYTES_MAX: usize = 160 << 20;
const ANSWERS_BYTES_MAX: usize = 256 << 20;
const COMMANDS_BYTES_MAX: usize = 256 << 20;
/// The owner keeps every operation until the transaction ends, for a replay.
const LOGGED_BYTES_MAX: usize = 1 << 30;

/// How much larger a message may grow as it is decoded.
const DECODED_TIMES: usize = size_of::<Op>();
/// What a command may have read ahead. One that writes holds a block instead.
const COMMAND_BYTES_MIN: usize = 20 << 20;
const PAGE_BYTES_MAX: usize = 4 << 20;

pub struct Budget {
    requests: Semaphore,
    answers: Semaphore,
    commands: Semaphore,
    logged_bytes: AtomicUsize,
}

impl Budget {
    pub fn new() -> Self {
        Self {
            requests: Semaphore::new(REQUESTS_BYTES_MAX),
            answers: Semaphore::new(ANSWERS_BYTES_MAX),
            commands: Semaphore::new(COMMANDS_BYTES_MAX),
            logged_bytes: AtomicUsize::new(0),
        }
    }

    pub async fn room_for_request(&self, size: FrameSize) -> SemaphorePermit<'_> {
        let bytes = (size.message_bytes * DECODED_TIMES + size.body_bytes).min(REQUESTS_BYTES_MAX);
        self.requests.acquire_many(bytes as u32).await.expect("it is never closed")
    }

    pub async fn room_for_answer(&self, action: &Action) -> SemaphorePermit<'_> {
        let bytes = match action {
            Action::Read(ranges) => ranges.iter().map(|range| range.length.min(ROUND_BYTES_MAX)).sum(),
            Action::Run(steps) => steps.iter().flatten().map(|op| answer_bytes_max(op) as u64).sum(),
            _ => 0,
        };
        self.answers.acquire_many(bytes.min(ROUND_BYTES_MAX) as u32).await.expect("it is never closed")
    }

    /// A courier's command must not wait, since those that are running may be in one pipeline with it.
    pub fn room_for_command(&self, block_bytes: u32) -> Option<SemaphorePermit<'_>> {
        self.commands.try_acquire_many(block_bytes.max(COMMAND_BYTES_MIN as u32)).ok()
    }

    /// Counts what `action` will add to the transaction's log of requests.
    pub fn log(&self, action: &Action) -> Result<()> {
        let ops = match action {
            Action::Run(steps) => steps.iter().map(|step| step.len().max(1)).sum(),
            Action::Apply { ops, .. } => ops.len(),
            Action::Read(ranges) => ranges.len(),
            Action::Describe | Action::Store { .. } | Action::Flush | Action::Enlist => return Ok(()),
        };
        let bytes = ops * size_of::<Op>() + wire::encode(action).len();
        let add = |logged: usize| Some(logged + bytes).filter(|&sum| sum <= LOGGED_BYTES_MAX);
        self.logged_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add).map(drop).map_err(|_| {
            Error::invalid(format!(
                "this transaction's requests fill {} MiB, as some millions do; split the work into several",
                LOGGED_BYTES_MAX >> 20
            ))
        })
    }
}

fn answer_bytes_max(op: &Op) -> usize {
    match op {
        Op::List { .. } | Op::Locate { .. } | Op::ListSnapshots => PAGE_BYTES_MAX,
        Op::ReadNote { .. } => NOTE_BYTES_MAX,
        // A link's target, or the path in an error.
        _ => 8 << 10,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_and_logged_requests_are_refused_past_their_budgets() {
        let budget = Budget::new();
        let running = Vec::from_iter((0..1024).map_while(|_| budget.room_for_command(64 << 20)));
        assert_eq!(running.len(), 4);

        let many_steps = Action::Run(vec![Vec::new(); 1 << 18]);
        assert!((0..1024).any(|_| budget.log(&many_steps).is_err()));
    }
}
