"""A request is done as it says, or is refused and changes nothing. botocore's model says what a request can say."""

import base64
import hashlib
import io
from typing import Any
from urllib.parse import urlencode

import pytest
from botocore import xform_name
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from botocore.utils import ArgumentGenerator

from rig import User, fetch, read_reply, refusal, send_head

OFFERED = """ListBuckets CreateBucket DeleteBucket HeadBucket GetBucketLocation GetBucketVersioning ListObjects ListObjectsV2
    ListObjectVersions GetObject HeadObject GetObjectTagging PutObject CopyObject DeleteObject DeleteObjects CreateMultipartUpload
    UploadPart UploadPartCopy CompleteMultipartUpload AbortMultipartUpload ListParts ListMultipartUploads""".split()


def presigned(user: User, method: str, path: str, query: dict[str, str]) -> str:
    """As Amazon's SDK for JavaScript makes it, with the headers in the query."""
    request = AWSRequest(method, f"{user.endpoint}{path}?{urlencode(query)}")
    S3SigV4QueryAuth(Credentials(user.key["access_key"], user.key["secret_key"]), "s3", "us-east-1").add_auth(request)
    return str(request.url)


def test_no_operation_that_is_not_offered_succeeds_or_changes_anything(ada: User, bucket: str) -> None:
    s3 = ada.client(parameter_validation=False, inject_host_prefix=False, retries={"total_max_attempts": 1})
    model, empty, wrong = s3.meta.service_model, f"{bucket}-empty", []
    # Its request is that of ListBuckets, which Amazon tells apart by the host.
    others = set(model.operation_names) - {*OFFERED, "ListDirectoryBuckets"}
    assert len(others) > 90
    for name in sorted(others):
        s3.create_bucket(Bucket=empty)
        s3.put_object(Bucket=bucket, Key="x", Body=b"kept")
        shape = model.operation_model(name).input_shape
        made_up = ArgumentGenerator(use_member_names=True).generate_skeleton(shape)
        arguments = {member: b"x" if made_up[member] is None else made_up[member] for member in shape.required_members}
        arguments |= {"Bucket": bucket, "Key": "x"} if "Key" in arguments else {"Bucket": empty} if "Bucket" in arguments else {}
        try:
            getattr(s3, xform_name(name))(**arguments)
            wrong.append(f"{name} succeeded")
        except ClientError as error:
            wrong += [] if error.response["Error"]["Code"] == "NotImplemented" else [f"{name}: {error}"]
        if (ada.send("GET", f"/{bucket}/x").body, ada.send("HEAD", f"/{empty}").status) != (b"kept", 200):
            wrong.append(f"{name} changed something")
    assert wrong == []


@pytest.mark.parametrize(
    ("method", "query", "headers"),
    [
        ("PUT", "?uploadId=x", {}),
        ("PUT", "?partNumber=1", {}),
        ("PUT", "?invented=1", {}),
        ("PUT", "?x-id=RenameObject", {}),
        ("PUT", "", {"x-amz-invented": "1"}),
        ("PUT", "", {"x-amz-copy-source-range": "bytes=0-1"}),
        ("PUT", "", {"Content-Range": "bytes 2-3/4"}),
        ("PUT", "", {"x-amz-copy-source": "BUCKET/other", "x-amz-copy-source-range": "bytes=0-1"}),
        ("PUT", "", {"x-amz-copy-source": "BUCKET/other", "x-amz-metadata-directive": "MERGE"}),
        ("PUT", "", {"x-amz-copy-source": "BUCKET/other", "x-amz-source-expected-bucket-owner": "1"}),
        ("POST", "?uploads=", {"If-None-Match": "*"}),
        ("DELETE", "?invented=1", {}),
        ("DELETE", "", {"If-None-Match": "*"}),
        ("DELETE", "", {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}),
        ("GET", "?invented=", {}),
    ],
)
def test_what_an_operation_does_not_understand_is_refused(
    ada: User, bucket: str, method: str, query: str, headers: dict[str, str]
) -> None:
    for key in ["x", "other"]:
        ada.s3.put_object(Bucket=bucket, Key=key, Body=key.encode())
    headers = {name: value.replace("BUCKET", bucket) for name, value in headers.items()}
    assert ada.send(method, f"/{bucket}/x{query}", headers, b"").code == "NotImplemented"
    assert ada.read(bucket, "x") == b"x"


def test_what_clients_add_with_no_meaning_is_let_pass(ada: User, bucket: str) -> None:
    usual = {"x-amz-api-version": "2006-03-01", "x-amz-te": "append-md5"}
    usual |= {"x-amz-request-payer": "requester", "x-amz-acl": "private"}
    assert ada.send("PUT", f"/{bucket}/x?x-id=PutObject", usual, b"x").status == 200
    assert ada.send("GET", f"/{bucket}/x?someRandomSeed=0.5", usual).body == b"x"


