//! Telling damage to the disk from other failures of I/O.

use std::io;

/// What the store panics with when its disk fails in a call that cannot return an error. It is no bug, so the program
/// says why and exits, as for any other failure of a disk.
pub struct DiskFailure(pub String);

impl DiskFailure {
    pub(crate) fn raise(why: String) -> ! {
        std::panic::panic_any(Self(why))
    }
}

/// An error that says the disk no longer holds what was written to it.
pub(crate) fn damage(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

/// A failed read, or running out of space, memory or descriptors, is not damage, and must not cost a replica its data.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}
