//! Fail-stop: a panic ends the process at once, unless it comes from work that was declared harmless.
//!
//! The program is built to unwind only for the sake of [`contain`]. Unwinding elsewhere would lose one task, and leave a
//! node that looks alive.

use std::cell::Cell;
use std::io::Write;
use std::panic::{self, UnwindSafe};

use pactfs_store::DiskFailure;

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

pub fn make_fatal() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if let Some(DiskFailure(why)) = panic.payload().downcast_ref() {
            // The log may lie on the same disk.
            _ = writeln!(std::io::stderr(), "pactfs: stopping: {why}");
            std::process::exit(1);
        }
        report(panic);
        if !IS_CONTAINED.get() {
            std::process::abort();
        }
    }));
}

/// For work on untrusted input that shares no state with the rest of the process. Gives nothing if it panics.
pub fn contain<T>(work: impl FnOnce() -> T + UnwindSafe) -> Option<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let done = panic::catch_unwind(work);
    IS_CONTAINED.set(was_contained);
    done.ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    /// It starts itself again, since the hook is the whole process's.
    #[test]
    fn only_a_contained_panic_is_survived() {
        if std::env::var_os("PACTFS_TEST_PANICS").is_some() {
            make_fatal();
            println!("survived with {:?}", contain(|| panic!("contained")));
            panic!("fatal");
        }
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let done =
            again.args(["only_a_contained_panic", "--nocapture"]).env("PACTFS_TEST_PANICS", "").output().unwrap();
        assert!(String::from_utf8_lossy(&done.stdout).contains("survived with None"));
        assert_eq!(done.status.signal(), Some(libc::SIGABRT));
    }
}
