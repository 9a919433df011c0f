//! The operations on buckets.

use pactfs_types::op::{Answer, Detail, Kind, Op, PAGE_MAX, Removal, Rights};
use pactfs_types::{ErrorKind, FsPath};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, dto, s3_error};

use super::place::{find_bucket, path_of};
use crate::callers::Admitted;
use crate::errors::{OrS3, from_fs, unexpected};
use crate::object::time_of;

/// As in S3, a new bucket is private.
const BUCKET_MODE: u16 = 0o700;
const READ_AND_SEARCH: u16 = 0o5;
const BUCKETS_MAX: usize = 10_000;

pub fn owner(name: &str) -> dto::Owner {
    dto::Owner { display_name: Some(name.to_owned()), id: Some(name.to_owned()) }
}

/// Those that the user may list.
pub async fn list(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::ListBucketsInput>,
) -> S3Result<S3Response<dto::ListBucketsOutput>> {
    let user = caller.client.whoami().await.or_s3()?;
    let most = input.max_buckets.map_or(BUCKETS_MAX, |most| (most.max(1) as usize).min(BUCKETS_MAX));
    let (mut buckets, mut after, mut more) = (Vec::new(), input.continuation_token.filter(|it| !it.is_empty()), true);
    while more && buckets.len() <= most {
        let list = Op::List { path: FsPath::root(), after: after.take(), limit: PAGE_MAX, detail: Detail::Stats };
        let Some(Answer::Listing(page)) = caller.run(&caller.files, vec![list]).await.or_s3()?.pop() else {
            return Err(from_fs(unexpected()));
        };
        (more, after) = (page.more, page.entries.last().map(|last| last.name.clone()));
        for (name, stat) in page.entries.into_iter().filter_map(|entry| Some((entry.name, entry.stat?))) {
            let is_open = stat.kind == Kind::Dir && stat.permissions().allow_in_folder(&user, READ_AND_SEARCH);
            if is_open && name.starts_with(input.prefix.as_deref().unwrap_or_default()) {
                let creation_date = Some(time_of(stat.atime_ns).into());
                buckets.push(dto::Bucket { name: Some(name), creation_date, bucket_region: None });
            }
        }
    }
    let continuation_token = buckets.get(most).and_then(|_| buckets[most - 1].name.clone());
    buckets.truncate(most);
    let (buckets, owner) = (Some(buckets), Some(owner(&user.name)));
    Ok(S3Response::new(dto::ListBucketsOutput { buckets, continuation_token, owner, prefix: input.prefix }))
}

/// As in S3's first region, it succeeds if the bucket is the user's already.
pub async fn create(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::CreateBucketInput>,
) -> S3Result<S3Response<dto::CreateBucketOutput>> {
    let path = path_of(&input.bucket, "")?;
    let taken = || s3_error!(BucketAlreadyExists, "the top folder has that name already");
    match find_bucket(caller, &input.bucket).await {
        Ok(stat) if stat.owner == caller.info.user => {}
        Ok(_) => return Err(taken()),
        Err(error) if *error.code() != S3ErrorCode::NoSuchBucket => return Err(error),
        Err(_)
            if !s3s::path::check_bucket_name(&input.bucket)
                || [".-", "-."].iter().any(|it| input.bucket.contains(it)) =>
        {
            return Err(s3_error!(
                InvalidBucketName,
                "a new bucket's name has 3 to 63 small letters, digits, dots and dashes"
            ));
        }
        Err(_) => {
            let making = caller.confined([Op::Mkdir { path: path.clone(), parents: false, mode: Some(BUCKET_MODE) }]);
            match caller.files.run_at_once(making).await {
                Err(error) if error.kind != ErrorKind::Exists => return Err(from_fs(error)),
                Err(_) if !find_bucket(caller, &input.bucket).await.is_ok_and(|it| it.owner == caller.info.user) => {
                    return Err(taken());
                }
                _ => {}
            }
        }
    }
    Ok(S3Response::new(dto::CreateBucketOutput {
        location: Some(crate::headers::percent_encode(path.as_str()).into_owned()),
    }))
}

pub async fn delete(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::DeleteBucketInput>,
) -> S3Result<S3Response<dto::DeleteBucketOutput>> {
    find_bucket(caller, &input.bucket).await?;
    let removal = Op::Remove { path: path_of(&input.bucket, "")?, what: Removal::EmptyFolder };
    match caller.files.run_at_once(caller.confined([removal])).await {
        Ok(_) => Ok(S3Response::new(dto::DeleteBucketOutput::default())),
        Err(error) if error.kind == ErrorKind::NotEmpty => Err(s3_error!(BucketNotEmpty, "{error}")),
        Err(error) if error.kind == ErrorKind::NotFound => Err(s3_error!(NoSuchBucket, "{error}")),
        Err(error) => Err(from_fs(error)),
    }
}

pub async fn head(
    admitted: &Admitted,
    request: S3Request<dto::HeadBucketInput>,
) -> S3Result<S3Response<dto::HeadBucketOutput>> {
    check_open(admitted, &request.input.bucket).await
}

pub async fn location(
    admitted: &Admitted,
    request: S3Request<dto::GetBucketLocationInput>,
) -> S3Result<S3Response<dto::GetBucketLocationOutput>> {
    check_open(admitted, &request.input.bucket).await
}

/// It is off. Some clients ask before they delete.
pub async fn versioning(
    admitted: &Admitted,
    request: S3Request<dto::GetBucketVersioningInput>,
) -> S3Result<S3Response<dto::GetBucketVersioningOutput>> {
    check_open(admitted, &request.input.bucket).await
}

async fn check_open<T: Default>(Admitted { caller, .. }: &Admitted, bucket: &str) -> S3Result<S3Response<T>> {
    let check = Op::CheckRights { path: path_of(bucket, "")?, rights: Rights { execute: true, ..Rights::default() } };
    if let Err(refusal) = caller.run(&caller.files, vec![check]).await {
        return find_bucket(caller, bucket).await.and(Err(from_fs(refusal)));
    }
    Ok(S3Response::new(T::default()))
}
