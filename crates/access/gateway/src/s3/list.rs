//! The operations that list: keys in S3's three forms, which all [walk](super::walk) the same way, and uploads and their parts.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use pactfs_types::op::PAGE_MAX;
use s3s::{S3Request, S3Response, S3Result, dto, s3_error};

use super::buckets::owner;
use super::place::{find_bucket, path_of};
use super::uploads::{Upload, folder_of, object_of, scan};
use super::walk::{Page, Query, walk};
use crate::callers::Admitted;
use crate::checksums::{Algorithm, checksum_field};
use crate::headers::percent_encode;
use crate::object::{Object, time_of};

/// As in S3, for keys, uploads and parts alike.
const PAGE_MAX_ENTRIES: i32 = 1000;
const STANDARD: &str = "STANDARD";

fn page_size(asked: Option<i32>) -> S3Result<usize> {
    let most = asked.unwrap_or(PAGE_MAX_ENTRIES).min(PAGE_MAX_ENTRIES);
    usize::try_from(most).map_err(|_| s3_error!(InvalidArgument, "a page cannot have fewer than no entries"))
}

fn query<'a>(
    bucket: &'a str,
    prefix: &'a Option<String>,
    delimiter: &'a Option<String>,
    after: Option<&'a str>,
    most: Option<i32>,
) -> S3Result<Query<'a>> {
    let (prefix, delimiter) = (prefix.as_deref().unwrap_or_default(), delimiter.as_deref().unwrap_or_default());
    Ok(Query { bucket, prefix, delimiter, after: after.unwrap_or_default(), most: page_size(most)? })
}

/// XML cannot hold every character, so a client may ask for keys to be percent-encoded.
#[derive(Clone, Copy)]
struct Encoding(bool);

impl Encoding {
    fn of(asked: &Option<dto::EncodingType>) -> Self {
        Self(asked.is_some())
    }

    fn key(self, key: String) -> Option<String> {
        Some(if self.0 { percent_encode(&key).into_owned() } else { key })
    }

    fn given(self, text: &str) -> Option<String> {
        self.key(text.to_owned()).filter(|text| !text.is_empty())
    }
}

impl Page {
    fn next(&self) -> Option<&str> {
        self.keys.last().filter(|_| self.is_truncated).map(|(key, _)| key.as_str())
    }

    fn split(self, encoding: Encoding, with_owners: bool) -> (Vec<dto::Object>, Vec<dto::CommonPrefix>) {
        let (mut objects, mut prefixes) = (Vec::with_capacity(self.keys.len()), Vec::new());
        for (key, object) in self.keys {
            match object {
                None => prefixes.push(dto::CommonPrefix { prefix: encoding.key(key) }),
                Some(object) => objects.push(dto::Object {
                    key: encoding.key(key),
                    e_tag: Some(dto::ETag::Strong(object.etag())),
                    last_modified: Some(object.modified().into()),
                    owner: with_owners.then(|| owner(&object.stat.owner)),
                    size: Some(object.stat.size as i64),
                    storage_class: Some(dto::ObjectStorageClass::from_static(STANDARD)),
                    ..Default::default()
                }),
            }
        }
        (objects, prefixes)
    }
}

pub async fn v1(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::ListObjectsInput>,
) -> S3Result<S3Response<dto::ListObjectsOutput>> {
    let query = query(&input.bucket, &input.prefix, &input.delimiter, input.marker.as_deref(), input.max_keys)?;
    let (page, encoding) = (walk(caller, &query).await?, Encoding::of(&input.encoding_type));
    let (is_truncated, next_marker) = (Some(page.is_truncated), page.next().and_then(|key| encoding.given(key)));
    let (objects, prefixes) = page.split(encoding, true);
    Ok(S3Response::new(dto::ListObjectsOutput {
        name: Some(input.bucket.clone()),
        prefix: encoding.key(query.prefix.to_owned()),
        delimiter: encoding.given(query.delimiter),
        marker: encoding.key(query.after.to_owned()),
        max_keys: Some(query.most as i32),
        is_truncated,
        next_marker,
        contents: Some(objects),
        common_prefixes: Some(prefixes),
        encoding_type: input.encoding_type.clone(),
        ..Default::default()
    }))
}

