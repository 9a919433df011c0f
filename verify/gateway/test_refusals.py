"""What must be refused gets S3's own error for it, and changes nothing."""

import base64
import hashlib
import resource
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, suppress

import pytest

from rig import MIB, PROGRAM, Cluster, User, eventually, fetch, read_reply, refusal, send_head

ONCE = {"total_max_attempts": 1}


@pytest.fixture
def kept(cluster: Cluster, ada: User, bucket: str) -> Iterator[str]:
    """The path of an object. Its bucket must be the same after the test."""
    ada.s3.put_object(Bucket=bucket, Key="kept", Body=b"kept")
    yield f"/{bucket}/kept"
    assert cluster.admin.pactfs("ls", f"/{bucket}").split() == [b"kept"]
    assert cluster.admin.pactfs("cat", f"/{bucket}/kept") == b"kept"


def test_a_bad_signature(ada: User, bucket: str, kept: str) -> None:
    url, good = ada.endpoint + kept, dict(ada.key)
    assert fetch(url, "PUT", body=b"x").code == fetch(url).code == "AccessDenied"
    assert fetch(url, "DELETE", ada.sign("GET", url, {})).code == "SignatureDoesNotMatch"
    link = ada.share(f"/{bucket}").split("/")[-2]
    for field, wrong, code in [
        ("secret_key", "wrong", "SignatureDoesNotMatch"),
        ("access_key", "stranger", "InvalidAccessKeyId"),
        ("access_key", good["id"] + "0" * 32, "InvalidAccessKeyId"),
        ("access_key", link, "InvalidAccessKeyId"),
    ]:
        ada.key = good | {field: wrong}
        assert ada.send("PUT", kept, body=b"x").code == code


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_presigned_url_does_only_what_was_signed(ada: User, bucket: str, kept: str, version: str) -> None:
    presign, where = ada.client(signature_version=version).generate_presigned_url, {"Bucket": bucket, "Key": "inbox"}
    assert fetch(presign("put_object", where), "PUT", {"x-amz-copy-source": kept}, b"").status == 403
    assert fetch(presign("put_object", where).replace("inbox", "kept"), "PUT", body=b"x").code == "SignatureDoesNotMatch"
    expiring = presign("get_object", where, ExpiresIn=1)
    eventually(lambda: fetch(expiring).code == "AccessDenied")


def test_a_key_that_has_expired(ada: User, kept: str) -> None:
    brief = User(ada.name, ada.file, "3s")
    eventually(lambda: brief.send("GET", kept).code == "ExpiredToken")
    assert [brief.send(method, kept, body=b"").code for method in ["PUT", "DELETE"]] == ["ExpiredToken"] * 2
    assert [key["id"] for key in ada.json("s3-key", "list")] == [ada.key["id"]]


@pytest.mark.parametrize("what", ["key", "user"])
def test_revoking_ends_a_key_and_its_upload(cluster: Cluster, ada: User, kept: str, what: str) -> None:
    other, url = User(ada.name, ada.file), ada.endpoint + kept
    upload = send_head("PUT", url, ada.sign("PUT", url, {"Content-Length": "2"}) | {"Expect": "100-continue"})
    assert upload.recv(100).startswith(b"HTTP/1.1 100")
    if what == "key":
        ada.pactfs("s3-key", "revoke", ada.key["access_key"])
    else:
        cluster.admin.pactfs("user", "revoke", ada.name)
        cluster.admin.pactfs("user", "add", ada.name, "--out", cluster.folder / "namesake.toml")
    upload.sendall(b"no")
    assert read_reply(upload).code == "InvalidAccessKeyId"
    assert [ada.send(method, kept, body=b"").code for method in ["GET", "PUT", "DELETE"]] == ["InvalidAccessKeyId"] * 3
    assert other.send("GET", kept).status == (200 if what == "key" else 403)


