//! The unit of group commit, which two-phase commit carries: the row changes of many transactions. Replicas apply them
//! without understanding them.

use serde::{Deserialize, Serialize};

use crate::{Position, SmallBytes};

/// These hold nearly all keys and values inline, in 32 and 64 bytes.
pub type RowKey = SmallBytes<30>;
pub type RowValue = SmallBytes<62>;

/// Changes that take effect together, in order, at one position. If a batch writes a key twice, the last write counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub mutations: Vec<Mutation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    /// Adds a version of a row, or removes the row with `None`. Older snapshots still see the version before.
    Put { key: RowKey, value: Option<RowValue> },
    /// Overwrites or removes a row that keeps no history. Every snapshot sees its newest value.
    Set { key: RowKey, value: Option<RowValue> },
    /// Drops the superseded version of `key` that was written at `from`, because no pin can see it.
    Forget { key: RowKey, from: Position },
}
