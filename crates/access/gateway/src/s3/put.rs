//! PutObject. It looks at the target, stores the body, and then commits in one request that has read nothing before.
//!
//! So the coordinator can run that request again after a conflict, and a long upload is never lost to one.

use pactfs_types::ErrorKind;
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::op::Detachment;
use s3s::{S3Request, S3Response, S3Result, dto, s3_error};

use super::place::{find_bucket, path_of};
use super::receive::{given_fields, receive, stated_length};
use super::target::{NewPermissions, Target};
use crate::callers::Admitted;
use crate::conditions::{self, Conditions};
use crate::errors::{OrS3, from_fs};
use crate::object::now_ns;

pub async fn put(
    Admitted { caller, .. }: &Admitted,
    mut request: S3Request<dto::PutObjectInput>,
) -> S3Result<S3Response<dto::PutObjectOutput>> {
    let (body, path) = (request.input.body.take(), path_of(&request.input.bucket, &request.input.key)?);
    let (length, fields) = (stated_length(&request.headers)?, given_fields(&request.headers)?);
    if path.must_be_folder() && length != Some(0) {
        return Err(s3_error!(InvalidArgument, "a key that ends in a slash is a folder, which holds no bytes"));
    }
    let conditions = Conditions::of(&request.headers, "");
    let target = Target::look(caller, &caller.files, path, &conditions).await?;
    if length.is_none_or(|length| length > PART_BYTES.into()) {
        target.check_rights(caller).await?;
    }

    let mut change = caller.files.change().await.or_s3()?;
    let received = receive(&change, &request, body, Some(target.copies), None).await?;
    let (txn, headers) = (change.own_transaction().expect("it is part of no other"), received.headers());
    let describe = received.describe(fields).ops(&target.path, txn, now_ns());
    change.extend(caller.confined(target.make_empty(NewPermissions::Usual, Detachment::Empty)));
    received.write_to(&mut change, &target.path).await?;
    change.extend(describe);
    match change.apply().await {
        Ok(()) => Ok(S3Response::with_headers(dto::PutObjectOutput::default(), headers)),
        Err(error) if error.kind == ErrorKind::Exists && !conditions.are_none() => Err(conditions::failed()),
        Err(error) if error.kind == ErrorKind::NotFound => {
            Err(find_bucket(caller, &request.input.bucket).await.err().unwrap_or_else(|| from_fs(error)))
        }
        // A commit that had to wait for copies or for a new coordinator is not run again. Its rival may have won the race.
        Err(error) if error.kind == ErrorKind::Conflict => {
            Target::look(caller, &caller.files, target.path, &conditions).await.and(Err(from_fs(error)))
        }
        Err(error) => Err(from_fs(error)),
    }
}
