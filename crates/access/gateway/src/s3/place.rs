//! From buckets and keys to paths.

use pactfs_types::op::{Answer, Fields, Op, SYSTEM_FOLDER, Stat, StepResult};
use pactfs_types::{Error, FsPath, NAME_BYTES_MAX, Result, check_name};
use s3s::{S3Result, s3_error};

use crate::callers::Caller;
use crate::errors::{OrS3, from_fs, is_absence, unexpected};

const KEY_BYTES_MAX: usize = 1024;

/// Any folder in the top folder is a bucket, though S3 could not have made it with that name.
pub fn is_bucket_name(name: &str) -> bool {
    check_name(name).is_ok() && name != SYSTEM_FOLDER
}

/// With the empty key this is the bucket. Two keys never give one path, so one that a path cannot spell is refused.
pub fn path_of(bucket: &str, key: &str) -> S3Result<FsPath> {
    if !is_bucket_name(bucket) {
        Err(s3_error!(InvalidBucketName, "that can be no folder's name"))
    } else if key.len() > KEY_BYTES_MAX || key.split('/').any(|name| name.len() > NAME_BYTES_MAX) {
        Err(s3_error!(
            KeyTooLongError,
            "a key has at most {KEY_BYTES_MAX} bytes, and {NAME_BYTES_MAX} between two slashes"
        ))
    } else {
        path_of_any_length(bucket, key).or_s3()
    }
}

/// For listings, which show even the files whose keys are too long to be asked for.
pub fn path_of_any_length(bucket: &str, key: &str) -> Result<FsPath> {
    if key.split_terminator('/').any(|name| check_name(name).is_err()) {
        return Err(Error::invalid("a key is a path, so no part of it may be empty, `.` or `..`, or hold a zero byte"));
    }
    format!("/{bucket}/{key}").parse()
}

/// Has the rest of a step follow no symbolic link on the way to `path`, since a write by one would change another key.
pub fn by_no_link(path: &FsPath) -> Op {
    Op::Confine { depth: path.names().count() as u16 - u16::from(!path.must_be_folder()) }
}

/// An object has one version, which S3 calls `null`.
pub fn check_version(id: Option<&str>) -> S3Result<()> {
    if id.is_none_or(|id| id == "null") { Ok(()) } else { Err(s3_error!(NotImplemented, "objects have no versions")) }
}

/// It reads nothing that a change among the folder's names would alter.
pub fn stat_folder(path: &FsPath) -> Op {
    Op::StatFields {
        path: format!("{}/", path.as_str()).parse().expect("it was a path"),
        follow: true,
        fields: Fields::Basic,
    }
}

/// Judges the result of [`stat_folder`] for a bucket.
pub fn found_bucket(result: Option<StepResult>) -> S3Result<Stat> {
    match result.map(|result| result.map(|mut answers| answers.pop())) {
        Some(Ok(Some(Answer::Stat(stat)))) => Ok(stat),
        Some(Err(error)) if is_absence(&error) => {
            Err(s3_error!(NoSuchBucket, "the top folder has no folder of that name"))
        }
        Some(Err(error)) => Err(from_fs(error)),
        _ => Err(from_fs(unexpected())),
    }
}

pub async fn find_bucket(caller: &Caller, bucket: &str) -> S3Result<Stat> {
    found_bucket(caller.run_each(&caller.files, vec![vec![stat_folder(&path_of(bucket, "")?)]]).await.or_s3()?.pop())
}
