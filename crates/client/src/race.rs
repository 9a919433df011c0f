//! Calls to several datanodes at once, any of which may stall.
//!
//! A stalled call is reported, so that the caller can turn to another datanode, but is left running: the suspicion
//! may be wrong, or there may be no other.

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// `K` tells the calls apart, and `T` is their result.
pub struct Race<K, T> {
    calls: FuturesUnordered<BoxFuture<'static, (K, Stage<T>)>>,
}

enum Stage<T> {
    Stalled(BoxFuture<'static, T>),
    Ended(T),
}

pub enum Progress<T> {
    /// Reported at most once for a call, which ends later.
    Stalled,
    Ended(T),
}

impl<K: Copy + Send + 'static, T: Send + 'static> Race<K, T> {
    pub fn new() -> Self {
        Self { calls: FuturesUnordered::new() }
    }

    pub fn start(
        &mut self,
        key: K,
        call: impl Future<Output = T> + Send + 'static,
        stalled: impl Future<Output = ()> + Send + 'static,
    ) {
        let mut call = call.boxed();
        self.calls.push(Box::pin(async move {
            tokio::select! {
                biased;
                result = &mut call => (key, Stage::Ended(result)),
                () = stalled => (key, Stage::Stalled(call)),
            }
        }));
    }

    /// `None` if no call is running. Safe to cancel.
    pub async fn next(&mut self) -> Option<(K, Progress<T>)> {
        Some(match self.calls.next().await? {
            (key, Stage::Ended(result)) => (key, Progress::Ended(result)),
            (key, Stage::Stalled(call)) => {
                self.calls.push(Box::pin(call.map(move |result| (key, Stage::Ended(result)))));
                (key, Progress::Stalled)
            }
        })
    }
}
