"""What S3 promises of objects, beside the other ways to change files, and while nodes die."""

import base64
import hashlib
import json
import os
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
from botocore.exceptions import BotoCoreError, ClientError

from rig import MIB, PROGRAM, Cluster, User, begin_reply, eventually, read_reply, refusal, send_head


def listed(s3: Any, form: str, page_keys: int, **asked: str) -> list[str]:
    found: list[str] = []
    for page in s3.get_paginator(form).paginate(**asked, PaginationConfig={"PageSize": page_keys}):
        keys = [it["Key"] for it in page.get("Contents", [])]
        assert keys == sorted(keys)
        keys += [it["Prefix"] for it in page.get("CommonPrefixes", [])]
        assert len(keys) == page_keys or not page["IsTruncated"]
        found += sorted(keys)
    return found


def test_listings_match_a_sorted_list_of_keys(ada: User, bucket: str, tmp_path: Path) -> None:
    """The names have characters on both sides of the slash, by which S3's order differs from a folder's."""
    dice, keys = random.Random(1), []

    def grow(folder: str, depth: int) -> None:
        (tmp_path / "tree" / folder).mkdir()
        names = {"a" + "".join(dice.choices("a-.0", k=dice.randrange(4))) for _ in range(dice.choice([0, 2, 8]) if depth else 30)}
        keys.extend([] if names else [folder])
        for name in sorted(names):
            if depth < 3 and dice.random() < 0.5:
                grow(f"{folder}{name}/", depth + 1)
            else:
                (tmp_path / "tree" / folder / name).touch()
                keys.append(folder + name)

    grow("", 0)
    ada.pactfs("put", "-r", tmp_path / "tree", f"/{bucket}-tree")
    assert len(keys) > 100

    def some_start() -> str:
        key = dice.choice(keys)
        return key[: dice.randrange(len(key) + 1)] + dice.choice(["", "", "", "/", "-", "//", "/../"])

    for _ in range(150):
        prefix, after = dice.choice(["", some_start()]), dice.choice(["", some_start(), some_start()])
        delimiter, page_keys = dice.choice(["", "/", "/", "-", "a/"]), dice.choice([3, 17, 1000])
        cut = [(key, key.find(delimiter, len(prefix)) if delimiter else -1) for key in keys if key.startswith(prefix)]
        expected = sorted(it for it in {key if at < 0 else key[: at + len(delimiter)] for key, at in cut} if it > after)
        form, start = dice.choice([("list_objects", "Marker"), ("list_objects_v2", "StartAfter")])
        asked = {"Bucket": f"{bucket}-tree", "Prefix": prefix, "Delimiter": delimiter, start: after}
        assert listed(ada.s3, form, page_keys, **asked) == expected, asked


def test_a_prefix_goes_with_its_last_key_but_a_real_folder_stays(ada: User, bucket: str) -> None:
    ada.pactfs("mkdir", f"/{bucket}/real")
    keys = ["implied/deep/x", "marked/", "marked/x", "real/x"]
    for key in keys:
        ada.s3.put_object(Bucket=bucket, Key=key)
    assert ada.keys(bucket) == keys
    for key in ["implied/deep/x", "marked/x", "real/x"]:
        ada.s3.delete_object(Bucket=bucket, Key=key)
    assert ada.keys(bucket) == ["marked/", "real/"]


@pytest.mark.parametrize("closing", ["chmod 700", "setfacl -m u:eve:-", "setfacl -m d:o::-"])
def test_a_prefix_that_was_closed_outlasts_its_last_key(ada: User, bucket: str, closing: str) -> None:
    ada.pactfs("setfacl", "-m", "d:g:imaging:rX,d:o::rX", f"/{bucket}")
    keys = ["closed/x", "left/x"]
    for key in keys:
        ada.s3.put_object(Bucket=bucket, Key=key)
    ada.pactfs(*closing.split(), f"/{bucket}/closed")
    before = ada.pactfs("getfacl", f"/{bucket}/closed")
    for key in keys:
        ada.s3.delete_object(Bucket=bucket, Key=key)
    assert ada.keys(bucket) == ["closed/"]
    ada.s3.put_object(Bucket=bucket, Key="closed/y")
    assert ada.pactfs("getfacl", f"/{bucket}/closed") == before


