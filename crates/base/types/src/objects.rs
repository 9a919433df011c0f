//! What the S3 gateway keeps with files and folders, as far as the namespace must know it.

/// The note of a folder that was made only to hold a key. It is removed with the last key below it.
pub const IMPLIED_FOLDER: &[u8] = b"s3 implied";

/// The extended attribute that has an object's headers, after [their stamp](headers_stamp).
pub const HEADERS_XATTR: &str = "user.s3";

/// The line by which headers name the bytes that they describe. Copies and backups keep the size and the time.
///
/// A writer can keep both too. So a commit that changes the bytes which a stamp names removes those headers.
pub fn headers_stamp(size: u64, mtime_ns: i64) -> String {
    format!("{size} {mtime_ns}\n")
}
