//! The threads on which streams block. There is no bound on their number.

use std::io::Write;
use std::sync::LazyLock;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::error::{AttemptError, AttemptResult};

/// Threads are reused, since a new one starts with no memory of its own and must fault all of it in.
const THREAD_IDLE_MAX: Duration = Duration::from_secs(1);

/// Starts `work` at once. It runs to its end even if the result is dropped, which a closed pipe soon brings about.
pub(crate) fn on_thread<T: Send + 'static>(
    work: impl FnOnce(&Handle) -> pactfs_records::Result<T> + Send + 'static,
) -> BoxFuture<'static, AttemptResult<T>> {
    static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut pool = Builder::new_current_thread();
        pool.thread_name("records").max_blocking_threads(u32::MAX as usize).thread_keep_alive(THREAD_IDLE_MAX);
        pool.build().expect("a runtime without drivers needs nothing of the system")
    });
    let runtime = Handle::current();
    let result = THREADS.spawn_blocking(move || work(&runtime));
    async move { Ok(result.await.map_err(|_| AttemptError::Interrupted("a thread of the worker panicked".to_owned()))??) }
        .boxed()
}

/// Writes all of a command's input. It blocks.
pub(crate) type Producer = Box<dyn FnOnce(&Handle, &mut dyn Write) -> pactfs_records::Result<()> + Send>;