def test_a_key_that_can_be_no_path(ada: User, bucket: str, kept: str) -> None:
    for key in ["..", "../x", "a/../kept", "./kept", "/kept", "a//b", "a%00"]:
        for method in ["PUT", "GET", "DELETE"]:
            assert ada.send(method, f"/{bucket}/{key}", body=b"").code == "InvalidArgument", key
    assert ada.send("PUT", f"/{bucket}/x", {"x-amz-copy-source": f"/{bucket}/../{bucket}/kept"}, b"").code == "InvalidArgument"
    deleted = ada.s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "a/../kept"}, {"Key": "/kept"}]})
    assert [error["Code"] for error in deleted["Errors"]] == ["InvalidArgument"] * 2
    for path, code in [("/.pactfs/x", "InvalidBucketName"), ("/../x", "InvalidBucketName"), (f"{kept}/x", "PathConflict")]:
        assert ada.send("PUT", path, body=b"x").code == code
    assert ada.send("PUT", f"/{bucket}-absent/x", body=b"x").code == "NoSuchBucket"


def test_a_symbolic_link_that_leads_out_of_its_bucket(ada: User, bucket: str, kept: str) -> None:
    top = f"{bucket}-links"
    ada.put(f"/{top}/real", b"real")
    for name, target in [("up", f"..{kept}"), ("out", kept), ("folder", f"/{bucket}"), ("in", "real"), ("far", f"/{top}/real")]:
        ada.pactfs("ln", "-s", target, f"/{top}/{name}")
    ada.pactfs("ln", "-s", "loop", f"/{top}/loop")
    for key in ["up", "out", "folder/kept", "folder/new"]:
        assert [ada.send(method, f"/{top}/{key}", body=b"").code for method in ["GET", "PUT"]] == ["AccessDenied"] * 2
        assert refusal(ada.s3.copy_object, Bucket=top, Key="copy", CopySource=f"{top}/{key}") == "AccessDenied"
    assert ada.send("DELETE", f"/{top}/folder/kept").code == ada.send("GET", f"/{top}?prefix=folder%2F").code == "AccessDenied"
    assert {key: ada.read(top, key) for key in ada.keys(top)} == dict.fromkeys(["far", "in", "real"], b"real")


@pytest.mark.parametrize("size", [10, 3 * MIB])
def test_a_body_that_is_cut_short_or_has_the_wrong_checksum(ada: User, bucket: str, kept: str, size: int) -> None:
    body, url = bytes(size), ada.endpoint + kept
    upload = send_head("PUT", url, ada.sign("PUT", url, {"Content-Length": str(size + 1)}))
    upload.sendall(body)
    upload.shutdown(socket.SHUT_WR)
    assert read_reply(upload).code == "IncompleteBody"

    other_md5 = {"Content-MD5": base64.b64encode(hashlib.md5(b"other").digest()).decode()}
    for headers, code in [
        (other_md5, "BadDigest"),
        ({"Content-MD5": "short"}, "InvalidDigest"),
        ({"X-Amz-Content-SHA256": hashlib.sha256(b"other").hexdigest()}, "XAmzContentSHA256Mismatch"),
        *(({f"x-amz-checksum-{name}": "AAAAAA=="}, "BadDigest") for name in ["crc32", "crc32c", "crc64nvme", "sha1", "sha256"]),
    ]:
        assert ada.send("PUT", kept, headers, body).code == ada.send("PUT", f"/{bucket}/new/x", headers, body).code == code

    chunked = {"X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer": "x-amz-checksum-crc32"}
    for stated, end, code in [
        (size, b"0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", "BadDigest"),
        (size, b"0\r\n\r\n", "IncompleteBody"),
        (size + 1, b"", "IncompleteBody"),
    ]:
        headers = chunked | {"X-Amz-Decoded-Content-Length": str(stated)}
        assert ada.send("PUT", kept, headers, b"%x\r\n%s\r\n%s" % (size, body, end)).code == code
    deletion = b"<Delete><Object><Key>kept</Key></Object></Delete>"
    assert ada.send("POST", f"/{bucket}?delete=", other_md5, deletion).code == "BadDigest"
    other_hash = {"X-Amz-Content-SHA256": hashlib.sha256(b"other").hexdigest()}
    assert ada.send("POST", f"/{bucket}?delete=", other_hash, deletion).code == "XAmzContentSHA256Mismatch"


