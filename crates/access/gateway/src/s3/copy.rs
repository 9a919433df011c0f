//! CopyObject and UploadPartCopy. Each is one transaction, which shares the source's blocks and moves no bytes.

use std::ops::Range;

use http::HeaderMap;
use pactfs_client::Transaction;
use pactfs_types::FsPath;
use pactfs_types::op::{Detachment, Op, Removal, Step};
use s3s::{S3Request, S3Response, S3Result, dto, s3_error};

use super::place::{check_version, find_bucket, path_of};
use super::receive::{BODY_BYTES_MAX, given_fields};
use super::target::{NewPermissions, Target};
use super::uploads::{Upload, share_range};
use crate::callers::{Admitted, Caller};
use crate::conditions::Conditions;
use crate::errors::{OrS3, from_fs, is_absence, no_such_key};
use crate::headers::text;
use crate::object::{Description, Look, Object, is_given_by_users, now_ns, time_of};

pub async fn object(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, headers, .. }: S3Request<dto::CopyObjectInput>,
) -> S3Result<S3Response<dto::CopyObjectOutput>> {
    let (from, to) = (source_path(caller, &headers).await?, path_of(&input.bucket, &input.key)?);
    let given =
        (text(&headers, "x-amz-metadata-directive") == Some("REPLACE")).then(|| given_fields(&headers)).transpose()?;
    if from == to && given.is_none() {
        return Err(s3_error!(InvalidRequest, "an object can be copied onto itself only to replace its metadata"));
    } else if from.must_be_folder() != to.must_be_folder() {
        return Err(s3_error!(
            InvalidArgument,
            "a key that ends in a slash is a folder, and is copied only to another"
        ));
    }
    let copy = async |txn: Transaction| {
        let source = read_source(caller, &txn, &from, &headers).await?;
        let target = Target::look(caller, &txn, to.clone(), &Conditions::of(&headers, "")).await?;
        let kept = source.fields().filter(|(name, _)| given.is_none() || !is_given_by_users(name));
        let fields =
            kept.map(|(name, value)| (name.to_owned(), value.to_owned())).chain(given.iter().flatten().cloned());
        let description = Description { size: source.stat.size, etag: source.etag(), fields: fields.collect() };
        let (mut ops, written_by) = match &target.existing {
            None if !to.must_be_folder() => {
                let clone = Op::Imitate { from: from.clone(), to: to.clone(), with_bytes: true };
                ([target.make_way(Detachment::Empty), vec![clone]].concat(), txn.id())
            }
            // It has the bytes already.
            Some(existing) if existing.stat.inode == source.stat.inode && !to.must_be_folder() => {
                caller.run(&txn, target.make_way(Detachment::WithBytes)).await.or_s3()?;
                let own = caller.run(&txn, Object::ops(&to, Look::Stat)).await.and_then(Object::from_answers);
                (Step::new(), own.or_s3()?.stat.changed_by)
            }
            _ => (target.join(NewPermissions::Like(&from), vec![(from.clone(), source.stat.size)]), txn.id()),
        };
        // A clone has its source's headers. If it is write-protected too, they can only be kept, along with their time.
        let is_protected = target.existing.is_none() && given.is_none() && source.stat.mode & 0o200 == 0;
        let mtime_ns = if is_protected { source.stat.mtime_ns } else { now_ns() };
        let describe = description.ops(&to, written_by, mtime_ns).into_iter();
        ops.extend(describe.filter(|op| !(is_protected && matches!(op, Op::ChangeXattr { .. }))));
        Ok((ops, (description.etag, mtime_ns)))
    };
    let (etag, mtime_ns) = caller.transact(copy).await?;
    let (e_tag, last_modified) = (Some(dto::ETag::Strong(etag)), Some(time_of(mtime_ns).into()));
    let copy_object_result = Some(dto::CopyObjectResult { e_tag, last_modified, ..Default::default() });
    Ok(S3Response::new(dto::CopyObjectOutput { copy_object_result, ..Default::default() }))
}

