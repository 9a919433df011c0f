//! Lending the slot of a task that mostly waits for the filesystem, so that its core does not idle.
//!
//! A task that makes one small request after another may compute for a fiftieth of its time. While it does so, another task may run
//! in its slot. A loan cannot be called in at once, since the lender is never paused. So only tasks that the scheduler knows to be
//! brief may borrow, and a borrower cannot lend. A worker thus runs at most twice its slots, and goes back to them in about a second.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A task's waits are judged over windows of a quarter of its age, within these bounds.
const WINDOW_MIN: Duration = Duration::from_millis(16);
const WINDOW_MAX: Duration = Duration::from_secs(1);
/// Slower answers show a filesystem that is overloaded or failing over, and more tasks would only add to that.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(50);

/// The slots that are lent.
pub(crate) struct Loans {
    unborrowed: Semaphore,
    /// How many loans have been called in while they were borrowed.
    owed: Mutex<usize>,
}

/// What lets an attempt's commands run, until it is dropped.
pub(crate) enum Slot<'a> {
    Own { _permit: SemaphorePermit<'a> },
    Borrowed { _borrowing: Borrowing<'a> },
    Spare,
}

pub(crate) struct Borrowing<'a>(&'a Loans);

/// Dropping it calls the loan in.
pub(crate) struct Loan<'a>(&'a Loans);

impl Loans {
    pub fn new() -> Self {
        Self { unborrowed: Semaphore::new(0), owed: Mutex::new(0) }
    }

    pub fn lend(&self) -> Loan<'_> {
        self.add();
        Loan(self)
    }

    pub async fn borrow(&self) -> Borrowing<'_> {
        self.unborrowed.acquire().await.expect("it is never closed").forget();
        Borrowing(self)
    }

    fn add(&self) {
        match &mut *self.owed.lock() {
            0 => self.unborrowed.add_permits(1),
            owed => *owed -= 1,
        }
    }
}

impl Drop for Borrowing<'_> {
    fn drop(&mut self) {
        self.0.add();
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let mut owed = self.0.owed.lock();
        *owed += 1 - self.0.unborrowed.forget_permits(1);
    }
}

/// How long to watch a task of this age before judging it again.
pub(crate) fn window(age: Duration) -> Duration {
    (age / 4).clamp(WINDOW_MIN, WINDOW_MAX)
}

/// How a task has waited for the filesystem, over one window.
pub(crate) struct Waits {
    pub window: Duration,
    /// For the `answers` that came within it.
    pub waited: Duration,
    pub answers: u64,
    /// If it still waits.
    pub unanswered_for: Option<Duration>,
}

impl Waits {
    /// A task begins to lend at two thirds of its time, and stops below a third.
    pub fn is_to_lend(&self, is_lending: bool) -> bool {
        if self.answers == 0 {
            return is_lending && self.unanswered_for.is_some_and(|time| time <= ANSWER_TIME_MAX);
        }
        self.waited.div_f64(self.answers as f64) <= ANSWER_TIME_MAX
            && 3 * self.waited >= self.window * if is_lending { 1 } else { 2 }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_task_lends_while_it_mostly_waits_for_answers_that_are_quick() {
        let ms = Duration::from_millis;
        let judge = |waited, answers, unanswered_for: Option<u64>| {
            let waits = Waits { window: ms(100), waited: ms(waited), answers, unanswered_for: unanswered_for.map(ms) };
            [false, true].map(|is_lending| waits.is_to_lend(is_lending))
        };
        assert_eq!(judge(90, 20, None), [true, true]);
        assert_eq!(judge(50, 20, None), [false, true]);
        assert_eq!(judge(20, 20, None), [false, false]);
        assert_eq!(judge(0, 0, Some(20)), [false, true]);
        assert_eq!([judge(90, 1, None), judge(0, 0, Some(100))], [[false, false]; 2], "the filesystem is slow");
    }

    #[test]
    fn a_loan_that_is_called_in_while_it_is_borrowed_is_not_lent_again() {
        let loans = Loans::new();
        assert!(loans.borrow().now_or_never().is_none());
        let first = loans.lend();
        let borrowing = loans.borrow().now_or_never().unwrap();
        drop(first);
        let second = loans.lend();
        assert!(loans.borrow().now_or_never().is_none(), "the borrower still runs");
        drop(borrowing);
        let borrowing = loans.borrow().now_or_never().unwrap();
        drop((second, borrowing));
        assert!(loans.borrow().now_or_never().is_none());
    }
}
