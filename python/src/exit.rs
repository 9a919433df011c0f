//! A joined transaction commits if this process exits with 0, so one that has lost a file must not.
//!
//! Python's own `atexit` cannot change the status, and runs before the last files are closed or collected.

use std::ffi::c_int;
use std::io::Write;
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

use pyo3::prelude::*;

unsafe extern "C" {
    safe fn atexit(callback: extern "C" fn()) -> c_int;
    safe fn _exit(status: c_int) -> !;
}

/// Each file with the process that opened it, since a fork copies them. Taken with the GIL, so no fork finds it held.
fn owed() -> MutexGuard<'static, Vec<(u32, String)>> {
    static OWED: Mutex<Vec<(u32, String)>> = Mutex::new(Vec::new());
    OWED.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The process will exit with 1, unless `settle` is called for this first.
#[pyfunction]
pub fn owe(path: String) {
    static WATCHING: Once = Once::new();
    WATCHING.call_once(|| assert_eq!(atexit(fail_if_owing), 0, "cannot watch the exit"));
    owed().push((std::process::id(), path));
}

#[pyfunction]
pub fn settle(path: String) {
    let (mut owed, debt) = (owed(), (std::process::id(), path));
    if let Some(place) = owed.iter().rposition(|each| *each == debt) {
        owed.swap_remove(place);
    }
}

extern "C" fn fail_if_owing() {
    if let Some((_, path)) = owed().iter().find(|(process, _)| *process == std::process::id()) {
        _ = writeln!(std::io::stderr(), "pactfs: {path} was left unfinished, so its transaction must not commit");
        _exit(1);
    }
}
