//! Error classification for attempts: why one did not commit, and whose fault that is. Only a task's own failures count
//! towards its `max_attempts`.

use std::io;

use pactfs_job_api::protocol::AttemptVerdict;
use pactfs_job_api::runs::Starved;
use pactfs_types::{Error, ErrorKind, Writer};

pub(crate) type AttemptResult<T> = Result<T, AttemptError>;

/// Why an attempt did not commit. Each reason continues a sentence that begins "the attempt".
#[derive(Clone, Debug)]
pub(crate) enum AttemptError {
    /// The task itself failed.
    Failed(String),
    OutOfMemory(String),
    /// Another attempt would fail in the same way, as when it left a file in the output under a name that another task has used.
    Hopeless(String),
    /// Its transaction lost a conflict, to this writer if that is known.
    Conflicted(String, Option<Writer>),
    /// Its transaction expired, or the filesystem was out of reach for too long.
    CutShort(String),
    /// On the datanodes.
    NoRoom(String),
    /// It met trouble on this worker.
    Interrupted(String),
    /// The same, where that was a full disk.
    FullDisk(String),
    /// It is a reduce, and some of its input is lost.
    Starved(Starved),
    /// It waited too long for a slot.
    NoSlot,
}

impl From<Error> for AttemptError {
    fn from(error: Error) -> Self {
        match error.kind {
            ErrorKind::Conflict => {
                Self::Conflicted(format!("lost a conflict: {error}"), error.conflict.and_then(|it| it.by))
            }
            ErrorKind::Unknown => Self::CutShort(format!("{} was cut short: {error}", AttemptVerdict::IN_DOUBT)),
            ErrorKind::Expired | ErrorKind::Unavailable => Self::CutShort(format!("was cut short: {error}")),
            _ if error.is_namenodes_full() => Self::CutShort(format!("was cut short: {error}")),
            _ if error.is_datanodes_full() => Self::NoRoom(format!("was cut short: {error}")),
            _ if error.is_too_large() => Self::Hopeless(String::from(
                "changed more than the 24 MiB of metadata that one transaction may, as about 60,000 small files do, so it is not tried again; \
                 have it leave fewer files, as with `tar`, or divide its work among more tasks",
            )),
            _ => Self::Failed(format!("met an error: {error}")),
        }
    }
}

/// Trouble on the worker, unless it is the filesystem's or a holder's error passed through `Read` or `Write`.
impl From<io::Error> for AttemptError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<Error>().map_err(io::Error::downcast::<Starved>) {
            Ok(error) => error.into(),
            Err(Ok(starved)) => Self::Starved(starved),
            Err(Err(error)) => {
                tracing::warn!(%error, "an attempt met trouble on this worker");
                let why = format!("met trouble on its worker: {error}");
                if error.kind() == io::ErrorKind::StorageFull { Self::FullDisk(why) } else { Self::Interrupted(why) }
            }
        }
    }
}

impl From<pactfs_records::Error> for AttemptError {
    fn from(error: pactfs_records::Error) -> Self {
        use pactfs_records::Error::{Malformed, Read, Scratch, Write};
        match error {
            Malformed(why) => Self::Failed(format!("met bad data: {why}")),
            Read(error) | Write(error) | Scratch(error) => error.into(),
        }
    }
}
