//! Leaving without the C libraries' destructors.
//!
//! The program does not wait for its threads as it exits. One that begins its first TLS handshake after AWS-LC's
//! destructor has run is aborted by that library, so a command that had succeeded would die of `SIGABRT`.

use std::ffi::{c_int, c_void};

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// From now on every exit ends the process with its status, before any destructor. Rust has flushed stdout by then.
pub fn skip_destructors() {
    extern "C" fn leave(status: c_int, _: *mut c_void) {
        // SAFETY: it may be called at any time.
        unsafe { libc::_exit(status) }
    }
    // SAFETY: the handler lasts as long as the process, and ignores its argument.
    unsafe { on_exit(leave, std::ptr::null_mut()) };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It starts itself again, since it exits.
    #[test]
    fn an_exit_keeps_its_status_and_runs_no_destructor() {
        extern "C" fn destructor() {
            std::process::abort()
        }
        if std::env::var_os("IS_EXITING_TEST").is_some() {
            // SAFETY: the handler lasts as long as the process.
            unsafe { libc::atexit(destructor) };
            skip_destructors();
            std::process::exit(7);
        }
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        let done = again.arg("an_exit_keeps_its_status").env("IS_EXITING_TEST", "").output().unwrap();
        assert_eq!(done.status.code(), Some(7));
    }
}