@pytest.mark.parametrize(
    ("closing", "rights"),
    [
        ("chmod 600", "user::rw- group::--- other::---"),
        ("setfacl -m u:eve:-", "user::rw- user:eve:--- group::r-- mask::r-- other::r--"),
        ("chmod 444", "user::rw- group::r-- other::r--"),
    ],
)
def test_a_copy_in_parts_is_no_more_open_than_its_source(ada: User, bucket: str, closing: str, rights: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="x", Body=bytes(9 * MIB))
    ada.pactfs(*closing.split(), f"/{bucket}/x")
    # From 8 MiB up, boto3 copies in parts.
    replacing = {"Metadata": {"a": "b"}, "MetadataDirective": "REPLACE"}
    ada.s3.copy({"Bucket": bucket, "Key": "x"}, bucket, "copy", ExtraArgs=replacing)
    assert ada.s3.head_object(Bucket=bucket, Key="copy")["ETag"].endswith('-2"')
    shown = ada.pactfs("getfacl", f"/{bucket}/copy").decode().splitlines()
    assert [line for line in shown if line[:1] not in "#"] == rights.split()


def test_an_etag_and_metadata_never_describe_other_bytes(ada: User, bucket: str) -> None:
    def head(key: str) -> tuple[str, dict[str, str], str | None]:
        answer = ada.s3.head_object(Bucket=bucket, Key=key, ChecksumMode="ENABLED")
        return answer["ETag"], answer["Metadata"], answer.get("ChecksumCRC32")

    ada.s3.put_object(Bucket=bucket, Key="x", Body=b"one", Metadata={"a": "b"})
    ada.pactfs("cp", f"/{bucket}/x", f"/{bucket}/copy")
    ada.pactfs("mv", f"/{bucket}/x", f"/{bucket}/moved")
    assert head("moved") == (f'"{hashlib.md5(b"one").hexdigest()}"', {"a": "b"}, "emyG8Q==")
    assert head("copy")[1:] == ({"a": "b"}, None)
    ada.pactfs("chmod", "444", f"/{bucket}/copy")
    ada.s3.copy_object(Bucket=bucket, Key="protected", CopySource=f"{bucket}/copy")
    assert head("protected") == head("copy")
    seen = {head("moved")[0]}
    for content in [b"two", b"six"]:
        ada.put(f"/{bucket}/moved", content)
        etag, *rest = head("moved")
        assert etag not in seen and rest == [{}, None]
        seen.add(etag)


def test_a_backup_keeps_metadata(cluster: Cluster, ada: User, bucket: str, tmp_path: Path) -> None:
    ada.s3.put_object(Bucket=bucket, Key="x", Body=b"one", ContentEncoding="br", Metadata={"a": "b"})
    cluster.admin.pactfs("backup", "create", tmp_path / "vault")
    cluster.admin.pactfs("backup", "restore", tmp_path / "vault", f"/{bucket}", f"/{bucket}-back")
    restored = ada.s3.head_object(Bucket=f"{bucket}-back", Key="x")
    assert (restored["ContentEncoding"], restored["Metadata"]) == ("br", {"a": "b"})


def test_overwriting_keeps_a_private_file_private(ada: User, bucket: str) -> None:
    ada.put(f"/{bucket}/private", b"old")
    ada.pactfs("chmod", "600", f"/{bucket}/private")
    ada.s3.put_object(Bucket=bucket, Key="private", Body=b"new")
    ada.s3.put_object(Bucket=bucket, Key="open", Body=b"other")
    ada.s3.copy_object(Bucket=bucket, Key="private", CopySource=f"{bucket}/open")
    ada.s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/private")
    assert {ada.json("stat", f"/{bucket}/{name}")["mode"] for name in ["private", "copy"]} == {0o600}


def test_of_racing_conditional_writes_one_wins(cluster: Cluster, ada: User, bucket: str) -> None:
    with cluster.another_gateway() as (url, _), ThreadPoolExecutor(8) as threads:
        clients = [ada.client(), ada.client(url)] * 4

        def race(key: str, **condition: str) -> None:
            def put(nth: int) -> bytes | None:
                body = os.urandom(8)
                try:
                    clients[nth].put_object(Bucket=bucket, Key=key, Body=body, **condition)
                except ClientError as error:
                    assert error.response["Error"]["Code"] == "PreconditionFailed"
                    return None
                return body

            assert [body for body in threads.map(put, range(8)) if body] == [ada.read(bucket, key)]

        for key in [f"{n}/lock" for n in range(10)]:
            race(key, IfNoneMatch="*")
            race(key, IfMatch=ada.s3.head_object(Bucket=bucket, Key=key)["ETag"])


