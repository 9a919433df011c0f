//! Multipart uploads: beginning one, adding a part, and ending it. [`uploads`](super::uploads) says where they are kept.

use pactfs_client::Transaction;
use pactfs_types::op::{IfExists, Op, Removal, Step};
use pactfs_types::{FsPath, TxnId};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, dto, s3_error};

use super::place::{find_bucket, path_of};
use super::receive::{BODY_BYTES_MAX, given_fields, receive, stated_length};
use super::target::{NewPermissions, Target};
use super::uploads::{PARTS_MAX, Upload, of_upload, path_field};
use crate::callers::{Admitted, Caller};
use crate::checksums::{Algorithm, checksum_field};
use crate::conditions::Conditions;
use crate::download::PARTS_FIELD;
use crate::errors::OrS3;
use crate::headers::{percent_encode, text};
use crate::md5::Md5;
use crate::object::{Description, Look, Object, is_given_by_users, now_ns};

/// As in S3, for all parts but the last.
const PART_BYTES_MIN: u64 = 5 << 20;
/// An object whose parts have too many sizes to be recorded in this counts as one part.
const PARTS_FIELD_BYTES_MAX: usize = 1024;
/// The field of an object's note that names the upload which made it, so that completing that again succeeds too.
const UPLOAD_FIELD: &str = "upload";
const ALGORITHM_FIELD: &str = "x-amz-checksum-algorithm";
const TYPE_FIELD: &str = "x-amz-checksum-type";
/// The field of a copied part's note that has its source's mode, in octal.
pub const SOURCE_MODE_FIELD: &str = "source-mode";
const FULL_OBJECT: &str = "FULL_OBJECT";

pub async fn create(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, headers, .. }: S3Request<dto::CreateMultipartUploadInput>,
) -> S3Result<S3Response<dto::CreateMultipartUploadOutput>> {
    let (path, mut fields) = (path_of(&input.bucket, &input.key)?, given_fields(&headers)?);
    if path.must_be_folder() {
        return Err(s3_error!(InvalidArgument, "a key that ends in a slash is a folder, which holds no bytes"));
    }
    let (upload, mut checksum_type) = (Upload::new(caller, &path)?, None);
    fields.push(path_field(&path));
    if let Some(name) = text(&headers, ALGORITHM_FIELD) {
        let usual = if Algorithm::named(name)? == Algorithm::Crc64nvme { FULL_OBJECT } else { "COMPOSITE" };
        let chosen = text(&headers, TYPE_FIELD).filter(|it| [FULL_OBJECT, "COMPOSITE"].contains(it)).unwrap_or(usual);
        fields.extend([(ALGORITHM_FIELD, name), (TYPE_FIELD, chosen)].map(|(name, value)| (name.into(), value.into())));
        checksum_type = Some(chosen.to_owned().into());
    }
    Target::look(caller, &caller.files, path, &Conditions::default()).await?.check_rights(caller).await?;
    let describe = Description::of_nothing(fields).ops(&upload.folder, TxnId::default(), now_ns());
    let make = Op::Mkdir { path: upload.folder, parents: false, mode: None };
    caller.files.run_at_once(caller.confined([make].into_iter().chain(describe))).await.or_s3()?;
    Ok(S3Response::new(dto::CreateMultipartUploadOutput {
        bucket: Some(input.bucket),
        key: Some(input.key),
        upload_id: Some(upload.id),
        checksum_algorithm: input.checksum_algorithm,
        checksum_type,
        ..Default::default()
    }))
}

pub async fn put_part(
    Admitted { caller, .. }: &Admitted,
    mut request: S3Request<dto::UploadPartInput>,
) -> S3Result<S3Response<dto::UploadPartOutput>> {
    let body = request.input.body.take();
    let dto::UploadPartInput { bucket, key, upload_id, part_number, .. } = &request.input;
    let upload = Upload::named(caller, &path_of(bucket, key)?, upload_id)?;
    let path = stated_length(&request.headers).and(upload.part(*part_number))?;
    let algorithm = algorithm_of(&upload.describe(caller, &caller.files).await?);

    let mut change = caller.files.change().await.or_s3()?;
    let received = receive(&change, &request, body, None, algorithm).await?;
    let (txn, headers) = (change.own_transaction().expect("it is part of no other"), received.headers());
    let describe = received.describe(Vec::new()).ops(&path, txn, now_ns());
    change.extend(caller.confined([Op::Create { path: path.clone(), if_exists: IfExists::Truncate, mode: None }]));
    received.write_to(&mut change, &path).await?;
    change.extend(describe);
    change.apply().await.map_err(of_upload)?;
    Ok(S3Response::with_headers(dto::UploadPartOutput::default(), headers))
}

fn algorithm_of(upload: &Object) -> Option<Algorithm> {
    Algorithm::named(upload.field(ALGORITHM_FIELD)?).ok()
}

