//! The S3 API, on `s3s`, which parses requests and verifies their signatures. This file routes each operation.
//!
//! A bucket is a folder in the top folder, and a key is the path below it. A key that ends in a slash is a folder.
//! Whatever is not [`understood`] is answered with `NotImplemented`.

mod access;
mod buckets;
mod copy;
mod delete;
mod get;
mod list;
mod multipart;
mod place;
mod put;
mod receive;
mod target;
mod understood;
mod uploads;
mod walk;

use std::sync::Arc;

use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Request, S3Response, S3Result, dto};

use self::access::Access;
use self::understood::HeadersInQuery;
use crate::body::XML_BYTES_MAX;
use crate::callers::{Admitted, Callers};

pub fn service(callers: Arc<Callers>) -> S3Service {
    let (mut builder, mut config) = (S3ServiceBuilder::new(Operations), S3Config::default());
    config.xml_max_body_size = XML_BYTES_MAX;
    builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    builder.set_auth(Access(callers.clone()));
    builder.set_access(Access(callers.clone()));
    builder.set_validation(Access(callers));
    builder.build()
}

struct Operations;

macro_rules! route {
    ($($operation:ident: $input:ident -> $output:ident = $handler:path;)*) => {
        #[async_trait::async_trait]
        impl S3 for Operations {
            $(async fn $operation(&self, mut request: S3Request<dto::$input>) -> S3Result<S3Response<dto::$output>> {
                let admitted = request.extensions.remove::<Admitted>().expect("every request has passed the access check");
                request.headers.extend(request.extensions.remove::<HeadersInQuery>().unwrap_or_default().0);
                match $handler(&admitted, request).await {
                    Err(error) => Err(admitted.caller.explain(error).await),
                    answered => answered,
                }
            })*
        }
    };
}

route! {
    list_buckets: ListBucketsInput -> ListBucketsOutput = buckets::list;
    create_bucket: CreateBucketInput -> CreateBucketOutput = buckets::create;
    delete_bucket: DeleteBucketInput -> DeleteBucketOutput = buckets::delete;
    head_bucket: HeadBucketInput -> HeadBucketOutput = buckets::head;
    get_bucket_location: GetBucketLocationInput -> GetBucketLocationOutput = buckets::location;
    get_bucket_versioning: GetBucketVersioningInput -> GetBucketVersioningOutput = buckets::versioning;
    list_objects: ListObjectsInput -> ListObjectsOutput = list::v1;
    list_objects_v2: ListObjectsV2Input -> ListObjectsV2Output = list::v2;
    list_object_versions: ListObjectVersionsInput -> ListObjectVersionsOutput = list::versions;
    get_object: GetObjectInput -> GetObjectOutput = get::get;
    head_object: HeadObjectInput -> HeadObjectOutput = get::head;
    get_object_tagging: GetObjectTaggingInput -> GetObjectTaggingOutput = get::tagging;
    put_object: PutObjectInput -> PutObjectOutput = put::put;
    copy_object: CopyObjectInput -> CopyObjectOutput = copy::object;
    delete_object: DeleteObjectInput -> DeleteObjectOutput = delete::one;
    delete_objects: DeleteObjectsInput -> DeleteObjectsOutput = delete::many;
    create_multipart_upload: CreateMultipartUploadInput -> CreateMultipartUploadOutput = multipart::create;
    upload_part: UploadPartInput -> UploadPartOutput = multipart::put_part;
    upload_part_copy: UploadPartCopyInput -> UploadPartCopyOutput = copy::part;
    complete_multipart_upload: CompleteMultipartUploadInput -> CompleteMultipartUploadOutput = multipart::complete;
    abort_multipart_upload: AbortMultipartUploadInput -> AbortMultipartUploadOutput = multipart::abort;
    list_parts: ListPartsInput -> ListPartsOutput = list::parts;
    list_multipart_uploads: ListMultipartUploadsInput -> ListMultipartUploadsOutput = list::uploads;
}