def test_a_refusal_that_leaves_a_body_unread_says_that_the_connection_ends(ada: User, kept: str) -> None:
    reply = ada.send("PUT", kept, {"If-None-Match": "*", "Content-Length": "1", "Expect": "100-continue"})
    assert (reply.code, reply.headers.get("connection")) == ("PreconditionFailed", "close")


def test_a_request_past_a_stated_size(ada: User, bucket: str, kept: str) -> None:
    assert ada.send("PUT", kept, {"Content-Length": str((5 << 30) + 1)}).code == "EntityTooLarge"
    assert ada.send("PUT", kept, {"x-amz-meta-a": "x" * 2048}, b"x").code == "MetadataTooLarge"
    for key in ["x" * 256, "x/" * 512 + "x"]:
        assert ada.send("PUT", f"/{bucket}/{key}", body=b"x").code == "KeyTooLongError"
    assert refusal(ada.s3.delete_objects, Bucket=bucket, Delete={"Objects": [{"Key": "kept"}] * 1001}) == "MalformedXML"
    assert ada.send("POST", f"/{bucket}?delete=", body=b" " * (4 * MIB + 1)).code == "MaxMessageLengthExceeded"

    where = {"Bucket": bucket, "Key": "kept"}
    where["UploadId"] = ada.s3.create_multipart_upload(**where)["UploadId"]
    assert refusal(ada.s3.upload_part, **where, PartNumber=10_001) == "InvalidArgument"
    parts = [{"PartNumber": n, "ETag": ada.s3.upload_part(**where, PartNumber=n, Body=b"x")["ETag"]} for n in [1, 2]]
    assert refusal(ada.s3.complete_multipart_upload, **where, MultipartUpload={"Parts": parts}) == "EntityTooSmall"


def test_requests_past_a_stated_rate(cluster: Cluster, ada: User, eve: User, bucket: str, kept: str) -> None:
    with cluster.another_gateway("--rate", "1") as (url, _), ThreadPoolExecutor(16) as threads:
        headers = ada.sign("GET", url + kept, {})
        eventually(lambda: "SlowDown" in threads.map(lambda _: fetch(url + kept, headers=headers).code, range(16)))
        assert eve.client(url, retries=ONCE).list_buckets()

    url, uploads = ada.endpoint + kept, []
    for _ in range(256):
        uploads.append(send_head("PUT", url, ada.sign("PUT", url, {"Content-Length": "1"}) | {"Expect": "100-continue"}))
        assert uploads[-1].recv(100).startswith(b"HTTP/1.1 100")
    assert ada.send("DELETE", kept).code == "SlowDown"
    assert eve.send("GET", "/").status == 200
    for upload in uploads:
        upload.close()
    eventually(lambda: ada.send("GET", kept).status == 200)


def test_a_quota(cluster: Cluster, ada: User, bucket: str, kept: str) -> None:
    cluster.admin.pactfs("quota", "set", "--user", ada.name, "--bytes", "1MiB")
    assert refusal(ada.s3.put_object, Bucket=bucket, Key="kept", Body=bytes(2 * MIB)) == "QuotaExceeded"
    where = {"Bucket": bucket, "Key": "parts"}
    where["UploadId"] = ada.s3.create_multipart_upload(**where)["UploadId"]
    assert refusal(ada.s3.upload_part, **where, PartNumber=1, Body=bytes(2 * MIB)) == "QuotaExceeded"
    # The parts and the object never count together.
    parts = [{"PartNumber": 1, "ETag": ada.s3.upload_part(**where, PartNumber=1, Body=bytes(900_000))["ETag"]}]
    ada.s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})
    ada.s3.delete_object(Bucket=bucket, Key="parts")


