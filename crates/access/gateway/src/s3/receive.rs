//! Taking in the body of a PUT: to datanodes as it comes, and checked before any operation names it.
//!
//! Until a commit names them the bytes are garbage, which the cluster reclaims. So a body that is cut short or has the wrong
//! checksum changes nothing, and neither does a gateway that dies.

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use http::HeaderMap;
use pactfs_client::{Change, Staged};
use pactfs_types::FsPath;
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::op::WriteAt;
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Request, S3Result, StdError, s3_error};
use tokio::sync::mpsc;

use crate::checksums::{Algorithm, Digests, Hasher};
use crate::errors::{OrS3, wrong_hash};
use crate::headers::{set, text};
use crate::object::{Description, Fields, is_given_by_users};

/// As in S3, for one PUT or one part.
pub const BODY_BYTES_MAX: u64 = 5 << 30;
/// As in S3, for the names and values of all `x-amz-meta-` headers.
const METADATA_BYTES_MAX: usize = 2048;
/// With the other headers that are kept, as they are stored. A file's extended attributes have room for 4 KiB.
const HEADERS_BYTES_MAX: usize = 3968;
const PARTS_UNHASHED_MAX: usize = 4;

pub struct Received {
    content: Content,
    size: u64,
    digests: Digests,
}

enum Content {
    /// A small body travels with its commit's other work.
    Held(Bytes),
    Staged(Staged),
}

/// The length that a request states for its body, once that has been decoded.
pub fn stated_length(headers: &HeaderMap) -> S3Result<Option<u64>> {
    let is_chunked = text(headers, "x-amz-content-sha256").is_some_and(|it| it.starts_with("STREAMING-"));
    let stated = text(headers, if is_chunked { "x-amz-decoded-content-length" } else { "content-length" });
    match stated.map(str::parse) {
        None if headers.contains_key("transfer-encoding") => Ok(None),
        None => Err(s3_error!(MissingContentLength, "state the body's length, or send it in chunks")),
        Some(Ok(length @ ..=BODY_BYTES_MAX)) => Ok(Some(length)),
        Some(Ok(_)) => Err(too_large()),
        Some(Err(_)) => Err(s3_error!(InvalidArgument, "the body's length is no number")),
    }
}

fn too_large() -> S3Error {
    s3_error!(EntityTooLarge, "one request may bring at most 5 GiB; use a multipart upload")
}

/// The headers of a request that are kept with its object.
pub fn given_fields(headers: &HeaderMap) -> S3Result<Fields> {
    let mut fields = Fields::new();
    for name in headers.keys().map(|name| name.as_str()).filter(|name| is_given_by_users(name)) {
        let value = match text(headers, name).unwrap_or_default() {
            // That is how the body came, and not how it is stored.
            codings if name == "content-encoding" && codings.contains("aws-chunked") => {
                let others = Vec::from_iter(codings.split(',').map(str::trim).filter(|it| *it != "aws-chunked"));
                if others.is_empty() {
                    continue;
                }
                others.join(", ")
            }
            value => value.to_owned(),
        };
        fields.push((name.to_owned(), value));
    }
    let metadata =
        fields.iter().filter_map(|(name, value)| Some(name.strip_prefix("x-amz-meta-")?.len() + value.len()));
    let all = fields.iter().map(|(name, value)| name.len() + value.len() + ": \n".len());
    if metadata.sum::<usize>() > METADATA_BYTES_MAX || all.sum::<usize>() > HEADERS_BYTES_MAX {
        return Err(s3_error!(MetadataTooLarge, "an object's metadata may have at most 2 KiB"));
    }
    Ok(fields)
}