pub async fn abort(
    Admitted { caller, .. }: &Admitted,
    S3Request { input, .. }: S3Request<dto::AbortMultipartUploadInput>,
) -> S3Result<S3Response<dto::AbortMultipartUploadOutput>> {
    let upload = Upload::named(caller, &path_of(&input.bucket, &input.key)?, &input.upload_id)?;
    upload.describe(caller, &caller.files).await?;
    let removal = Op::Remove { path: upload.folder, what: Removal::Tree };
    caller.files.run_at_once(caller.confined([removal])).await.map_err(of_upload)?;
    Ok(S3Response::new(dto::AbortMultipartUploadOutput::default()))
}

/// One transaction gives the object its parts' blocks, and removes the upload.
pub async fn complete(
    Admitted { caller, .. }: &Admitted,
    request: S3Request<dto::CompleteMultipartUploadInput>,
) -> S3Result<S3Response<dto::CompleteMultipartUploadOutput>> {
    let dto::CompleteMultipartUploadInput { bucket, key, upload_id, .. } = &request.input;
    let path = path_of(bucket, key)?;
    find_bucket(caller, bucket).await?;
    let upload = Upload::named(caller, &path, upload_id)?;
    let Description { etag, fields, .. } =
        match caller.transact(|txn| assemble(caller, txn, &request, &upload, &path)).await {
            Err(error) if *error.code() == S3ErrorCode::NoSuchUpload => {
                let object =
                    caller.run(&caller.files, Object::ops(&path, Look::Headers)).await.and_then(Object::from_answers);
                let object = object.ok().filter(|it| it.field(UPLOAD_FIELD) == Some(upload_id)).ok_or(error)?;
                let fields = object.fields().map(|(name, value)| (name.to_owned(), value.to_owned())).collect();
                Description { size: object.stat.size, etag: object.etag(), fields }
            }
            completed => completed?,
        };
    let field = |wanted| fields.iter().find(|(name, _)| name == wanted).map(|(_, value)| value.clone());
    let mut output = dto::CompleteMultipartUploadOutput {
        bucket: Some(bucket.clone()),
        key: Some(key.clone()),
        location: Some(percent_encode(path.as_str()).into_owned()),
        e_tag: Some(dto::ETag::Strong(etag)),
        checksum_type: field(TYPE_FIELD).map(Into::into),
        ..Default::default()
    };
    for algorithm in Algorithm::ALL {
        *checksum_field!(output, algorithm) = field(algorithm.header());
    }
    Ok(S3Response::new(output))
}

async fn assemble(
    caller: &Caller,
    txn: Transaction,
    request: &S3Request<dto::CompleteMultipartUploadInput>,
    upload: &Upload,
    path: &FsPath,
) -> S3Result<(Step, Description)> {
    let begun = upload.describe(caller, &txn).await?;
    let stored = upload.parts(caller, &txn, 0, PARTS_MAX as usize).await?;
    let parts = choose_parts(request.input.multipart_upload.as_ref(), &stored)?;
    let description = describe_whole(request, upload, &begun, &parts)?;
    let copied = Vec::from_iter(parts.iter().copied().filter(|(_, part)| part.field(SOURCE_MODE_FIELD).is_some()));
    let model = least_open(&copied).map(|(number, _)| upload.part(*number)).transpose()?;
    let permissions = match &model {
        Some(model) => NewPermissions::Like(model),
        None if copied.is_empty() => NewPermissions::Usual,
        None => NewPermissions::Private,
    };
    let target = Target::look(caller, &txn, path.clone(), &Conditions::of(&request.headers, "")).await?;
    let sources = parts.iter().map(|(number, part)| Ok((upload.part(*number)?, part.stat.size)));
    let mut ops = target.join(permissions, sources.collect::<S3Result<_>>()?);
    ops.extend(description.ops(path, txn.id(), now_ns()));
    // A tree would count against the quota until it has been taken apart, and so together with the object.
    for (number, _) in &stored {
        ops.push(Op::Remove { path: upload.part(*number)?, what: Removal::File });
    }
    ops.push(Op::Remove { path: upload.folder.clone(), what: Removal::Tree });
    Ok((ops, description))
}

/// Clients copy a large object in parts, and that must not open it. Gives a copied part that is no more open than any source.
fn least_open<'a>(copied: &[&'a (i32, Object)]) -> Option<&'a (i32, Object)> {
    let least @ (_, Object { stat, .. }) = *copied.iter().min_by_key(|(_, part)| part.stat.mode.count_ones())?;
    let is_within = |(_, part): &&(i32, Object)| {
        let allowed = part.stat.permissions().mode_of_copy(Some(&stat.group), &stat.acls);
        let source_mode = part.field(SOURCE_MODE_FIELD).and_then(|mode| u16::from_str_radix(mode, 8).ok());
        stat.mode & 0o077 & !(allowed & source_mode.unwrap_or(0)) == 0
    };
    copied.iter().all(is_within).then_some(least)
}

