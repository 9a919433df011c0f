//! A transaction's signed word of its snapshot.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ticket::Claim;
use crate::{Position, TxnId, User};

/// The snapshot that a coordinator gave a transaction. It is signed so that a client cannot resume on another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub txn: TxnId,
    pub snapshot: Position,
    /// A transaction on a named snapshot cannot write.
    pub read_only: bool,
    /// Whether it is also held to the newest permissions, as an ordinary user's on a named snapshot is.
    pub rechecks_rights: bool,
    /// Whether it began as a [reader](crate::coordinator::Start::Reader). With `read_only` it means [`is_narrow`](Self::is_narrow) instead.
    pub never_commits: bool,
    /// Whose rights it has, if its session is shared. A replay must run with the same groups as the first time.
    pub user: Option<Arc<User>>,
}

impl Grant {
    /// Whether its snapshot keeps only some files' bytes. That has no field of its own, which older clients would drop.
    pub fn is_narrow(&self) -> bool {
        self.read_only && self.never_commits
    }

    pub fn may_commit_changes(&self) -> bool {
        !self.read_only && !self.never_commits
    }
}

impl Claim for Grant {
    const KIND: &'static str = "grant";
}
