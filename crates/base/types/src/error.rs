//! The error that users see. Its kind says what the caller can do next; its message says it to a person.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::Conflict;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    /// What the message says of a conflict, for programs. It is missing if the first answer was lost in a failover.
    pub conflict: Option<Box<Conflict>>,
}

const NAMENODES_FULL: &str = "the namenodes' disks are too full for this change, and nothing was changed; removing files \
                              and snapshots still works, so do that or give the namenodes more space";

const NAMENODES_FULL_FOR_REMOVAL: &str = "the namenodes' disks are too full for this removal, and nothing was changed; a \
                                          snapshot, job or open transaction still sees these files, so removing them \
                                          would take room: delete or end that first";
const DATANODES_FULL: &str = "fewer than 2 datanodes have room; remove files or add datanodes (see `pactfs df`)";
const VOID_HANDLE: &str = "or the cluster has had new secrets since; open the file again";
const REVOKED: &str = "has been revoked; an administrator must issue a new one";
const UNCOUNTED: &str = "a folder's quota cannot be checked until a large tree has been counted; try again shortly";
const TOO_LARGE: &str = "MiB of metadata, as about 60,000 small files do";
const OVER_QUOTA: &str = "quota exceeded: ";

impl Error {
    pub fn revoked(holder: &str) -> Self {
        Self::denied(format!("the key of {holder} {REVOKED}"))
    }

    pub fn is_revocation(&self) -> bool {
        self.kind == ErrorKind::Denied && self.message.ends_with(REVOKED)
    }

    /// For a handle or a pin whose signature does not hold.
    pub fn void_handle(what: impl std::fmt::Display) -> Self {
        Self::denied(format!("that is no {what}, {VOID_HANDLE}"))
    }

    pub fn is_void_handle(&self) -> bool {
        self.kind == ErrorKind::Denied && self.message.ends_with(VOID_HANDLE)
    }

    /// For `what` the older program could not read, if it took over again.
    pub fn before_finalize(what: &str) -> Self {
        Self::invalid(format!(
            "{what} cannot be used until the cluster's upgrade is finalized; an administrator does that with \
             `pactfs admin upgrade finalize`"
        ))
    }

    pub fn namenodes_full() -> Self {
        Self::no_space(NAMENODES_FULL)
    }

    pub fn namenodes_full_for_removal() -> Self {
        Self::no_space(NAMENODES_FULL_FOR_REMOVAL)
    }

    /// Unlike the limits that are also `NoSpace`, this says nothing against the request, and may pass.
    pub fn is_namenodes_full(&self) -> bool {
        self.kind == ErrorKind::NoSpace
            && [NAMENODES_FULL, NAMENODES_FULL_FOR_REMOVAL].iter().any(|words| self.message.contains(words))
    }

    /// Whether a transaction was refused for changing too much. It would be again.
    pub fn is_too_large(&self) -> bool {
        matches!(self.kind, ErrorKind::NoSpace | ErrorKind::Invalid) && self.message.contains(TOO_LARGE)
    }

    pub fn datanodes_full() -> Self {
        Self::no_space(DATANODES_FULL)
    }

    /// This too may pass, but the request may also be what has filled them.
    pub fn is_datanodes_full(&self) -> bool {
        self.kind == ErrorKind::NoSpace && self.message.contains(DATANODES_FULL)
    }

    /// Whether the cluster's disks are full. Unlike the limits that are also `NoSpace`, that may pass.
    pub fn is_shortage(&self) -> bool {
        self.is_namenodes_full() || self.is_datanodes_full()
    }

    /// `why` names the quota, in whole sentences.
    pub fn over_quota(why: String) -> Self {
        Self::no_space(format!("{OVER_QUOTA}{why} Remove files, or ask an administrator; see `pactfs quota list`"))
    }

    pub fn is_over_quota(&self) -> bool {
        self.kind == ErrorKind::NoSpace && self.message.contains(OVER_QUOTA)
    }

    pub fn uncounted() -> Self {
        Self::unavailable(UNCOUNTED)
    }

    pub fn is_uncounted(&self) -> bool {
        self.kind == ErrorKind::Unavailable && self.message == UNCOUNTED
    }

    pub fn lost(txn: impl Display, conflict: Conflict) -> Self {
        let message = format!("transaction {txn} lost a conflict on {conflict}. It changed nothing; run it again");
        Self { kind: ErrorKind::Conflict, message, conflict: Some(Box::new(conflict)) }
    }
}

macro_rules! error_kinds {
    ($($(#[$doc:meta])* $kind:ident = $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum ErrorKind {
            $($(#[$doc])* $kind,)*
        }

        impl ErrorKind {
            /// The name that `pactfs batch` reports.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$kind => stringify!($name),)*
                }
            }
        }

        impl Error {
            $(pub fn $name(message: impl Into<String>) -> Self {
                Self { kind: ErrorKind::$kind, message: message.into(), conflict: None }
            })*
        }
    };
}

error_kinds! {
    NotFound = not_found,
    Exists = exists,
    NotADirectory = not_a_directory,
    IsADirectory = is_a_directory,
    NotEmpty = not_empty,
    Invalid = invalid,
    Denied = denied,
    /// No copy of some block could be read intact.
    Corrupt = corrupt,
    /// Something that the transaction read has changed. Run it again.
    Conflict = conflict,
    /// The transaction was aborted, or its client was silent for too long.
    Expired = expired,
    NoSpace = no_space,
    /// Too few nodes answered in time.
    Unavailable = unavailable,
    /// The transaction may have committed. Look up its outcome before running it again.
    Unknown = unknown,
}

impl ErrorKind {
    /// Whether the transaction that met this error is over. After any other it can go on.
    pub fn ends_transaction(self) -> bool {
        matches!(self, Self::Conflict | Self::Expired | Self::NoSpace | Self::Unavailable | Self::Unknown)
    }
}