pub async fn part(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, headers, .. }: S3Request<dto::UploadPartCopyInput>,
) -> S3Result<S3Response<dto::UploadPartCopyOutput>> {
    let upload = Upload::named(caller, &path_of(&input.bucket, &input.key)?, &input.upload_id)?;
    let (from, to) = (source_path(caller, &headers).await?, upload.part(input.part_number)?);
    let copy = async |txn: Transaction| {
        upload.describe(caller, &txn).await?;
        let source = read_source(caller, &txn, &from, &headers).await?;
        if from.must_be_folder() {
            return Err(s3_error!(InvalidArgument, "a key that ends in a slash is a folder, which holds no bytes"));
        }
        let range = range_to_copy(input.copy_source_range.as_deref(), source.stat.size)?;
        // The MD5 of a range is not known without reading it. This is as unique.
        let etag = match source.etag() {
            etag if range == (0..source.stat.size) && !etag.contains('-') => etag,
            etag => blake3::hash(format!("{etag} {range:?}").as_bytes()).to_hex()[..32].to_owned(),
        };
        let fields = vec![(super::multipart::SOURCE_MODE_FIELD.to_owned(), format!("{:o}", source.stat.mode))];
        let (description, mtime_ns) = (Description { size: range.end - range.start, etag, fields }, now_ns());
        // The part carries its source's permissions to the object, so an earlier one of that number must go.
        caller.run_each(&txn, vec![vec![Op::Remove { path: to.clone(), what: Removal::File }]]).await.or_s3()?;
        let mut ops = vec![Op::Imitate { from: from.clone(), to: to.clone(), with_bytes: false }];
        ops.extend(share_range(&from, range, &to, 0).chain(description.ops(&to, txn.id(), mtime_ns)));
        Ok((ops, (description.etag, mtime_ns)))
    };
    let (etag, mtime_ns) = caller.transact(copy).await?;
    let (e_tag, last_modified) = (Some(dto::ETag::Strong(etag)), Some(time_of(mtime_ns).into()));
    let copy_part_result = Some(dto::CopyPartResult { e_tag, last_modified, ..Default::default() });
    Ok(S3Response::new(dto::UploadPartCopyOutput { copy_part_result, ..Default::default() }))
}

/// Fails unless its bucket exists.
async fn source_path(caller: &Caller, headers: &HeaderMap) -> S3Result<FsPath> {
    // As in a form, and in Amazon's S3, a plus is a space. `s3s` does not read it so.
    let source = dto::CopySource::parse(&text(headers, "x-amz-copy-source").unwrap_or_default().replace('+', "%20"));
    let Ok(dto::CopySource::Bucket { bucket, key, version_id }) = &source else {
        return Err(s3_error!(NotImplemented, "name the source as BUCKET/KEY"));
    };
    let path = check_version(version_id.as_deref()).and(path_of(bucket, key))?;
    find_bucket(caller, bucket).await.map(|_| path)
}

async fn read_source(caller: &Caller, txn: &Transaction, path: &FsPath, headers: &HeaderMap) -> S3Result<Object> {
    let source = match caller.run(txn, Object::ops(path, Look::Headers)).await.and_then(Object::from_answers) {
        Ok(source) if source.suits(path) => source,
        Err(error) if !is_absence(&error) => return Err(from_fs(error)),
        _ => return Err(no_such_key()),
    };
    Conditions::of(headers, "x-amz-copy-source-").check(Some(&source)).map(|()| source)
}

fn range_to_copy(header: Option<&str>, size: u64) -> S3Result<Range<u64>> {
    let range = match header.map(dto::Range::parse) {
        None => 0..size,
        Some(Ok(dto::Range::Int { first, last: Some(last) })) if last < size => first..last + 1,
        Some(Ok(dto::Range::Int { last: Some(_), .. })) => {
            return Err(s3_error!(InvalidRange, "the source has only {size} bytes"));
        }
        Some(_) => return Err(s3_error!(InvalidArgument, "write the source's range as bytes=FIRST-LAST")),
    };
    if range.end - range.start > BODY_BYTES_MAX {
        Err(s3_error!(EntityTooLarge, "a part has at most 5 GiB"))
    } else {
        Ok(range)
    }
}