/// `copies` is what the file will want. `algorithm` is used unless the request names one.
pub async fn receive<T: Sync>(
    change: &Change,
    request: &S3Request<T>,
    body: Option<StreamingBlob>,
    copies: Option<u8>,
    algorithm: Option<Algorithm>,
) -> S3Result<Received> {
    let stated = stated_length(&request.headers)?;
    let mut hasher = Hasher::new(Algorithm::of_request(&request.headers)?.or(algorithm));
    let mut parts = Parts { body, rest: Bytes::new(), size: 0, size_max: stated.unwrap_or(BODY_BYTES_MAX) };
    let mut part = parts.next().await?;
    let (content, digests) = if part.len() < PART_BYTES as usize {
        hasher.update(&part);
        (Content::Held(part), hasher.finish())
    } else {
        // MD5 is the slowest stage of the pipeline, so it has a task to itself.
        let (unhashed, mut queue) = mpsc::channel::<Bytes>(PARTS_UNHASHED_MAX);
        let hashing = tokio::spawn(async move {
            while let Some(part) = queue.recv().await {
                hasher.update(&part);
                tokio::task::yield_now().await;
            }
            hasher.finish()
        });
        let mut stager = change.stager(copies);
        while !part.is_empty() {
            unhashed.send(part.clone()).await.map_err(S3Error::internal_error)?;
            stager.write(part).await.or_s3()?;
            part = parts.next().await?;
        }
        drop(unhashed);
        (Content::Staged(stager.finish().await.or_s3()?), hashing.await.map_err(S3Error::internal_error)?)
    };
    if stated.is_some_and(|stated| stated != parts.size) {
        return Err(s3_error!(IncompleteBody, "the body is shorter than the request states"));
    }
    digests.check(&request.headers, &request.trailing_headers.as_ref().and_then(|it| it.take()).unwrap_or_default())?;
    Ok(Received { content, size: parts.size, digests })
}

/// Cuts a body into the parts in which blocks are sent, so that no later stage need copy it.
struct Parts {
    body: Option<StreamingBlob>,
    rest: Bytes,
    size: u64,
    size_max: u64,
}

impl Parts {
    /// Only the last is short, and it may be empty.
    async fn next(&mut self) -> S3Result<Bytes> {
        let part_bytes = PART_BYTES as usize;
        let mut part = BytesMut::with_capacity(
            (self.size_max - self.size + self.rest.len() as u64).min(part_bytes as u64) as usize,
        );
        loop {
            part.extend_from_slice(&self.rest.split_to(self.rest.len().min(part_bytes - part.len())));
            let Some(body) = self.body.as_mut().filter(|_| part.len() < part_bytes) else { return Ok(part.freeze()) };
            match body.next().await {
                Some(bytes) => self.rest = bytes.map_err(of_body)?,
                None => self.body = None,
            }
            self.size += self.rest.len() as u64;
            if self.size > self.size_max {
                return Err(too_large());
            }
        }
    }
}

/// The types of these errors are private to `s3s`.
fn of_body(error: StdError) -> S3Error {
    match error.to_string() {
        text if text.ends_with("Sha256Mismatch") => wrong_hash(),
        text if text.ends_with("SignatureMismatch") => s3_error!(SignatureDoesNotMatch, "a chunk's signature is wrong"),
        _ => s3_error!(IncompleteBody, "the body was cut short, or is malformed"),
    }
}

impl Received {
    pub fn describe(&self, mut fields: Fields) -> Description {
        if let Some((algorithm, sum)) = &self.digests.checksum {
            fields.push((algorithm.header().to_owned(), sum.clone()));
            fields.push(("x-amz-checksum-type".to_owned(), "FULL_OBJECT".to_owned()));
        }
        Description { size: self.size, etag: hex::encode(self.digests.md5), fields }
    }

    /// For the response.
    pub fn headers(&self) -> HeaderMap {
        let mut headers = HeaderMap::new();
        set(&mut headers, "etag", format!("\"{}\"", hex::encode(self.digests.md5)));
        self.digests.checksum.iter().for_each(|(algorithm, sum)| set(&mut headers, algorithm.header(), sum));
        headers
    }

    /// Adds the write to a file that exists by then, and is empty.
    pub async fn write_to(self, change: &mut Change, path: &FsPath) -> S3Result<()> {
        match self.content {
            _ if self.size == 0 => {}
            Content::Held(bytes) => change.write(path, WriteAt::Offset(0), bytes).await.or_s3()?,
            Content::Staged(staged) => change.push(staged.write_op(path, WriteAt::Offset(0))),
        }
        Ok(())
    }
}
