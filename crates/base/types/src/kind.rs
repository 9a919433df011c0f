//! The kinds of thing that can have a name.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    File,
    Dir,
    Symlink,
    /// Since format 2.
    Fifo,
    /// Since format 2.
    Socket,
}

impl Kind {
    /// Whether it is a place where processes meet, and holds nothing.
    pub fn is_special(self) -> bool {
        matches!(self, Self::Fifo | Self::Socket)
    }
}
