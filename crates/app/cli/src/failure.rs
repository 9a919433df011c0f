//! The exit code and the message with which a command fails.

use pactfs_types::{Error, ErrorKind};

const FAILED: u8 = 1;
const OUTCOME_UNKNOWN: u8 = 3;

pub fn describe(error: &anyhow::Error) -> (u8, String) {
    let is_unknown = matches!(error.downcast_ref(), Some(Error { kind: ErrorKind::Unknown, .. }));
    (if is_unknown { OUTCOME_UNKNOWN } else { FAILED }, format!("pactfs: {error:#}"))
}
