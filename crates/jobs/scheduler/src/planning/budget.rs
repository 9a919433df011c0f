//! Admission control: a budget of tasks, for each user and in all, which bounds the scheduler's memory.
//!
//! A job's plan is in memory from its first task to its end. The planner reserves as it goes, before it allocates, so
//! the budget holds just as well for a scheduler that inherits jobs. A job that does not fit yet stays queued.

use std::sync::Arc;

use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

/// For one user's jobs together, and so for any one job.
pub(crate) const TASKS_MAX: u32 = 1_000_000;
const ALL_TASKS_MAX: usize = 4_000_000;
/// The last quarter of the budget is kept for users with few tasks, so that a few huge jobs cannot shut them out.
const HEAVY_USERS_TASKS_MAX: usize = ALL_TASKS_MAX / 4 * 3;
const LIGHT_USER_TASKS_MAX: usize = 20_000;
/// A task counts once more for each time that its path and its line fill this much.
const TASK_BYTES: usize = 256;
/// Each has a page of a listing, an input file or the records of a job's tasks in memory, which is not reserved.
const PLANNERS_PER_USER: usize = 8;

#[derive(Default)]
pub(crate) struct TaskBudget {
    accounts: Mutex<UserBudgets>,
    freed: Notify,
}

#[derive(Default)]
struct UserBudgets {
    total: usize,
    users: FxHashMap<String, UserBudget>,
}

struct UserBudget {
    tasks: usize,
    planners: Arc<Semaphore>,
}

/// One job's part of the budget, until it is dropped.
pub(crate) struct TaskReservation {
    budget: Arc<TaskBudget>,
    user: String,
    tasks: usize,
    /// What it asked for when it was turned down.
    wanted: Option<usize>,
    planning: Option<OwnedSemaphorePermit>,
}

/// What a task, or a name that is kept while planning, counts for.
pub(crate) fn weight(text_bytes: usize) -> usize {
    1 + text_bytes / TASK_BYTES
}

impl TaskBudget {
    /// An empty reservation, once this user may plan another job.
    pub async fn reserve(self: &Arc<Self>, user: &str) -> TaskReservation {
        let planners = self.accounts.lock().of(user).planners.clone();
        let planning = planners.acquire_owned().await.ok();
        TaskReservation { budget: self.clone(), user: user.to_owned(), tasks: 0, wanted: None, planning }
    }
}

impl UserBudgets {
    fn of(&mut self, user: &str) -> &mut UserBudget {
        if !self.users.contains_key(user) {
            let planners = Arc::new(Semaphore::new(PLANNERS_PER_USER));
            self.users.insert(user.to_owned(), UserBudget { tasks: 0, planners });
        }
        self.users.get_mut(user).expect("just made")
    }

    fn has_room(&mut self, user: &str, more: usize) -> bool {
        let users = self.of(user).tasks + more;
        let total_max = if users <= LIGHT_USER_TASKS_MAX { ALL_TASKS_MAX } else { HEAVY_USERS_TASKS_MAX };
        users <= TASKS_MAX as usize && self.total + more <= total_max
    }
}

impl TaskReservation {
    /// One that is turned down gives back all that it holds, so of several that grow at once, one gets through.
    pub fn grow(&mut self, more: usize) -> Result<()> {
        let wanted = self.tasks.saturating_add(more);
        if wanted > TASKS_MAX as usize {
            return Err(Error::invalid(format!(
                "the job has over {TASKS_MAX} tasks or input files; raise `split`, or divide the input"
            )));
        }
        let budget = self.budget.clone();
        let mut accounts = budget.accounts.lock();
        if accounts.has_room(&self.user, more) {
            self.set(&mut accounts, wanted);
            return Ok(());
        }
        self.set(&mut accounts, 0);
        self.wanted = Some(wanted);
        Err(Error::no_space("the scheduler has no room for more tasks"))
    }

    /// An empty reservation for work that goes on beside this one's, as part of the same planning.
    pub fn beside(&self) -> Self {
        Self { budget: self.budget.clone(), user: self.user.clone(), tasks: 0, wanted: None, planning: None }
    }

    /// Gives back what is no longer in memory.
    pub fn shrink_to(&mut self, tasks: usize) {
        self.set(&mut self.budget.clone().accounts.lock(), tasks.min(self.tasks));
    }

    pub fn was_turned_down(&self) -> bool {
        self.wanted.is_some()
    }

    pub fn end_planning(&mut self) {
        self.planning = None;
    }

    /// Returns when asking again would get further.
    pub async fn wait_for_room(mut self) {
        self.end_planning();
        loop {
            let freed = self.budget.freed.notified();
            if self.budget.accounts.lock().has_room(&self.user, self.wanted.unwrap_or(0)) {
                return;
            }
            freed.await;
        }
    }

    fn set(&mut self, accounts: &mut UserBudgets, tasks: usize) {
        accounts.total = accounts.total - self.tasks + tasks;
        let account = accounts.of(&self.user);
        account.tasks = account.tasks - self.tasks + tasks;
        if tasks < std::mem::replace(&mut self.tasks, tasks) {
            self.budget.freed.notify_waiters();
        }
    }
}

impl Drop for TaskReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn reserve(budget: &Arc<TaskBudget>, user: &str, tasks: usize) -> TaskReservation {
        let mut reservation = budget.reserve(user).now_or_never().unwrap();
        _ = reservation.grow(tasks);
        reservation.end_planning();
        reservation
    }

    #[test]
    fn a_job_waits_for_its_users_other_jobs_unless_it_could_never_fit() {
        let budget = Arc::default();
        let first = reserve(&budget, "ann", 600_000);
        let second = reserve(&budget, "ann", 600_000);
        assert!(second.was_turned_down() && !reserve(&budget, "bob", 600_000).was_turned_down());

        let mut waiting = Box::pin(second.wait_for_room());
        assert!((&mut waiting).now_or_never().is_none());
        drop(first);
        assert!(waiting.now_or_never().is_some());

        let mut huge = reserve(&budget, "ann", 0);
        assert!(huge.grow(usize::MAX).unwrap_err().message.contains("raise `split`") && !huge.was_turned_down());
    }

    #[test]
    fn huge_jobs_leave_room_for_small_ones_and_all_together_are_bounded() {
        let budget: Arc<TaskBudget> = Arc::default();
        let huge = Vec::from_iter((0..5).map(|user| reserve(&budget, &format!("heavy{user}"), 1_000_000)));
        assert_eq!(huge.iter().filter(|job| !job.was_turned_down()).count(), 3);
        let small = Vec::from_iter((0..300).map(|user| reserve(&budget, &format!("light{user}"), 6000)));
        assert!(!small[100].was_turned_down() && small[299].was_turned_down());
        assert!(budget.accounts.lock().total <= ALL_TASKS_MAX);
    }
}