def test_a_presigned_urls_parameters_count_as_headers(ada: User, bucket: str) -> None:
    def put(query: dict[str, str], body: bytes) -> Any:
        return fetch(presigned(ada, "PUT", f"/{bucket}/x", query), "PUT", body=body)

    # That SDK signs the checksum of the body that it has not been given.
    assert put({"x-amz-checksum-crc32": "AAAAAA==", "x-amz-sdk-checksum-algorithm": "CRC32"}, b"any").status == 200
    assert put({"x-amz-checksum-sha256": base64.b64encode(hashlib.sha256().digest()).decode()}, b"any").status == 200
    stated = {"x-amz-checksum-sha256": base64.b64encode(hashlib.sha256(b"hello").digest()).decode(), "x-amz-meta-sample": "42"}
    assert (put(stated, b"hello").status, put(stated, b"jello").code) == (200, "BadDigest")
    for query in [{"x-amz-copy-source": f"{bucket}/other"}, {"x-amz-acl": "public-read"}, {"x-amz-object-lock-legal-hold": "ON"}]:
        assert put(query, b"").code == "NotImplemented"
    # Version 2 does not sign its query.
    url = ada.client(signature_version="s3").generate_presigned_url("put_object", {"Bucket": bucket, "Key": "x"})
    assert fetch(url + "&x-amz-meta-sample=43", "PUT", body=b"").code == "AccessDenied"
    assert (ada.read(bucket, "x"), ada.s3.head_object(Bucket=bucket, Key="x")["Metadata"]) == (b"hello", {"sample": "42"})


def test_a_presigned_put_of_version_2_may_state_its_type_and_its_md5(ada: User, bucket: str) -> None:
    md5 = base64.b64encode(hashlib.md5(b"x").digest()).decode()
    asked = {"Bucket": bucket, "Key": "x", "ContentType": "text/csv", "ContentMD5": md5}
    url = ada.client(signature_version="s3").generate_presigned_url("put_object", asked)
    assert fetch(url, "PUT", {"Content-Type": "text/csv", "Content-MD5": md5}, b"x").status == 200


def test_a_body_has_a_length_or_comes_in_chunks(ada: User, bucket: str) -> None:
    upload = ada.s3.create_multipart_upload(Bucket=bucket, Key="x")["UploadId"]
    assert ada.send("PUT", f"/{bucket}/x?partNumber=1&uploadId={upload}").status == 411
    connection = send_head("PUT", presigned(ada, "PUT", f"/{bucket}/x", {}), {"Transfer-Encoding": "chunked"})
    connection.sendall(b"4\r\nkept\r\n0\r\n\r\n")
    assert read_reply(connection).status == 200
    assert ada.send("PUT", f"/{bucket}/x").code == "MissingContentLength"
    assert ada.read(bucket, "x") == b"kept"


def test_a_header_on_several_lines_is_one_list(ada: User, bucket: str) -> None:
    url = f"{ada.endpoint}/{bucket}/x"
    signed = ada.sign("PUT", url, {"Content-Encoding": "gzip,br"})
    lines = signed | {"Content-Encoding": "gzip", "content-encoding": "br", "Content-Length": "0"}
    assert read_reply(send_head("PUT", url, lines)).status == 200
    assert ada.s3.head_object(Bucket=bucket, Key="x")["ContentEncoding"] == "gzip,br"


def test_an_answer_in_place_of_100_continue_ends_its_connection(ada: User, bucket: str) -> None:
    """Some releases of botocore take that answer for the connection's next one too."""
    reply = ada.send("PUT", f"/{bucket}/x", {"Expect": "100-continue"}, b"")
    assert (reply.status, reply.headers.get("connection")) == (200, "close")
    assert "connection" not in ada.s3.put_object(Bucket=bucket, Key="x", Body=io.BytesIO(b"x"))["ResponseMetadata"]["HTTPHeaders"]


def test_a_conditional_deletion_of_what_is_gone_loses(ada: User, bucket: str) -> None:
    etag = ada.s3.put_object(Bucket=bucket, Key="x", Body=b"x")["ETag"]
    ada.s3.delete_object(Bucket=bucket, Key="x", IfMatch=etag)
    assert refusal(ada.s3.delete_object, Bucket=bucket, Key="x", IfMatch=etag) == "PreconditionFailed"
    ada.s3.put_object(Bucket=bucket, Key="x/y")
    assert refusal(ada.s3.delete_object, Bucket=bucket, Key="x", IfMatch="*") == "PreconditionFailed"
    deleted = ada.s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "gone", "ETag": etag}, {"Key": "gone/"}]})
    assert [(it["Key"], it["Code"]) for it in deleted["Errors"]] == [("gone", "PreconditionFailed")]
