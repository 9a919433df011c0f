//! A bridge from async to blocking: the threads behind the blocking calls, and how they get on with the interpreter.
//!
//! They never take the GIL, so sessions are renewed and blocks move whatever Python is doing. A fork copies none of
//! them: the child gets new ones, and must neither use nor drop what it inherited, whose locks may be held for ever.

use std::pin::pin;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use pactfs_types::{Error, Result};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};

const THREADS_MAX: usize = 4;
/// How long Ctrl-C may go unnoticed.
const SIGNAL_CHECK_GAP: Duration = Duration::from_millis(100);

/// Call it with the GIL, so that no fork can catch the lock held.
fn runtime() -> &'static Runtime {
    static CURRENT: Mutex<Option<(u32, &Runtime)>> = Mutex::new(None);
    let mut current = CURRENT.lock().expect("an earlier call could not start threads");
    match *current {
        Some((process, runtime)) if process == std::process::id() => runtime,
        _ => current.insert((std::process::id(), Box::leak(Box::new(start_threads())))).1,
    }
}

/// Returns once each thread is ready to outlive the interpreter, which exits without waiting for them.
fn start_threads() -> Runtime {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let (ready, readied) = mpsc::channel();
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("pactfs").worker_threads(threads).enable_all().on_thread_start(move || {
        pactfs_net::prepare_thread_for_exit();
        _ = ready.send(());
    });
    let runtime = builder.build().expect("cannot start threads");
    readied.iter().take(threads).for_each(drop);
    runtime
}

/// Waits without the GIL. A signal handler that raises drops `work`, which then happens wholly or not at all.
pub fn wait<T: Send>(py: Python, work: impl Future<Output = T> + Send) -> PyResult<T> {
    let runtime = runtime();
    // Dropping `work` may spawn its clean-up.
    let _entered = runtime.enter();
    let mut work = pin!(work);
    loop {
        let a_while = async { tokio::time::timeout(SIGNAL_CHECK_GAP, work.as_mut()).await };
        if let Ok(result) = py.detach(|| runtime.block_on(a_while)) {
            return Ok(result);
        }
        py.check_signals()?;
    }
}

/// The exception of `pactfs.errors` that stands for `error`.
pub fn raise(error: Error) -> PyErr {
    Python::attach(|py| {
        let made = py.import("pactfs.errors").and_then(|it| it.call_method1("_of", (error.kind.name(), error.message)));
        made.map_or_else(|failure| failure, PyErr::from_value)
    })
}

/// A value that works only in the process that made it.
pub struct Local<T> {
    process: u32,
    /// None only while it is dropped.
    value: Option<T>,
}

impl<T> Local<T> {
    pub fn new(value: T) -> Self {
        Self { process: std::process::id(), value: Some(value) }
    }

    /// For values that look for their runtime when they are made.
    pub fn make(make: impl FnOnce() -> Result<T>) -> PyResult<Self> {
        let _entered = runtime().enter();
        make().map(Self::new).map_err(raise)
    }

    pub fn get(&self) -> PyResult<&T> {
        let ours = self.value.as_ref().filter(|_| self.process == std::process::id());
        ours.ok_or_else(|| raise(Error::invalid("this was opened before a fork; call pactfs.connect() in the child")))
    }

    pub fn call<'a, R: Send, F>(&'a self, py: Python, work: impl FnOnce(&'a T) -> F) -> PyResult<R>
    where
        F: Future<Output = Result<R>> + Send,
    {
        wait(py, work(self.get()?))?.map_err(raise)
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        let value = self.value.take();
        if self.process == std::process::id() {
            let _entered = runtime().enter();
            drop(value);
        } else {
            std::mem::forget(value);
        }
    }
}
