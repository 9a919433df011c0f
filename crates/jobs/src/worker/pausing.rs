//! A trial of preemption: with `PACTFS_PAUSE_FOR_SPARE` set, an attempt in a spare slot stops the longest-running
//! command for as long as the worker has more attempts than slots.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal};

use super::{Shop, procfs};

/// What an attempt shares with whoever may pause it.
#[derive(Default)]
pub(super) struct Pausable {
    /// While a command runs.
    pub warden: Mutex<Option<Pid>>,
    pub paused_since: Mutex<Option<Instant>>,
}

/// Dropping it resumes the command.
struct Pause(Arc<Pausable>, Vec<Pid>);

/// Pauses one command until a slot is free or this future is dropped. It never returns.
pub(super) async fn make_room(shop: &Shop) -> std::convert::Infallible {
    if std::env::var_os("PACTFS_PAUSE_FOR_SPARE").is_some() {
        let _pause =
            Vec::from_iter(shop.pausables.lock().iter().filter_map(|it| it.upgrade())).into_iter().find_map(pause);
        while shop.slots.available_permits() == 0 {
            shop.host.sleep(Duration::from_millis(100)).await;
        }
    }
    std::future::pending().await
}

fn pause(victim: Arc<Pausable>) -> Option<Pause> {
    let warden = victim.warden.lock().filter(|_| victim.paused_since.lock().is_none())?;
    *victim.paused_since.lock() = Some(Instant::now());
    let (mut unseen, mut stopped) = (procfs::children(warden), Vec::new());
    while let Some(pid) = unseen.pop() {
        _ = rustix::process::kill_process(pid, Signal::STOP);
        stopped.push(pid);
        unseen.extend(procfs::children(pid));
    }
    Some(Pause(victim, stopped))
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.1.iter().rev().for_each(|&pid| _ = rustix::process::kill_process(pid, Signal::CONT));
        *self.0.paused_since.lock() = None;
    }
}
