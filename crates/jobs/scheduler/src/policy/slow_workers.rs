//! Earliest-finish placement: when a task had better wait for a quick worker than start on a slow one.
//!
//! Times are in units of a task's usual time, so none need have ended. If 100 of a stage's tasks run on quick workers and 50 wait,
//! the last of those gets a quick slot after about half a task's time, and ends after one and a half. So it starts now only on a
//! worker whose [pace](crate::fleet::speed) is less than that, with a margin.

use crate::fleet::speed::LAGGING_PACE_MIN;

/// Attempts that began together end together, so the wait for a slot may be longer by this much.
const FIRST_SLOT_WAIT: f64 = 0.5;
/// With fewer attempts than this, all of them may well be long.
const QUICK_ATTEMPTS_MIN: u32 = 10;

/// The pace from which a worker is to get none of the tasks that wait.
pub(crate) fn pace_max(waiting: u32, on_quick_workers: u32) -> f64 {
    if on_quick_workers < QUICK_ATTEMPTS_MIN {
        return f64::INFINITY;
    }
    1.0 + FIRST_SLOT_WAIT + f64::from(waiting) / f64::from(on_quick_workers)
}

/// The part of a quick worker's share of so many tasks that one of this pace will be given.
pub(crate) fn share(pace: f64, tasks: usize, quick_slots: u32) -> f64 {
    let waves = tasks as f64 / f64::from(quick_slots);
    match pace {
        ..LAGGING_PACE_MIN => 1.0,
        _ if quick_slots < QUICK_ATTEMPTS_MIN => 1.0,
        _ if waves <= 1.0 => 0.0,
        _ => (((waves + FIRST_SLOT_WAIT) / pace).floor() / waves).min(1.0),
    }
}
