//! Hedged requests: calls to several datanodes at once, any of which may stall.
//!
//! A stalled call is reported, so that the caller can ask another datanode too. It is left running, because the
//! suspicion may be wrong or there may be no other copy.

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

/// `K` tells the calls apart, and `T` is their result.
pub struct HedgedCalls<K, T> {
    calls: FuturesUnordered<BoxFuture<'static, (K, CallStage<T>)>>,
}

enum CallStage<T> {
    Stalled(BoxFuture<'static, T>),
    Ended(T),
}

pub enum CallProgress<T> {
    /// Reported at most once for a call, which ends later.
    Stalled,
    Ended(T),
}

impl<K: Copy + Send + 'static, T: Send + 'static> HedgedCalls<K, T> {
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
                result = &mut call => (key, CallStage::Ended(result)),
                () = stalled => (key, CallStage::Stalled(call)),
            }
        }));
    }

    /// `None` if no call is running. Safe to cancel.
    pub async fn next(&mut self) -> Option<(K, CallProgress<T>)> {
        Some(match self.calls.next().await? {
            (key, CallStage::Ended(result)) => (key, CallProgress::Ended(result)),
            (key, CallStage::Stalled(call)) => {
                self.calls.push(Box::pin(call.map(move |result| (key, CallStage::Ended(result)))));
                (key, CallProgress::Stalled)
            }
        })
    }
}
