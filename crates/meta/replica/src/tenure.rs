//! The state of one reign, which the core changes and a [`Leadership`](crate::Leadership) reads.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pactfs_types::coordinator::Refusal;
use pactfs_types::{Position, Reign};
use tokio::sync::{Notify, SetOnce};

/// This process is no longer the coordinator. What it had appended may or may not commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this namenode is no longer the coordinator")]
pub struct Deposed;

impl From<Deposed> for Refusal {
    fn from(_: Deposed) -> Self {
        Self::NotCoordinator
    }
}

/// How a reign is going. It is changed only under the core's lock, and read without.
pub struct Tenure {
    pub reign: Reign,
    /// The end of the log that it inherited.
    pub began_at: Position,
    pub follows_a_break: bool,
    pub appended: AtomicU64,
    /// Stops when the reign ends, since later positions may hold another's batches.
    pub applied: AtomicU64,
    pub progress: Notify,
    pub on_decided: OnceLock<Box<dyn Fn(Position) + Send + Sync>>,
    pub is_writable: AtomicBool,
    pub ended: SetOnce<()>,
}

impl Tenure {
    pub fn new(reign: Reign, began_at: Position, follows_a_break: bool, applied: Position) -> Self {
        let (appended, applied) = (began_at.0.into(), applied.0.into());
        Self {
            reign,
            began_at,
            follows_a_break,
            appended,
            applied,
            progress: Notify::new(),
            on_decided: OnceLock::new(),
            is_writable: true.into(),
            ended: SetOnce::new(),
        }
    }

    pub fn appended(&self) -> Position {
        Position(self.appended.load(Ordering::Relaxed))
    }

    pub fn set_applied(&self, applied: Position) {
        self.applied.store(applied.0, Ordering::Release);
        self.progress.notify_waiters();
    }

    pub fn set_writable(&self, is_writable: bool) {
        self.is_writable.store(is_writable, Ordering::Relaxed);
    }

    pub fn end(&self) {
        self.set_writable(false);
        _ = self.ended.set(());
        self.progress.notify_waiters();
    }
}
