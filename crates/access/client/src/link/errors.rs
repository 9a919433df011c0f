//! The errors of a call to the cluster, as the library reports them.

use pactfs_net::LinkError;
use pactfs_types::Error;

pub fn link_error(error: LinkError) -> Error {
    match error {
        LinkError::Failed(error) => error,
        gave_up => Error::unavailable(gave_up.to_string()),
    }
}

/// For an answer that does not fit its request.
pub fn unexpected() -> Error {
    Error::unavailable("the cluster gave an answer that makes no sense; check that it runs this version of pactfs")
}
