//! Tells S3's own answers from those of a proxy that stands in front of it.
//!
//! The library takes any well-formed page for an empty listing, any 404 for a missing object, and any 200 for a stored one.
//! So this HTTP layer lets such an answer through only if it has the body or headers that S3 gives it. Any other becomes a failure that
//! may pass, and is waited out like an outage.

use async_trait::async_trait;
use http::header::{CONTENT_TYPE, ETAG};
use http::{HeaderMap, Method, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};

/// Every error of this layer has these words.
pub const NOT_GENUINE: &str = "an answer that is not S3's own";
/// S3's code for a missing bucket, which says nothing of any object.
pub const NO_BUCKET: &str = "NoSuchBucket";

#[derive(Debug)]
pub struct GenuineConnector;

impl HttpConnector for GenuineConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Genuine(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Genuine(HttpClient);

#[async_trait]
impl HttpService for Genuine {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let method = request.method().clone();
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let response = self.0.execute(request).await?;
        let status = response.status();
        let is_genuine: fn(&str) -> bool = match method {
            // It has no body, so the store never concludes damage from it alone.
            Method::HEAD => return Ok(response),
            _ if status == StatusCode::NOT_FOUND => |body| body.contains("<Code>NoSuch"),
            _ if !status.is_success() => return Ok(response),
            Method::GET if is_listing => is_whole_page,
            // Its checksum then decides.
            Method::GET if are_an_objects(response.headers()) => return Ok(response),
            Method::GET => |_| false,
            Method::POST => |body| body.contains("<DeleteResult"),
            _ => |body| body.trim().is_empty(),
        };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if !is_genuine(&text) {
            let why = format!("{NOT_GENUINE} came, perhaps from a proxy: {status}, {:?}", format!("{text:.100}"));
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, why.into()));
        }
        // The library would take it for a missing object.
        if status == StatusCode::NOT_FOUND && text.contains(NO_BUCKET) {
            return Err(HttpError::new_boxed(
                HttpErrorKind::Unknown,
                format!("the server has no such bucket ({NO_BUCKET})").into(),
            ));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// We store no web page. A proxy's may be a file, and so have a tag.
fn are_an_objects(headers: &HeaderMap) -> bool {
    let is_page = headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    !is_page && (headers.contains_key(ETAG) || headers.contains_key("x-amz-request-id"))
}

/// Whether it is a listing that either is complete or says how to go on. The library would take any other for complete.
fn is_whole_page(body: &str) -> bool {
    let text_of = |tag: &str| Some(body.split_once(&format!("<{tag}>"))?.1.split_once('<')?.0.trim());
    let has_next = text_of("NextContinuationToken").is_some_and(|token| !token.is_empty());
    body.contains("<ListBucketResult") && text_of("IsTruncated").is_some_and(|is_cut| is_cut == "false" || has_next)
}
