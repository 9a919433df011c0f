//! An allowlist of what a request may say: each operation's parameters and headers.
//!
//! `s3s` routes whatever it does not know to the plain PUT, GET or DELETE of that path. So each operation that S3 adds would
//! become an overwrite or a deletion, and a list of what is forbidden would age with every SDK.
//!
//! A rule is a name, `PREFIX*`, or `NAME=VALUE|VALUE` where only those values are understood. Parameters begin with `?`.

use http::{HeaderMap, HeaderName, HeaderValue, Method, Uri};
use s3s::{S3Result, s3_error};

use crate::checksums::{Algorithm, Hasher};
use crate::headers::{parameter, parameters, text};

/// These are handled for every operation, or ask for nothing: objects are private, in one class, and have no tags or locks.
const EVERYWHERE: &str = "?versionId=null ?AWSAccessKeyId ?Expires ?Signature x-amz-content-sha256 x-amz-date \
    x-amz-decoded-content-length x-amz-security-token x-amz-trailer x-amz-user-agent x-amz-api-version x-amz-te \
    x-amz-checksum-* x-amz-sdk-checksum-algorithm x-amz-meta-* x-amz-metadata-directive=COPY|REPLACE \
    x-amz-acl=|private|bucket-owner-full-control x-amz-object-ownership x-amz-bucket-namespace=global \
    x-amz-storage-class=|STANDARD x-amz-tagging= x-amz-tagging-directive x-amz-object-annotation-directive \
    x-amz-bucket-object-lock-enabled=false|False x-amz-bypass-governance-retention x-amz-request-payer \
    x-amz-optional-object-attributes";

/// The parameters that make up a signature of version 4, in small letters.
const SIGNATURE: [&str; 9] = [
    "x-amz-algorithm",
    "x-amz-content-sha256",
    "x-amz-credential",
    "x-amz-date",
    "x-amz-expires",
    "x-amz-security-token",
    "x-amz-signature",
    "x-amz-signedheaders",
    "x-amz-user-agent",
];

/// What an operation understands, beside [`EVERYWHERE`].
fn rules_of(operation: &str) -> Option<&'static str> {
    Some(match operation {
        "CreateBucket" | "DeleteBucket" | "HeadBucket" => "",
        "ListBuckets" => "?max-buckets ?continuation-token ?prefix ?bucket-region",
        "GetBucketLocation" => "?location",
        "GetBucketVersioning" => "?versioning",
        "ListObjects" => "?prefix ?delimiter ?encoding-type ?max-keys ?marker",
        "ListObjectsV2" => {
            "?prefix ?delimiter ?encoding-type ?max-keys ?list-type ?continuation-token ?start-after ?fetch-owner"
        }
        "ListObjectVersions" => "?prefix ?delimiter ?encoding-type ?max-keys ?versions ?key-marker ?version-id-marker",
        "ListMultipartUploads" => {
            "?prefix ?delimiter ?encoding-type ?max-uploads ?uploads ?key-marker ?upload-id-marker"
        }
        "ListParts" => "?uploadId ?max-parts ?part-number-marker",
        "GetObject" | "HeadObject" => "?partNumber ?response-*",
        "GetObjectTagging" => "?tagging",
        "PutObject" => "if-match if-none-match if-modified-since if-unmodified-since",
        "CopyObject" => {
            "x-amz-copy-source x-amz-copy-source-if-* if-match if-none-match if-modified-since if-unmodified-since"
        }
        "DeleteObject" => "if-match x-amz-if-match-size x-amz-if-match-last-modified-time",
        "DeleteObjects" => "?delete",
        "CreateMultipartUpload" => "?uploads",
        "UploadPart" => "?uploadId ?partNumber",
        "UploadPartCopy" => "?uploadId ?partNumber x-amz-copy-source x-amz-copy-source-if-* x-amz-copy-source-range",
        "CompleteMultipartUpload" => {
            "?uploadId x-amz-mp-object-size if-match if-none-match if-modified-since if-unmodified-since"
        }
        "AbortMultipartUpload" => "?uploadId",
        _ => return None,
    })
}

fn allows(rules: &str, name: &str, value: &str) -> bool {
    rules.split_ascii_whitespace().any(|rule| match (rule.strip_suffix('*'), rule.split_once('=')) {
        (Some(prefix), _) => name.starts_with(prefix),
        (_, Some((own, values))) => own == name && values.split('|').any(|it| it == value),
        _ => rule == name,
    })
}

/// The headers that a presigned URL has in its query.
#[derive(Clone, Default)]
pub struct HeadersInQuery(pub HeaderMap);

/// Refuses a request that says anything which could change its meaning, and which its operation would pass over.
pub fn check(operation: &str, method: &Method, uri: &Uri, headers: &HeaderMap) -> S3Result<HeadersInQuery> {
    let own = rules_of(operation).ok_or_else(|| s3_error!(NotImplemented, "{operation} is not offered"))?;
    let is_understood = |name: &str, value: &str| allows(EVERYWHERE, name, value) || allows(own, name, value);
    let refusal = |name: &str| s3_error!(NotImplemented, "what {name:.100} asks for is not offered for {operation}");
    let only_reads = matches!(*method, Method::GET | Method::HEAD);
    for name in headers.keys().map(HeaderName::as_str) {
        let alters_a_write = name.starts_with("if-") || name == "content-range";
        let has_meaning = name.starts_with("x-amz-") || (alters_a_write && !only_reads);
        if has_meaning && !is_understood(name, text(headers, name).unwrap_or_default()) {
            return Err(refusal(name));
        }
    }
    let mut in_query = HeaderMap::new();
    for (name, value) in parameters(uri) {
        let header = name.to_ascii_lowercase();
        // boto3 repeats in the query the headers that it has signed by version 2.
        let may_repeat = header.starts_with("x-amz-") || ["content-md5", "content-type"].contains(&header.as_str());
        let is_repeated = may_repeat && text(headers, &header) == Some(&value);
        if SIGNATURE.contains(&header.as_str()) || is_repeated {
            continue;
        } else if header.starts_with("x-amz-") {
            // `s3s` has routed and parsed the request without them, so they can be none of an operation's own.
            if !allows(EVERYWHERE, &header, &value) {
                return Err(refusal(&name));
            } else if parameter(uri, "Signature").is_some() {
                return Err(s3_error!(AccessDenied, "version 2 does not sign the parameter {name:.100}"));
            }
            let parsed = HeaderName::try_from(&header).ok().zip(HeaderValue::from_str(&value).ok());
            let (header, value) = parsed.filter(|_| !headers.contains_key(&header)).ok_or_else(|| {
                s3_error!(InvalidArgument, "the parameter {name:.100} can be no header, or differs from that header")
            })?;
            in_query.insert(header, value);
        } else {
            // S3 names its operations by parameters with no value. Browsers add others to a read, to get past caches.
            let is_noise = only_reads && !value.is_empty() && name != "versionId";
            if !(is_noise || name == "x-id" && value == operation || is_understood(&format!("?{name}"), &value)) {
                return Err(refusal(&name));
            }
        }
    }
    // Amazon's SDK for JavaScript signs into every presigned PUT the checksum of the body that it was not given.
    if let Ok(algorithm @ Some(_)) = Algorithm::of_request(&in_query)
        && let Some((algorithm, of_nothing)) = Hasher::new(algorithm).finish().checksum
        && text(&in_query, algorithm.header()) == Some(&of_nothing)
    {
        in_query.remove(algorithm.header());
        in_query.remove("x-amz-sdk-checksum-algorithm");
    }
    Ok(HeadersInQuery(in_query))
}
