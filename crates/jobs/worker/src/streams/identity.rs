//! The identity stage. A command that is only `cat` needs no process and no pipes, so the thread that makes its input
//! hands that straight to whatever takes its output. Most sorts have such a reduce.

use std::io::{self, Write};
use std::sync::{Arc, Weak};

use futures::FutureExt;
use futures::future::BoxFuture;
use pactfs_records::Result;
use tokio::sync::oneshot;

use super::threads::{Producer, on_thread};
use crate::error::AttemptResult;

/// Returns once `produce` has its first bytes, or has ended. They reach `sink` only when the future is awaited, so that
/// the work is done in a slot. That gives how many bytes there were.
pub(crate) async fn start<S: Send + 'static>(
    produce: Producer,
    mut sink: S,
    take: impl Fn(&mut S, &[u8]) -> Result<()> + Send + 'static,
) -> BoxFuture<'static, AttemptResult<(u64, S)>> {
    let ((first_bytes, flowing), (open, opened)) = (oneshot::channel(), oneshot::channel());
    let waiter = Arc::new(());
    let awaited = Arc::downgrade(&waiter);
    let copying = on_thread(move |runtime| {
        let take = |bytes: &[u8]| take(&mut sink, bytes);
        let mut writer = GatedWriter { gate: Some((first_bytes, opened)), awaited, take, bytes: 0, failure: None };
        let produced = produce(runtime, &mut writer);
        let bytes = writer.failure.map_or(produced, Err).map(|()| writer.bytes)?;
        Ok((bytes, sink))
    });
    _ = flowing.await;
    async move {
        let _waiter = waiter;
        _ = open.send(());
        copying.await
    }
    .boxed()
}

struct GatedWriter<F> {
    /// The sender signals by being dropped.
    gate: Option<(oneshot::Sender<()>, oneshot::Receiver<()>)>,
    /// Gone once the attempt has been stopped, since there is no pipe to close.
    awaited: Weak<()>,
    take: F,
    bytes: u64,
    /// The sink's own error, which says whose fault it is.
    failure: Option<pactfs_records::Error>,
}

impl<F: FnMut(&[u8]) -> Result<()>> Write for GatedWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some((first_bytes, opened)) = self.gate.take() {
            drop(first_bytes);
            opened.blocking_recv().map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        if self.awaited.strong_count() == 0 {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if let Err(error) = (self.take)(bytes) {
            self.failure = Some(error);
            return Err(io::ErrorKind::Other.into());
        }
        self.bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