pub async fn v2(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::ListObjectsV2Input>,
) -> S3Result<S3Response<dto::ListObjectsV2Output>> {
    let decode = |token: &String| {
        let key = BASE64.decode(token).ok().and_then(|key| String::from_utf8(key).ok());
        key.ok_or_else(|| s3_error!(InvalidArgument, "that is no continuation token"))
    };
    let resumed = input.continuation_token.as_ref().filter(|token| !token.is_empty()).map(decode).transpose()?;
    let after = resumed.as_deref().or(input.start_after.as_deref());
    let query = query(&input.bucket, &input.prefix, &input.delimiter, after, input.max_keys)?;
    let (page, encoding) = (walk(caller, &query).await?, Encoding::of(&input.encoding_type));
    let (is_truncated, key_count) = (Some(page.is_truncated), Some(page.keys.len() as i32));
    let next_continuation_token = page.next().map(|key| BASE64.encode(key));
    let (objects, prefixes) = page.split(encoding, input.fetch_owner == Some(true));
    Ok(S3Response::new(dto::ListObjectsV2Output {
        name: Some(input.bucket.clone()),
        prefix: encoding.key(query.prefix.to_owned()),
        delimiter: encoding.given(query.delimiter),
        start_after: input.start_after.clone().and_then(|key| encoding.key(key)),
        continuation_token: input.continuation_token.clone(),
        max_keys: Some(query.most as i32),
        key_count,
        is_truncated,
        next_continuation_token,
        contents: Some(objects),
        common_prefixes: Some(prefixes),
        encoding_type: input.encoding_type.clone(),
        ..Default::default()
    }))
}

/// Each object has one version. Programs that empty a bucket list it this way.
pub async fn versions(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::ListObjectVersionsInput>,
) -> S3Result<S3Response<dto::ListObjectVersionsOutput>> {
    let query = query(&input.bucket, &input.prefix, &input.delimiter, input.key_marker.as_deref(), input.max_keys)?;
    let (page, encoding) = (walk(caller, &query).await?, Encoding::of(&input.encoding_type));
    let (is_truncated, next_key_marker) = (Some(page.is_truncated), page.next().and_then(|key| encoding.given(key)));
    let (objects, prefixes) = page.split(encoding, true);
    let version = |dto::Object { key, e_tag, last_modified, owner, size, .. }| dto::ObjectVersion {
        key,
        e_tag,
        last_modified,
        owner,
        size,
        version_id: Some("null".to_owned()),
        is_latest: Some(true),
        storage_class: Some(dto::ObjectVersionStorageClass::from_static(STANDARD)),
        ..Default::default()
    };
    Ok(S3Response::new(dto::ListObjectVersionsOutput {
        name: Some(input.bucket.clone()),
        prefix: encoding.key(query.prefix.to_owned()),
        delimiter: encoding.given(query.delimiter),
        key_marker: encoding.key(query.after.to_owned()),
        max_keys: Some(query.most as i32),
        is_truncated,
        next_version_id_marker: next_key_marker.as_ref().map(|_| "null".to_owned()),
        next_key_marker,
        versions: Some(objects.into_iter().map(version).collect()),
        common_prefixes: Some(prefixes),
        encoding_type: input.encoding_type.clone(),
        ..Default::default()
    }))
}

