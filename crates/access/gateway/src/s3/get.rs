//! GetObject and HeadObject: a [download](crate::download), with the headers that were stored with the object.

use http::{Extensions, HeaderMap, Method, StatusCode};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, dto};

use super::place::{find_bucket, path_of};
use crate::callers::Admitted;
use crate::download::{Download, PARTS_FIELD, Wanted, download, part_ranges};
use crate::headers::{parameter, set, text};
use crate::object::is_given_by_users;

pub async fn get(
    admitted: &Admitted,
    request: S3Request<dto::GetObjectInput>,
) -> S3Result<S3Response<dto::GetObjectOutput>> {
    let dto::GetObjectInput { bucket, key, part_number, .. } = &request.input;
    let Download { status, headers, body, .. } = read(admitted, &request, bucket, key, *part_number).await?;
    Ok(respond(dto::GetObjectOutput { body: Some(body.into()), ..Default::default() }, status, headers))
}

pub async fn head(
    admitted: &Admitted,
    request: S3Request<dto::HeadObjectInput>,
) -> S3Result<S3Response<dto::HeadObjectOutput>> {
    let dto::HeadObjectInput { bucket, key, part_number, .. } = &request.input;
    let Download { status, headers, .. } = read(admitted, &request, bucket, key, *part_number).await?;
    Ok(respond(dto::HeadObjectOutput::default(), status, headers))
}

/// No object has tags. Amazon's command asks for them before it copies.
pub async fn tagging(
    admitted: &Admitted,
    S3Request { input, .. }: S3Request<dto::GetObjectTaggingInput>,
) -> S3Result<S3Response<dto::GetObjectTaggingOutput>> {
    let path = path_of(&input.bucket, &input.key)?;
    download(admitted, Wanted { path: &path, headers: &HeaderMap::new(), is_head: true, part_number: None }).await?;
    Ok(S3Response::new(dto::GetObjectTaggingOutput::default()))
}

async fn read<T: Sync>(
    admitted: &Admitted,
    request: &S3Request<T>,
    bucket: &str,
    key: &str,
    part_number: Option<i32>,
) -> S3Result<Download> {
    let (path, is_head) = (path_of(bucket, key)?, request.method == Method::HEAD);
    let mut found =
        match download(admitted, Wanted { path: &path, headers: &request.headers, is_head, part_number }).await {
            Err(error) if *error.code() == S3ErrorCode::NoSuchKey => {
                return Err(find_bucket(&admitted.caller, bucket).await.err().unwrap_or(error));
            }
            found => found?,
        };
    let Download { object, status, headers, .. } = &mut found;
    let wants_checksum = *status == StatusCode::OK && text(&request.headers, "x-amz-checksum-mode") == Some("ENABLED");
    // `s3s` sets those that a parameter overrides.
    let is_overridden = |name| {
        !is_head && request.uri.query().and_then(|_| parameter(&request.uri, &format!("response-{name}"))).is_some()
    };
    for (name, value) in [("content-type", "binary/octet-stream")].into_iter().chain(object.fields()) {
        if (is_given_by_users(name) && !is_overridden(name)) || (wants_checksum && name.starts_with("x-amz-checksum-"))
        {
            set(headers, name, value);
        }
    }
    if part_number.and(object.field(PARTS_FIELD)).is_some() {
        set(headers, "x-amz-mp-parts-count", part_ranges(object).count().to_string());
    }
    Ok(found)
}

/// `s3s` chooses the status of these operations itself, so the [server](crate::server) sets ours afterwards.
fn respond<T>(output: T, status: StatusCode, headers: HeaderMap) -> S3Response<T> {
    let mut extensions = Extensions::new();
    extensions.insert(status);
    S3Response { extensions, ..S3Response::with_headers(output, headers) }
}