@pytest.mark.parametrize("rival", ["command", "job", "mount"])
@pytest.mark.parametrize("condition", ["If-Match", "If-None-Match"])
def test_a_conditional_write_sees_what_others_do_while_it_uploads(
    ada: User, bucket: str, tmp_path: Path, rival: str, condition: str
) -> None:
    path, wanted = f"/{bucket}/x", "*"
    if condition == "If-Match":
        wanted = ada.s3.put_object(Bucket=bucket, Key="x", Body=b"first")["ETag"]
    # The gateway asks for the body once it has found that the condition holds.
    headers = {condition: wanted, "Content-Length": "4", "Expect": "100-continue"}
    upload = send_head("PUT", ada.endpoint + path, ada.sign("PUT", ada.endpoint + path, {}) | headers)
    assert upload.recv(100).startswith(b"HTTP/1.1 100")
    if rival == "command":
        ada.put(path, b"rival")
    elif rival == "job":
        ada.put(f"/{bucket}/in", b"line\n")
        command = f"printf rival | pactfs put - {path}"
        spec = f'name = "j"\ninput = ["/{bucket}/in"]\noutput = "/{bucket}/out"\nmap.command = "{command}"'
        (tmp_path / "job.toml").write_text(spec)
        ada.pactfs("job", "run", tmp_path / "job.toml")
    else:
        with subprocess.Popen([PROGRAM, "mount", "--cluster", ada.file, tmp_path]) as mount:
            try:
                eventually(lambda: os.path.ismount(tmp_path))
                with open(tmp_path / bucket / "x", "r+b" if condition == "If-Match" else "wb") as file:
                    file.write(b"rival")
            finally:
                mount.terminate()
    upload.sendall(b"mine")
    assert read_reply(upload).code == "PreconditionFailed"
    assert ada.read(bucket, "x") == b"rival"


def test_a_download_keeps_its_version(ada: User, bucket: str) -> None:
    content, url = random.randbytes(48 * MIB), f"{ada.endpoint}/{bucket}/x"
    ada.put(f"/{bucket}/x", content)
    download = begin_reply(send_head("GET", url, ada.sign("GET", url, {})))
    ada.s3.put_object(Bucket=bucket, Key="x", Body=b"new")
    assert download.read() == content


def test_a_gateway_that_is_killed_leaves_no_part_of_an_object(cluster: Cluster, ada: User, bucket: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="old", Body=b"old")
    first, where = random.randbytes(5 * MIB), {"Bucket": bucket, "Key": "in parts"}
    with cluster.another_gateway() as (url, process):
        where["UploadId"] = ada.client(url).create_multipart_upload(**where)["UploadId"]
        parts = [ada.client(url).upload_part(**where, PartNumber=1, Body=first)]
        uploads = []
        for key in ["old", "new/x", f"in%20parts?partNumber=2&uploadId={where['UploadId']}"]:
            target = f"{url}/{bucket}/{key}"
            uploads.append(send_head("PUT", target, ada.sign("PUT", target, {"Content-Length": str(64 * MIB)})))
            # That is more than the sockets and the gateway can hold, so some of it is on datanodes.
            uploads[-1].sendall(random.randbytes(40 * MIB))
        process.kill()
    assert (ada.keys(bucket), ada.read(bucket, "old")) == (["old"], b"old")
    assert [part["PartNumber"] for part in ada.s3.list_parts(**where)["Parts"]] == [1]

    parts.append(ada.s3.upload_part(**where, PartNumber=2, Body=b"end"))
    done = {"Parts": [{"PartNumber": nth + 1, "ETag": part["ETag"]} for nth, part in enumerate(parts)]}
    etags = {ada.s3.complete_multipart_upload(**where, MultipartUpload=done)["ETag"] for _ in range(2)}
    assert ada.read(bucket, "in parts") == first + b"end" and len(etags) == 1
    assert refusal(ada.s3.list_parts, **where) == "NoSuchUpload"


def test_keys_links_and_uploads_outlast_a_coordinator(cluster: Cluster, ada: User, bucket: str) -> None:
    content, url, link = random.randbytes(24 * MIB), f"{ada.endpoint}/{bucket}/x", ada.share(f"/{bucket}")
    upload = send_head("PUT", url, ada.sign("PUT", url, {"Content-Length": str(len(content))}))
    upload.sendall(content[:-1])
    coordinator = ada.json("status")["coordinator"]
    cluster.command("kill", coordinator)
    upload.sendall(content[-1:])
    assert read_reply(upload).status == 200
    assert read_reply(send_head("GET", link + "x", {})).body == content
    cluster.command("up")


