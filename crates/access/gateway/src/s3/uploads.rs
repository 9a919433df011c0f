//! Where a multipart upload is kept: in the filesystem, so that any gateway can go on with it.
//!
//! It is a private folder, `/.pactfs/uploads/USER/ID`, with a file for each part. Those count against the user's quota.
//! The folder is described with the object's path and headers. The coordinator removes an upload that is abandoned.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use pactfs_client::Files;
use pactfs_types::config::BLOCK_BYTES_MIN;
use pactfs_types::op::{Answer, Detail, Op, PAGE_MAX};
use pactfs_types::tokens::uploads_folder;
use pactfs_types::{Error, FsPath};
use s3s::{S3Error, S3Result, s3_error};

use crate::callers::Caller;
use crate::errors::{OrS3, from_fs, is_absence, unexpected};
use crate::object::{Look, Object, now_ns};

pub const PARTS_MAX: i32 = 10_000;
/// The field of an upload's note that has its object's path, in base 64 since a name may hold a line break.
const PATH_FIELD: &str = "path";
/// An id has the time, so that ids sort as S3 lists them, and then so many random digits and a hash of the object's path.
const ID_START_DIGITS: usize = 12 + 16;
/// One operation shares at most a page of extents.
const SHARED_BYTES_MAX: u64 = BLOCK_BYTES_MIN as u64 * (PAGE_MAX as u64 / 2);

pub struct Upload {
    pub id: String,
    pub folder: FsPath,
}

pub fn folder_of(caller: &Caller) -> S3Result<FsPath> {
    uploads_folder().join(&caller.info.user).or_s3()
}

fn hash_of(object: &FsPath) -> String {
    blake3::hash(object.as_str().as_bytes()).to_hex()[..16].to_owned()
}

pub fn path_field(object: &FsPath) -> (String, String) {
    (PATH_FIELD.to_owned(), BASE64.encode(object.as_str()))
}

/// The path of the object that an upload's folder is for.
pub fn object_of(upload: &Object) -> Option<String> {
    String::from_utf8(BASE64.decode(upload.field(PATH_FIELD)?).ok()?).ok()
}

pub fn of_upload(error: Error) -> S3Error {
    if is_absence(&error) { no_such_upload() } else { from_fs(error) }
}

fn no_such_upload() -> S3Error {
    s3_error!(NoSuchUpload, "there is no such upload; it may have been completed, aborted or abandoned")
}

impl Upload {
    pub fn new(caller: &Caller, object: &FsPath) -> S3Result<Self> {
        let id = format!("{:012x}{:016x}{}", now_ns() / 1_000_000, rand::random::<u64>(), hash_of(object));
        Self::named(caller, object, &id)
    }

    /// This only checks that the id could be one of an upload of `object`.
    pub fn named(caller: &Caller, object: &FsPath, id: &str) -> S3Result<Self> {
        if !id.bytes().all(|it| it.is_ascii_hexdigit())
            || id.get(ID_START_DIGITS..) != Some(&hash_of(object))
            || object.must_be_folder()
        {
            return Err(no_such_upload());
        }
        Ok(Self { id: id.to_owned(), folder: folder_of(caller)?.join(id).or_s3()? })
    }

    pub async fn describe(&self, caller: &Caller, files: &Files) -> S3Result<Object> {
        caller
            .run(files, Object::ops(&self.folder, Look::Headers))
            .await
            .and_then(Object::from_answers)
            .map_err(of_upload)
    }

    pub fn part(&self, number: i32) -> S3Result<FsPath> {
        match number {
            1..=PARTS_MAX => self.folder.join(&part_name(number)).or_s3(),
            _ => Err(s3_error!(InvalidArgument, "parts are numbered from 1 to {PARTS_MAX}")),
        }
    }

    /// Those with a higher number than `after`, in order.
    pub async fn parts(&self, caller: &Caller, files: &Files, after: i32, most: usize) -> S3Result<Vec<(i32, Object)>> {
        let mut parts = Vec::new();
        let keep = |name: String, part| {
            parts.extend(name.parse().ok().map(|number| (number, part)));
            parts.len() < most
        };
        scan(caller, files, &self.folder, Some(part_name(after.clamp(0, PARTS_MAX))), most, keep).await?;
        Ok(parts)
    }
}

fn part_name(number: i32) -> String {
    format!("{number:05}")
}

/// Gives each entry of a folder to `keep`, until that returns false.
pub async fn scan(
    caller: &Caller,
    files: &Files,
    folder: &FsPath,
    mut after: Option<String>,
    page_entries: usize,
    mut keep: impl FnMut(String, Object) -> bool,
) -> S3Result<()> {
    loop {
        let limit = page_entries.min(PAGE_MAX as usize) as u32;
        let list = Op::List { path: folder.clone(), after, limit, detail: Detail::StatsAndNotes };
        let Some(Answer::Listing(page)) = caller.run(files, vec![list]).await.map_err(of_upload)?.pop() else {
            return Err(from_fs(unexpected()));
        };
        after = page.entries.last().map(|last| last.name.clone());
        let mut objects = page.entries.into_iter().filter_map(|it| Some((it.name, Object::listed(it.stat?, it.note))));
        if !objects.all(|(name, object)| keep(name, object)) || !page.more {
            return Ok(());
        }
    }
}

/// The operations that give the file `to` a range of `from`, at `offset`. They share its blocks, and move no bytes.
pub fn share_range(from: &FsPath, range: Range<u64>, to: &FsPath, offset: u64) -> impl Iterator<Item = Op> {
    range.clone().step_by(SHARED_BYTES_MAX as usize).map(move |start| Op::CloneRange {
        from: from.clone(),
        version: None,
        range: start..range.end.min(start + SHARED_BYTES_MAX),
        to: to.clone(),
        offset: offset + (start - range.start),
    })
}
