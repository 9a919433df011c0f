//! Calls that have failed for want of room, or through the system's trouble.
//!
//! A program may take a failed read for the end of its file, and a shell goes on after a failed `echo`. So after such a call its
//! exit status proves nothing, and whoever would commit its work, or report it complete, must know. Every answer to the kernel
//! passes through here, and the failure is on record before the program hears of it.

use std::cell::Cell;

use fuser::Errno;
use futures::{FutureExt, TryFutureExt};
use pactfs_types::{Error, ErrorKind};
use tokio::sync::SetOnce;

use crate::fault::CAUSE;
use crate::tenants::Tenants;

#[derive(Default)]
pub struct Trouble {
    pub first: SetOnce<Error>,
    /// The first that another try might not meet, such as an outage or a lost lock.
    pub interruption: SetOnce<Error>,
    /// How many there have been, with the lost writes, and the last.
    pub tally: parking_lot::Mutex<(u64, String)>,
    pub changes: crate::change_listener::ChangeListener,
}

impl Trouble {
    /// For writes that were accepted, and will never commit.
    pub fn note_loss(&self, errno: Errno, what: &str) {
        self.count(what);
        if errno == Errno::EIO {
            _ = self.interruption.set(Error::unavailable(what));
        }
    }

    /// Gives the `answer` to the FUSE request of this name.
    pub fn watch<T, E: Into<Errno>>(
        &self,
        tenants: &Tenants,
        request: &str,
        answer: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, Errno>> {
        // An `async fn` would hold `answer` twice, and that is large.
        let answer = CAUSE.scope(Cell::new(None), answer.map_err(|fault| (fault.into(), CAUSE.with(Cell::take))));
        answer.or_else(move |(errno, cause)| self.note(tenants, request, errno, cause).map(move |()| Err(errno)))
    }

    fn count(&self, what: &str) {
        let mut tally = self.tally.lock();
        *tally = (tally.0 + 1, what.to_owned());
    }

    async fn note(&self, tenants: &Tenants, request: &str, errno: Errno, cause: Option<Error>) {
        if let Some(error) = trouble_of(request, errno, cause) {
            self.count(&error.message);
            if !matches!(error.kind, ErrorKind::NoSpace | ErrorKind::Corrupt | ErrorKind::Invalid) {
                _ = self.interruption.set(error.clone());
            }
            if let (Ok(()), Tenants::One(tenant)) = (self.first.set(error.clone()), tenants) {
                _ = Box::pin(tenant.files.doom(error)).await;
            }
        }
    }
}

/// Nothing if `errno` is a true answer, as "no such file" is.
fn trouble_of(request: &str, errno: Errno, cause: Option<Error>) -> Option<Error> {
    let kind = match (errno, request) {
        // That is one file's limit, which `cp -a` may meet.
        (Errno::ENOSPC, "setxattr") | (_, "statfs") => return None,
        (Errno::ENOSPC | Errno::EDQUOT, _) => ErrorKind::NoSpace,
        (Errno::EIO | Errno::ENOLCK | Errno::EBUSY, _) | (Errno::ESTALE, "read") => ErrorKind::Unavailable,
        (Errno::ESTALE, "write") => ErrorKind::Invalid,
        _ => return None,
    };
    let bare = || Error { kind, message: std::io::Error::from_raw_os_error(errno.code()).to_string(), conflict: None };
    let cause = cause.filter(|cause| cause.kind != ErrorKind::Invalid).unwrap_or_else(bare);
    // No commit of the caller's is in doubt.
    Some(if cause.kind == ErrorKind::Unknown { Error::unavailable(cause.message) } else { cause })
}