/// Those of the `stored` parts that the request lists, if they are as it says.
fn choose_parts<'a>(
    listed: Option<&dto::CompletedMultipartUpload>,
    stored: &'a [(i32, Object)],
) -> S3Result<Vec<&'a (i32, Object)>> {
    let listed = listed.and_then(|it| it.parts.clone()).filter(|parts| !parts.is_empty());
    let listed = listed.ok_or_else(|| s3_error!(MalformedXML, "an upload has at least one part"))?;
    if !listed.is_sorted_by(|a, b| a.part_number < b.part_number) {
        return Err(s3_error!(InvalidPartOrder, "list the parts in ascending order"));
    }
    let find = |mut listed: dto::CompletedPart| {
        let found @ (_, part) = &stored[stored.binary_search_by_key(&listed.part_number?, |it| it.0).ok()?];
        let is_other = |it: Algorithm| {
            checksum_field!(listed, it)
                .as_deref()
                .zip(part.field(it.header()))
                .is_some_and(|(stated, own)| stated != own)
        };
        (!Algorithm::ALL.into_iter().any(is_other) && listed.e_tag?.value() == part.etag()).then_some(found)
    };
    let parts: Vec<_> = listed
        .into_iter()
        .map(find)
        .collect::<Option<_>>()
        .ok_or_else(|| s3_error!(InvalidPart, "a part has not been uploaded, or has another ETag or checksum"))?;
    if parts[..parts.len() - 1].iter().any(|(_, part)| part.stat.size < PART_BYTES_MIN) {
        return Err(s3_error!(EntityTooSmall, "every part but the last has at least 5 MiB"));
    } else if parts.iter().any(|(_, part)| part.stat.size > BODY_BYTES_MAX) {
        return Err(s3_error!(EntityTooLarge, "a part has at most 5 GiB"));
    }
    Ok(parts)
}

fn describe_whole(
    request: &S3Request<dto::CompleteMultipartUploadInput>,
    upload: &Upload,
    begun: &Object,
    parts: &[&(i32, Object)],
) -> S3Result<Description> {
    let sizes = Vec::from_iter(parts.iter().map(|(_, part)| part.stat.size));
    let size = sizes.iter().sum();
    if request.input.mpu_object_size.is_some_and(|stated| stated as u64 != size) {
        return Err(s3_error!(InvalidRequest, "the parts have {size} bytes, which is not the size that is stated"));
    }
    let mut md5 = Md5::new();
    parts.iter().for_each(|(_, part)| {
        md5.update(&hex::decode(part.etag().split('-').next().unwrap_or_default()).unwrap_or_default())
    });
    let etag = format!("{}-{}", hex::encode(md5.finish()), parts.len());

    let mut fields = Vec::from_iter(
        begun.fields().filter(|(name, _)| is_given_by_users(name)).map(|(name, value)| (name, value.to_owned())),
    );
    let runs = Vec::from_iter(sizes.chunk_by(|a, b| a == b).map(|run| format!("{}*{}", run[0], run.len()))).join(",");
    fields.extend((runs.len() <= PARTS_FIELD_BYTES_MAX).then_some((PARTS_FIELD, runs)));
    fields.push((UPLOAD_FIELD, upload.id.clone()));

    let stated = Algorithm::of_request(&request.headers)?;
    let kind = begun
        .field(TYPE_FIELD)
        .or(text(&request.headers, TYPE_FIELD))
        .filter(|it| *it == FULL_OBJECT)
        .unwrap_or("COMPOSITE");
    if let Some(algorithm) = stated.or(algorithm_of(begun)) {
        // A part that was copied has none, since its bytes were never read.
        let sums =
            parts.iter().map(|(_, it)| Some((it.field(algorithm.header())?, it.stat.size))).collect::<Option<Vec<_>>>();
        let sum =
            sums.and_then(
                |sums| if kind == FULL_OBJECT { algorithm.of_whole(&sums) } else { algorithm.of_checksums(&sums) },
            );
        let without_count = |sum: &str| sum.split('-').next().map(str::to_owned);
        match (sum, text(&request.headers, algorithm.header())) {
            (None, None) => {}
            (None, Some(_)) => {
                return Err(s3_error!(InvalidRequest, "the parts lack the checksums to verify that one by"));
            }
            (Some(sum), Some(stated)) if without_count(&sum) != without_count(stated) => {
                return Err(s3_error!(BadDigest, "the object does not have the checksum that is stated"));
            }
            (Some(sum), _) => fields.extend([(algorithm.header(), sum), (TYPE_FIELD, kind.to_owned())]),
        }
    }
    Ok(Description { size, etag, fields: fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect() })
}
