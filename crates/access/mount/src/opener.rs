//! Who has a file open, and for what.

use fuser::FileHandle;
use pactfs_types::open_files::{Guard, OpenAccess};

use crate::tenants::Grip;

#[derive(Clone, Copy)]
pub struct Opening {
    pub access: OpenAccess,
    pub appends: bool,
}

impl Opening {
    /// How a transaction must guard a file that is opened so.
    pub fn guard(self) -> Option<Guard> {
        self.access.write.then_some(if self.appends && !self.access.read { Guard::Appending } else { Guard::InPlace })
    }
}

/// What a node knows of each of its open files.
#[derive(Clone)]
pub struct Opener {
    pub handle: FileHandle,
    pub grip: Grip,
    pub access: OpenAccess,
    pub appends: bool,
    /// Whether this call made the file, whose owner its user therefore is.
    pub is_maker: bool,
}

impl Opener {
    pub fn writes_in_place(&self) -> bool {
        self.access.write && !self.appends
    }

    pub fn guard(&self) -> Option<Guard> {
        Opening { access: self.access, appends: self.appends }.guard()
    }
}
