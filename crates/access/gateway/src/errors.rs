//! The S3 error for each of the filesystem's.

use http::StatusCode;
use pactfs_types::{Error, ErrorKind};
use s3s::{S3Error, S3ErrorCode, s3_error};

pub fn from_fs(error: Error) -> S3Error {
    let message = error.message.clone();
    let code = match error.kind {
        _ if error.is_unknown_token() => S3ErrorCode::InvalidAccessKeyId,
        _ if error.is_expired_token() => return custom("ExpiredToken", StatusCode::FORBIDDEN, message),
        _ if error.is_over_quota() => return custom("QuotaExceeded", StatusCode::FORBIDDEN, message),
        _ if error.is_too_large() => S3ErrorCode::EntityTooLarge,
        ErrorKind::NotFound => S3ErrorCode::NoSuchKey,
        ErrorKind::Exists | ErrorKind::NotADirectory | ErrorKind::IsADirectory | ErrorKind::NotEmpty => {
            return custom("PathConflict", StatusCode::CONFLICT, message);
        }
        ErrorKind::Invalid => S3ErrorCode::InvalidArgument,
        ErrorKind::Denied => S3ErrorCode::AccessDenied,
        ErrorKind::NoSpace => return custom("InsufficientStorage", StatusCode::INSUFFICIENT_STORAGE, message),
        // Nothing has changed, and clients try these again.
        ErrorKind::Conflict | ErrorKind::Expired | ErrorKind::Unavailable => S3ErrorCode::ServiceUnavailable,
        ErrorKind::Corrupt | ErrorKind::Unknown => S3ErrorCode::InternalError,
    };
    S3Error::with_message(code, message)
}

/// For a code that `s3s` does not know, or knows with another status.
pub fn custom(code: &'static str, status: StatusCode, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

pub fn wrong_hash() -> S3Error {
    let message = "the body does not have the hash that x-amz-content-sha256 states".to_owned();
    custom("XAmzContentSHA256Mismatch", StatusCode::BAD_REQUEST, message)
}

pub fn unexpected() -> Error {
    Error::unavailable("the coordinator gave an answer of the wrong kind")
}

pub fn no_such_key() -> S3Error {
    s3_error!(NoSuchKey, "there is no such object")
}

/// Whether nothing is at the path that was asked about.
pub fn is_absence(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Whether permissions refuse a path, and not a symbolic link that leads out of its bucket or shared folder.
pub fn is_closed(error: &Error) -> bool {
    error.kind == ErrorKind::Denied && !error.message.contains(" leads out of ")
}

pub trait OrS3<T> {
    fn or_s3(self) -> Result<T, S3Error>;
}

impl<T> OrS3<T> for Result<T, Error> {
    fn or_s3(self) -> Result<T, S3Error> {
        self.map_err(from_fs)
    }
}
