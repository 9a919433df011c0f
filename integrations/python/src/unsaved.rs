//! Files that are being written outside a transaction, so that none can be lost in silence.
//!
//! A finalizer cannot raise. So, as with a failed write-back in Linux, a later call reports the loss. If none does,
//! the process does not exit 0, as Python does not when it cannot flush stdout. This is kept here, and not in Python,
//! because files are closed and collected until the interpreter's very end.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use pyo3::exceptions::PyMemoryError;
use pyo3::prelude::*;

struct Unsaved {
    process: u32,
    /// What to tell the user, by Python's `id` of the file.
    open: BTreeMap<usize, String>,
    lost: Vec<String>,
    /// Local folders that hold such files.
    folders: Vec<PathBuf>,
}

/// Until the exit it is called with the GIL, so no fork can catch the lock held. A child starts with nothing.
fn unsaved() -> MutexGuard<'static, Unsaved> {
    const NOTHING: Unsaved = Unsaved { process: 0, open: BTreeMap::new(), lost: Vec::new(), folders: Vec::new() };
    static UNSAVED: Mutex<Unsaved> = Mutex::new(NOTHING);
    let mut unsaved = UNSAVED.lock().unwrap_or_else(PoisonError::into_inner);
    if unsaved.process != std::process::id() {
        *unsaved = Unsaved { process: std::process::id(), ..NOTHING };
    }
    unsaved
}

#[pyfunction]
pub fn note_unsaved(key: usize, message: String) {
    unsaved().open.insert(key, message);
}

/// Unless it `is_lost`, it has been saved or the program knows that it has not. Only the first call counts.
/// Returns the message of a loss.
#[pyfunction]
pub fn note_ended(key: usize, is_lost: bool) -> Option<String> {
    let mut unsaved = unsaved();
    let message = unsaved.open.remove(&key).filter(|_| is_lost);
    unsaved.lost.extend(message.clone());
    message
}

/// What to print if the process ended now.
#[pyfunction]
pub fn exit_report() -> String {
    let unsaved = unsaved();
    unsaved.lost.iter().chain(unsaved.open.values()).map(|it| format!("pactfs: {it}\n")).collect()
}

/// What has been lost since the last call. The caller must tell the program.
#[pyfunction]
pub fn take_losses() -> Vec<String> {
    std::mem::take(&mut unsaved().lost)
}

/// Python's `atexit` would be too soon: a later handler may still close a file that is in there.
#[pyfunction]
pub fn remove_at_exit(folder: PathBuf) {
    unsaved().folders.push(folder);
}

// A function of Python's `atexit` could set the status only by skipping the rest of them, which flush local files.
// Unlike C's `atexit` and `Py_AtExit`, glibc's `on_exit` tells the status, so that a program's own failure keeps it.
unsafe extern "C" {
    safe fn on_exit(function: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    safe fn exit(status: c_int) -> !;
}

pub fn watch_exit() -> PyResult<()> {
    match on_exit(finish, std::ptr::null_mut()) {
        0 => Ok(()),
        _ => Err(PyMemoryError::new_err("cannot register a function to run at exit")),
    }
}

extern "C" fn finish(status: c_int, _: *mut c_void) {
    let folders = std::mem::take(&mut unsaved().folders);
    for folder in folders {
        let _ = std::fs::remove_dir_all(folder);
    }
    let report = exit_report();
    if status == 0 && !report.is_empty() {
        let _ = std::io::stderr().write_all(report.as_bytes());
        // glibc goes on with the remaining exit functions, and ends with this status.
        exit(1);
    }
}
