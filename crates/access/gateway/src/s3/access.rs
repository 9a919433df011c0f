//! Authentication, and the checks that every S3 request must pass before its operation runs.

use std::sync::Arc;

use http::{HeaderMap, Uri};
use pactfs_types::Error;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::{S3Auth, SecretKey};
use s3s::validation::NameValidation;
use s3s::{S3Result, s3_error};

use super::place::is_bucket_name;
use super::understood;
use crate::callers::Callers;
use crate::errors::from_fs;
use crate::headers::{parameter, text};
use crate::places::keep_place;

const PRESIGNED_SECONDS_MAX: u32 = 7 * 24 * 3600;

pub struct Access(pub Arc<Callers>);

#[async_trait::async_trait]
impl S3Auth for Access {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        let caller = self.0.find(access_key).await?;
        caller.info.secret.as_deref().map(SecretKey::from).ok_or_else(|| from_fs(Error::unknown_token()))
    }
}

#[async_trait::async_trait]
impl S3Access for Access {
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result<()> {
        let unsigned = || s3_error!(AccessDenied, "requests must be signed; `pactfs s3-key add` makes a key");
        let caller = self.0.find(&request.credentials().ok_or_else(unsigned)?.access_key).await?;
        check_signature_covers(request.uri(), request.headers())?;
        keep_place(request.extensions_mut());
        let in_query = understood::check(request.s3_op().name(), request.method(), request.uri(), request.headers())?;
        request.extensions_mut().insert(in_query);
        request.extensions_mut().insert(caller.admit()?);
        Ok(())
    }
}

impl NameValidation for Access {
    fn validate_bucket_name(&self, name: &str) -> bool {
        is_bucket_name(name)
    }
}

/// `s3s` verifies the signature, but not what that leaves out. Without this, whoever is given a presigned PUT could add
/// `x-amz-copy-source`, and so copy any of its signer's files. The ways to sign are tried in the order that `s3s` has.
fn check_signature_covers(uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
    let authorization = text(headers, "authorization").unwrap_or_default();
    let signed = if parameter(uri, "Signature").is_some() {
        // Version 2 covers all of Amazon's headers. boto3 presigns with it unless told otherwise.
        return Ok(());
    } else if !authorization.is_empty() && !authorization.starts_with("AWS4-") {
        // `s3s` does not check its date, so it could be replayed for ever.
        return Err(s3_error!(InvalidRequest, "sign requests with AWS4-HMAC-SHA256"));
    } else if parameter(uri, "X-Amz-Signature").is_some() {
        if parameter(uri, "X-Amz-Expires")
            .and_then(|it| it.parse().ok())
            .is_none_or(|it: u32| it > PRESIGNED_SECONDS_MAX)
        {
            return Err(s3_error!(
                AccessDenied,
                "a presigned URL lasts at most for 7 days; `pactfs share` makes longer links"
            ));
        }
        parameter(uri, "X-Amz-SignedHeaders")
    } else {
        // What comes before this is chosen freely by whoever signs, but by nobody else.
        let last = authorization.rsplit_once("SignedHeaders=");
        last.and_then(|(_, rest)| rest.split(',').next()).map(str::to_owned)
    };
    let signed = signed.unwrap_or_default();
    let must_be_signed =
        |name: &&str| name.starts_with("x-amz-") && !matches!(*name, "x-amz-content-sha256" | "x-amz-user-agent");
    match headers
        .keys()
        .map(|name| name.as_str())
        .filter(must_be_signed)
        .find(|name| signed.split(';').all(|it| it != *name))
    {
        Some(name) => Err(s3_error!(AccessDenied, "the header {name} is not signed")),
        None => Ok(()),
    }
}
