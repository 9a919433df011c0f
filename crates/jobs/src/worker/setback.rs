//! Why an attempt did not commit, sorted by whose fault that is. Only a task's own failures count against it.

use std::io;

use pactfs_types::{Error, ErrorKind, Writer};

use crate::shuffle::Starved;

pub(super) type Fallible<T> = Result<T, Setback>;

/// Each reason reads on from "the attempt".
#[derive(Clone, Debug)]
pub(super) enum Setback {
    Failed(String),
    OutOfMemory(String),
    /// With another task's outputs.
    Clashed(String),
    /// With who won, if that is known.
    Conflicted(String, Option<Writer>),
    CutShort(String),
    /// On the datanodes.
    NoRoom(String),
    Interrupted(String),
    Starved(Starved),
    /// It waited too long for a slot.
    NoSlot,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        match error.kind {
            ErrorKind::Conflict => {
                Self::Conflicted(format!("lost a conflict: {error}"), error.conflict.and_then(|it| it.by))
            }
            ErrorKind::Expired | ErrorKind::Unavailable | ErrorKind::Unknown => {
                Self::CutShort(format!("was cut short: {error}"))
            }
            _ if error.is_namenodes_full() => Self::CutShort(format!("was cut short: {error}")),
            _ if error.is_datanodes_full() => Self::NoRoom(format!("was cut short: {error}")),
            _ => Self::Failed(format!("met an error: {error}")),
        }
    }
}

/// Trouble on the worker, unless it is the filesystem's or a holder's error passed through `Read` or `Write`.
impl From<io::Error> for Setback {
    fn from(error: io::Error) -> Self {
        match error.downcast::<Error>().map_err(io::Error::downcast::<Starved>) {
            Ok(error) => error.into(),
            Err(Ok(starved)) => Self::Starved(starved),
            Err(Err(error)) => {
                tracing::warn!(%error, "an attempt met trouble on this worker");
                Self::Interrupted(format!("met trouble on its worker: {error}"))
            }
        }
    }
}

impl From<pactfs_records::Error> for Setback {
    fn from(error: pactfs_records::Error) -> Self {
        use pactfs_records::Error::{Malformed, Read, Scratch, Write};
        match error {
            Malformed(why) => Self::Failed(format!("met bad data: {why}")),
            Read(error) | Write(error) | Scratch(error) => error.into(),
        }
    }
}
