//! An attempt's `timeout`, as a stopwatch that can be paused. It runs only while the worker is awake and the cluster is
//! not keeping the command waiting. Otherwise a paused worker or an outage could fail a job.
//!
//! Short waits for the filesystem do count, so a command that calls it in an endless loop is still stopped.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_host::Host;
use parking_lot::Mutex;

/// The most that one pause or holdup takes from the timeout. A single wait that is this long is a holdup.
const STEP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Timeout {
    /// For the next bytes of the command's stdin.
    pub fetching: StreamWait,
    /// For its stdout to be taken.
    pub storing: StreamWait,
}

#[derive(Clone, Default)]
pub(crate) struct StreamWait(Arc<Mutex<StreamState>>);

#[derive(Default)]
struct StreamState {
    waiting_since: Option<Instant>,
    written_bytes: u64,
}

impl Timeout {
    /// Whether the command's stdin or stdout is waiting for the cluster.
    pub fn is_held_up(&self) -> bool {
        [&self.fetching, &self.storing].iter().any(|wait| wait.since().is_some())
    }

    pub async fn run_out(&self, host: &Host, mut left: Duration, unanswered_since: impl Fn() -> Option<Instant>) {
        while !left.is_zero() {
            let step = left.min(STEP);
            host.sleep(step).await;
            let waits = [self.fetching.since(), self.storing.since(), unanswered_since()];
            match waits.into_iter().flatten().min().map(|since| since.elapsed()) {
                Some(waited) if waited >= step => {}
                _ => left -= step,
            }
        }
    }
}

impl StreamWait {
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        self.set(true);
        let done = work.await;
        self.set(false);
        done
    }

    /// All the time that `produce` does not spend in writing to `stdin` is a wait.
    pub fn between_writes<T>(&self, stdin: &mut dyn Write, produce: impl FnOnce(&mut dyn Write) -> T) -> T {
        let produced = produce(&mut WatchedWriter { stdin, wait: self });
        self.set(false);
        produced
    }

    /// Those that have gone through [`Self::between_writes`].
    pub fn written_bytes(&self) -> u64 {
        self.0.lock().written_bytes
    }

    fn since(&self) -> Option<Instant> {
        self.0.lock().waiting_since
    }

    fn set(&self, waiting: bool) {
        self.0.lock().waiting_since = waiting.then(Instant::now);
    }
}

struct WatchedWriter<'a> {
    stdin: &'a mut dyn Write,
    wait: &'a StreamWait,
}

impl Write for WatchedWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.wait.set(false);
        let written = self.stdin.write(bytes);
        self.wait.set(true);
        written.inspect(|&bytes| self.wait.0.lock().written_bytes += bytes as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stdin.flush()
    }
}
