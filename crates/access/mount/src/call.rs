//! Who has made a request, and whether a signal has interrupted it.

use std::sync::Arc;

use fuser::{Errno, Request};
use tokio::sync::Notify;

use crate::fault::{FuseError, Result};

pub struct Call {
    pub account: Option<u32>,
    pub thread: u32,
    pub interrupt: Arc<Notify>,
}

impl Call {
    pub fn of(request: &Request) -> Self {
        Self { account: request.uid(), thread: request.pid(), interrupt: Arc::default() }
    }

    pub async fn interruptible<T>(&self, wait: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            done = wait => Ok(done),
            () = self.interrupt.notified() => Err(FuseError(Errno::EINTR)),
        }
    }
}

pub const QUICK_COPY_BYTES_MAX: usize = 64 << 10;

/// A request begins on the thread that receives all others, which must not be kept for long.
pub async fn yield_before_copying(bytes: usize) {
    if bytes > QUICK_COPY_BYTES_MAX {
        tokio::task::yield_now().await;
    }
}