@pytest.mark.parametrize("who", ["eve", "admin"])
def test_another_user_reaches_nothing(cluster: Cluster, ada: User, eve: User, bucket: str, kept: str, who: str) -> None:
    s3, own, where = (eve if who == "eve" else cluster.admin).s3, eve.name, {"Bucket": bucket, "Key": "kept"}
    s3.create_bucket(Bucket=own)
    assert bucket not in [it["Name"] for it in s3.list_buckets()["Buckets"]]
    for call in [s3.get_object, s3.put_object, s3.delete_object, s3.create_multipart_upload]:
        assert refusal(call, **where) == refusal(call, Bucket=bucket, Key="absent") == "AccessDenied"
    assert refusal(s3.list_objects_v2, Bucket=bucket) == "AccessDenied"
    assert refusal(s3.delete_bucket, Bucket=bucket) in ["AccessDenied", "BucketNotEmpty"]
    assert refusal(s3.copy_object, Bucket=own, Key="x", CopySource=kept) == "AccessDenied"
    mine = {"Bucket": own, "Key": "x", "UploadId": s3.create_multipart_upload(Bucket=own, Key="x")["UploadId"]}
    assert refusal(s3.upload_part_copy, **mine, PartNumber=1, CopySource=kept) == "AccessDenied"

    where["UploadId"] = ada.s3.create_multipart_upload(**where)["UploadId"]
    assert refusal(s3.list_parts, **where) == refusal(s3.abort_multipart_upload, **where) == "NoSuchUpload"
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    with pytest.raises(AssertionError, match="has no key or link"):
        eve.pactfs("s3-key", "revoke", ada.key["id"])
    assert [key["user"] for key in eve.json("s3-key", "list")] == [eve.name]


def test_what_is_not_offered(ada: User, bucket: str, kept: str) -> None:
    for name, value in [("x-amz-server-side-encryption", "AES256"), ("x-amz-acl", "public-read"), ("x-amz-tagging", "a=b")]:
        assert ada.send("PUT", kept, {name: value}, b"x").code == "NotImplemented"
    assert ada.send("DELETE", f"{kept}?versionId=1").code == ada.send("GET", f"/{bucket}?policy=").code == "NotImplemented"
    form = {"Content-Type": "multipart/form-data; boundary=x"}
    assert fetch(f"{ada.endpoint}/{bucket}", "POST", form, b"--x--").code == "NotImplemented"


def test_a_gateway_takes_only_its_own_kind_of_key_and_that_gives_nothing(cluster: Cluster) -> None:
    def complaint(*words: str) -> str:
        done = subprocess.run([PROGRAM, *words], capture_output=True, text=True, timeout=60)
        assert done.returncode == 1
        return done.stderr

    own = f"{cluster.folder}/nodes/gw1.toml"
    assert "not a gateway's file" in complaint("gateway", "--config", str(cluster.admin.file))
    assert "only on loopback" in complaint("gateway", "--config", own, "--listen", "0.0.0.0:0")
    for command in ["ls /", "mkdir /x", "s3-key list", "s3-key add", "user list", "snapshot list"]:
        assert "may not" in complaint(*command.split(), "--cluster", own), command


def test_connections_that_show_no_key_give_way(cluster: Cluster, ada: User, kept: str) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster.another_gateway() as (url, _), ExitStack() as stack, ThreadPoolExecutor(1) as thread:
        upload = send_head("PUT", url + kept, ada.sign("PUT", url + kept, {"Content-Length": "4"}) | {"Expect": "100-continue"})
        assert upload.recv(100).startswith(b"HTTP/1.1 100")
        strangers = [stack.enter_context(send_head("HEAD", url + kept, {})) for _ in range(4095)]
        reading = thread.submit(fetch, url + kept, headers=ada.sign("GET", url + kept, {}))
        # So no stranger is closed for its silence.
        while wait([reading], timeout=1).not_done:
            for stranger in strangers:
                with suppress(ConnectionError):
                    stranger.sendall(b"HEAD / HTTP/1.1\r\n\r\n")
        assert reading.result().body == b"kept"
        upload.sendall(b"kept")
        assert read_reply(upload).status == 200