@pytest.mark.parametrize("laggard", [None, "dn2"])
def test_memory_does_not_grow_with_a_stream(cluster: Cluster, ada: User, bucket: str, laggard: str | None) -> None:
    """The body is one chunk, as Amazon's library for Go sends it."""
    piece, count = random.randbytes(MIB), 256
    with cluster.another_gateway("--threads", "4") as (endpoint, process):
        url = f"{endpoint}/{bucket}/x"
        head, tail = f"{count * MIB:x}\r\n".encode(), b"\r\n0\r\nx-amz-checksum-sha1:%s\r\n\r\n"
        sha1 = hashlib.sha1(piece * count).digest()
        tail %= base64.b64encode(sha1)
        headers = {
            "X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            "X-Amz-Trailer": "x-amz-checksum-sha1",
            "X-Amz-Decoded-Content-Length": str(count * MIB),
            "Content-Length": str(len(head) + count * MIB + len(tail)),
        }
        upload = send_head("PUT", url, ada.sign("PUT", url, headers))
        with ExitStack() as lagging:
            for nth, data in enumerate([head, *[piece] * count, tail]):
                if laggard and nth == 16:
                    cluster.command("pause", laggard)
                    lagging.callback(cluster.command, "resume", laggard)
                upload.sendall(data)
            assert read_reply(upload).status == 200
        assert hashlib.file_digest(begin_reply(send_head("GET", url, ada.sign("GET", url, {}))), "sha1").digest() == sha1
        status = dict(line.split(":") for line in Path(f"/proc/{process.pid}/status").read_text().splitlines())
        kib = {name: int(status[name].split()[0]) for name in ["VmHWM", "RssFile"]}
        # The pages of an unoptimised program's code are no part of it.
        assert kib["VmHWM"] - kib["RssFile"] < 64 * 1024
    ada.s3.delete_object(Bucket=bucket, Key="x")


def test_the_audit_log_names_the_user(cluster: Cluster, ada: User, eve: User, bucket: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="x", Body=b"x")
    ada.read(bucket, "x")
    refusal(eve.s3.get_object, Bucket=bucket, Key="x")

    def lines() -> set[tuple[str, str, str, str]]:
        records = map(json.loads, cluster.admin.pactfs("audit", "--path", f"/{bucket}/x", "--json").splitlines())
        return {(it["user"], it["via"], it["action"], it["outcome"]) for it in records if it["action"] != "gap"}

    done = {(ada.name, "gw1", "create", "done"), (ada.name, "gw1", "read", "done"), (eve.name, "gw1", "inspect", "refused")}
    eventually(lambda: done <= lines())


def test_a_counter_loses_no_update_while_nodes_die(cluster: Cluster, ada: User, bucket: str) -> None:
    """Each thread adds its own marks by compare-and-swap. A mark that was confirmed must stay, and none may be there twice."""
    ada.s3.put_object(Bucket=bucket, Key="marks")
    confirmed: list[str] = []
    stop = threading.Event()

    def add_marks(s3: Any) -> None:
        while not stop.is_set():
            mark = os.urandom(8).hex()
            with suppress(BotoCoreError, ClientError):
                old = s3.get_object(Bucket=bucket, Key="marks")
                s3.put_object(Bucket=bucket, Key="marks", Body=old["Body"].read() + f"{mark} ".encode(), IfMatch=old["ETag"])
                confirmed.append(mark)

    def await_progress() -> None:
        wanted = len(confirmed) + 10
        eventually(lambda: len(confirmed) >= wanted)

    with cluster.another_gateway() as (url, _), ThreadPoolExecutor(4) as threads:
        adding = [threads.submit(add_marks, ada.client(it, retries={"total_max_attempts": 1})) for it in [url, ada.endpoint] * 2]
        try:
            for node in ["gw1", "dn1", ada.json("status")["coordinator"]]:
                await_progress()
                cluster.command("kill", node)
                await_progress()
                cluster.command("start", node)
        finally:
            stop.set()
        # Later tests' keys must not name the other gateway, which the new coordinator may have heard from first.
        eventually(lambda: ada.share(f"/{bucket}").startswith(ada.endpoint))
    assert [thread.exception() for thread in adding] == [None] * 4
    marks = ada.read(bucket, "marks").decode().split()
    assert len(marks) == len(set(marks)) and set(confirmed) <= set(marks)