pub async fn parts(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::ListPartsInput>,
) -> S3Result<S3Response<dto::ListPartsOutput>> {
    let (upload, most) =
        (Upload::named(caller, &path_of(&input.bucket, &input.key)?, &input.upload_id)?, page_size(input.max_parts)?);
    let mut parts = upload.parts(caller, &caller.files, input.part_number_marker.unwrap_or(0), most + 1).await?;
    let is_truncated = parts.len() > most;
    parts.truncate(most);
    let describe = |(number, part): &(i32, Object)| {
        let mut described = dto::Part {
            part_number: Some(*number),
            e_tag: Some(dto::ETag::Strong(part.etag())),
            last_modified: Some(part.modified().into()),
            size: Some(part.stat.size as i64),
            ..Default::default()
        };
        for algorithm in Algorithm::ALL {
            *checksum_field!(described, algorithm) = part.field(algorithm.header()).map(str::to_owned);
        }
        described
    };
    Ok(S3Response::new(dto::ListPartsOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(input.upload_id),
        owner: Some(owner(&caller.info.user)),
        storage_class: Some(dto::StorageClass::from_static(STANDARD)),
        max_parts: Some(most as i32),
        part_number_marker: input.part_number_marker,
        next_part_number_marker: parts.last().map(|(number, _)| *number),
        is_truncated: Some(is_truncated),
        parts: Some(parts.iter().map(describe).collect()),
        ..Default::default()
    }))
}

/// Only the user's own.
pub async fn uploads(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::ListMultipartUploadsInput>,
) -> S3Result<S3Response<dto::ListMultipartUploadsOutput>> {
    let query = query(&input.bucket, &input.prefix, &input.delimiter, input.key_marker.as_deref(), input.max_uploads)?;
    find_bucket(caller, query.bucket).await?;
    // By key and id. A common prefix has no id.
    let (mut page, top) = (std::collections::BTreeMap::new(), format!("/{}/", query.bucket));
    let keep = |id: String, upload: Object| {
        let path = object_of(&upload).unwrap_or_default();
        if let Some(key) = path.strip_prefix(&top).filter(|key| key.starts_with(query.prefix)) {
            let (key, id) = query.common_prefix(key).map_or((key, Some(id)), |prefix| (prefix, None));
            if key > query.after
                || (key == query.after && input.upload_id_marker.is_some() && id > input.upload_id_marker)
            {
                page.insert((key.to_owned(), id), time_of(upload.stat.atime_ns));
            }
        }
        if page.len() > query.most + 1 {
            page.pop_last();
        }
        true
    };
    scan(caller, &caller.files, &folder_of(caller)?, None, PAGE_MAX as usize, keep).await?;
    let (is_truncated, encoding) =
        (page.len() > query.most && page.pop_last().is_some(), Encoding::of(&input.encoding_type));
    let (next_key, next_upload_id_marker) =
        page.keys().next_back().filter(|_| is_truncated).cloned().unwrap_or_default();
    let (mut uploads, mut prefixes, user) = (Vec::new(), Vec::new(), Some(caller.info.user.clone()));
    for ((key, id), begun) in page {
        match id {
            None => prefixes.push(dto::CommonPrefix { prefix: encoding.key(key) }),
            upload_id => uploads.push(dto::MultipartUpload {
                key: encoding.key(key),
                upload_id,
                initiated: Some(begun.into()),
                initiator: Some(dto::Initiator { display_name: user.clone(), id: user.clone() }),
                owner: Some(owner(&caller.info.user)),
                storage_class: Some(dto::StorageClass::from_static(STANDARD)),
                ..Default::default()
            }),
        }
    }
    Ok(S3Response::new(dto::ListMultipartUploadsOutput {
        bucket: Some(input.bucket.clone()),
        prefix: encoding.given(query.prefix),
        delimiter: encoding.given(query.delimiter),
        key_marker: encoding.given(query.after),
        upload_id_marker: input.upload_id_marker.clone(),
        max_uploads: Some(query.most as i32),
        is_truncated: Some(is_truncated),
        next_key_marker: encoding.given(&next_key),
        next_upload_id_marker,
        uploads: Some(uploads),
        common_prefixes: Some(prefixes),
        encoding_type: input.encoding_type.clone(),
        ..Default::default()
    }))
}
