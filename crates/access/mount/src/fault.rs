//! Errors as programs get them. A number cannot carry a message, so those that need one are also logged.

use fuser::Errno;
use pactfs_types::{Error, ErrorKind};

tokio::task_local! {
    /// The last error that this request has turned into a mere number.
    pub static CAUSE: std::cell::Cell<Option<Error>>;
}

pub type Result<T> = std::result::Result<T, FuseError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FuseError(pub Errno);

impl FuseError {
    /// The file is no longer where we knew it. The kernel then looks the whole path up again, once, if it has one.
    pub const STALE: Self = Self(Errno::ESTALE);
    pub const IO: Self = Self(Errno::EIO);

    /// For an error about a file that the kernel has already found.
    pub fn of_known_file(error: Error) -> Self {
        match error.kind {
            ErrorKind::NotFound | ErrorKind::NotADirectory => Self::STALE,
            _ => error.into(),
        }
    }
}

impl From<Error> for FuseError {
    fn from(error: Error) -> Self {
        let errno = match error.kind {
            ErrorKind::NotFound => return Self(Errno::ENOENT),
            ErrorKind::Exists => return Self(Errno::EEXIST),
            ErrorKind::NotADirectory => return Self(Errno::ENOTDIR),
            ErrorKind::IsADirectory => return Self(Errno::EISDIR),
            ErrorKind::NotEmpty => return Self(Errno::ENOTEMPTY),
            ErrorKind::Denied if error.is_void_handle() => Errno::ESTALE,
            ErrorKind::Denied => return Self(Errno::EACCES),
            ErrorKind::Invalid => Errno::EINVAL,
            ErrorKind::NoSpace if error.is_over_quota() => Errno::EDQUOT,
            ErrorKind::NoSpace => Errno::ENOSPC,
            ErrorKind::Corrupt
            | ErrorKind::Conflict
            | ErrorKind::Expired
            | ErrorKind::Unavailable
            | ErrorKind::Unknown => Errno::EIO,
        };
        tracing::warn!("{error}");
        _ = CAUSE.try_with(|cause| cause.set(Some(error)));
        Self(errno)
    }
}

impl From<FuseError> for Errno {
    fn from(fault: FuseError) -> Self {
        fault.0
    }
}
