"""A write changes its own key and no other, and opens nothing to anybody."""

import os
import random
import socket
import subprocess
from pathlib import Path

import pytest

from rig import MIB, PROGRAM, Cluster, User, eventually, read_reply, refusal, send_head


def begin_put(user: User, path: str, size: int = 1, **conditions: str) -> socket.socket:
    """The gateway has looked at the key when this returns."""
    url, headers = user.endpoint + path, {"Content-Length": str(size), "Expect": "100-continue"}
    upload = send_head("PUT", url, user.sign("PUT", url, {}) | headers | conditions)
    assert upload.recv(100).startswith(b"HTTP/1.1 100")
    return upload


def finish(upload: socket.socket) -> int:
    upload.sendall(b"x")
    return read_reply(upload).status


@pytest.mark.parametrize("link", ["ln", "ln -s"])
def test_a_link_that_is_made_during_an_upload_is_replaced_and_keeps_its_permissions(ada: User, bucket: str, link: str) -> None:
    ada.put(f"/{bucket}/real", b"kept")
    ada.pactfs("chmod", "600", f"/{bucket}/real")
    ada.pactfs("setfacl", "-m", "u:eve:r", f"/{bucket}/real")
    upload = begin_put(ada, f"/{bucket}/x")
    ada.pactfs(*link.split(), f"/{bucket}/real", f"/{bucket}/x")
    assert finish(upload) == 200
    assert (ada.read(bucket, "real"), ada.read(bucket, "x")) == (b"kept", b"x")
    real, new = (ada.pactfs("getfacl", f"/{bucket}/{key}").splitlines()[1:] for key in ["real", "x"])
    assert real == new


def test_no_write_goes_through_a_link_to_a_folder(ada: User, bucket: str) -> None:
    ada.put(f"/{bucket}/run42/x", b"kept")
    upload = begin_put(ada, f"/{bucket}/current/x")
    ada.pactfs("ln", "-s", "run42", f"/{bucket}/current")
    assert finish(upload) == 403
    assert refusal(ada.s3.copy_object, Bucket=bucket, Key="current/x", CopySource=f"{bucket}/run42/x") == "AccessDenied"
    assert refusal(ada.s3.delete_object, Bucket=bucket, Key="current/x") == "AccessDenied"
    assert (ada.keys(bucket), ada.read(bucket, "current/x")) == (["run42/x"], b"kept")


def test_new_metadata_reaches_no_other_name(ada: User, bucket: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="a", Body=b"x", Metadata={"of": "a"})
    ada.pactfs("ln", f"/{bucket}/a", f"/{bucket}/b")
    ada.s3.copy_object(Bucket=bucket, Key="b", CopySource=f"{bucket}/b", Metadata={"of": "b"}, MetadataDirective="REPLACE")
    assert [(ada.read(bucket, key), ada.s3.head_object(Bucket=bucket, Key=key)["Metadata"]["of"]) for key in "ab"] == [
        (b"x", "a"),
        (b"x", "b"),
    ]


def test_what_replaces_a_link_into_a_closed_folder_is_closed(ada: User, eve: User) -> None:
    top = ada.name
    ada.put(f"/{top}/closed/x", b"x")
    ada.pactfs("ln", "-s", "closed/x", f"/{top}/link")
    ada.pactfs("chmod", "700", f"/{top}/closed")
    ada.s3.copy_object(Bucket=top, Key="link", CopySource=f"{top}/link", MetadataDirective="REPLACE")
    assert (ada.read(top, "link"), refusal(eve.s3.get_object, Bucket=top, Key="link")) == (b"x", "AccessDenied")


def test_what_replaces_a_link_keeps_its_extended_attributes(ada: User, bucket: str, tmp_path: Path) -> None:
    ada.put(f"/{bucket}/a", b"old")
    ada.pactfs("ln", f"/{bucket}/a", f"/{bucket}/b")
    with subprocess.Popen([PROGRAM, "mount", "--cluster", ada.file, tmp_path]) as mount:
        try:
            eventually(lambda: os.path.ismount(tmp_path))
            os.setxattr(tmp_path / bucket / "a", "user.sample", b"42")
            ada.s3.put_object(Bucket=bucket, Key="b", Body=b"new")
            assert os.getxattr(tmp_path / bucket / "b", "user.sample") == b"42"
        finally:
            mount.terminate()


def test_an_upload_over_a_link_that_may_not_be_replaced_is_refused_at_its_start(ada: User, eve: User) -> None:
    ada.put(f"/{ada.name}/a", b"old")
    ada.pactfs("chmod", "666", f"/{ada.name}/a")
    eve.s3.create_multipart_upload(Bucket=ada.name, Key="a")
    ada.pactfs("ln", f"/{ada.name}/a", f"/{ada.name}/b")
    assert refusal(eve.s3.create_multipart_upload, Bucket=ada.name, Key="a") == "AccessDenied"


def test_an_upload_over_anothers_link_in_a_sticky_folder_is_refused_at_its_start(ada: User, eve: User) -> None:
    top, keys = ada.name, ["hard", "soft", "dangling"]
    ada.put(f"/{top}/a", b"old")
    ada.pactfs("chmod", "666", f"/{top}/a")
    ada.pactfs("chmod", "1777", f"/{top}")
    ada.pactfs("ln", f"/{top}/a", f"/{top}/hard")
    ada.pactfs("ln", "-s", "a", f"/{top}/soft")
    ada.pactfs("ln", "-s", "nowhere", f"/{top}/dangling")
    before = ada.pactfs("ls", "-l", f"/{top}")
    for key in keys:
        assert refusal(eve.s3.create_multipart_upload, Bucket=top, Key=key) == "AccessDenied"
        ada.s3.create_multipart_upload(Bucket=top, Key=key)
    assert ada.pactfs("ls", "-l", f"/{top}") == before


def test_the_folders_that_go_with_a_key_are_those_that_its_commit_made(ada: User, bucket: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="emptied/old")
    uploads = [begin_put(ada, f"/{bucket}/{folder}/x") for folder in ["put", "emptied"]]
    ada.s3.put_object(Bucket=bucket, Key="put/")
    ada.s3.delete_object(Bucket=bucket, Key="emptied/old")
    assert [finish(upload) for upload in uploads] == [200, 200]
    ada.s3.put_object(Bucket=bucket, Key="out/_temporary/0/")
    for key in ["put/x", "emptied/x", "out/_temporary/0/"]:
        ada.s3.delete_object(Bucket=bucket, Key=key)
    assert ada.keys(bucket) == ["put/"]


@pytest.mark.parametrize("setting", ["set-copies 2", "quota set --bytes 1GiB --folder"])
def test_a_prefix_that_was_given_a_setting_outlasts_its_last_key(cluster: Cluster, ada: User, bucket: str, setting: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="a/x")
    cluster.admin.pactfs(*setting.split(), f"/{bucket}/a")
    ada.s3.delete_object(Bucket=bucket, Key="a/x")
    assert ada.keys(bucket) == ["a/"]


@pytest.mark.parametrize("size", [1, 9 * MIB])
@pytest.mark.parametrize("closing", ["setfacl -x g:imaging", "chown :clinic"])
def test_a_copy_lets_in_those_whom_its_source_does_and_no_others(cluster: Cluster, size: int, closing: str) -> None:
    """From 8 MiB up, boto3 copies in parts."""
    ada = cluster.add_user("ada", "staff", "clinic")
    readers = [cluster.add_user(group, group) for group in ["staff", "clinic", "imaging"]]
    top, key = ada.name, {"Bucket": ada.name, "Key": "x"}
    ada.pactfs("mkdir", f"/{top}")
    if closing.startswith("setfacl"):
        ada.pactfs("setfacl", "-m", "d:g:imaging:rX", f"/{top}")
    ada.s3.put_object(**key, Body=bytes(size))
    ada.pactfs("chmod", "640", f"/{top}/x")
    ada.pactfs(*closing.split(), f"/{top}/x")
    ada.s3.copy(key, top, "copy")
    source, copy = ([user.send("HEAD", f"/{top}/{name}").status for user in readers] for name in ["x", "copy"])
    assert copy == source and sorted(source) == [200, 403, 403]


def test_a_copy_of_a_closed_folders_key_is_closed(ada: User, bucket: str) -> None:
    ada.s3.put_object(Bucket=bucket, Key="closed/")
    ada.pactfs("chmod", "700", f"/{bucket}/closed")
    ada.s3.copy_object(Bucket=bucket, Key="copy/", CopySource=f"{bucket}/closed/")
    assert ada.json("stat", f"/{bucket}/copy")["mode"] == 0o700


def test_a_conditional_write_that_loses_beside_restarts_is_told_so(cluster: Cluster, ada: User, bucket: str) -> None:
    """Its blocks need new receipts, so its commit takes two requests."""
    uploads = [begin_put(ada, f"/{bucket}/x", 5 * MIB + 1, **{"If-None-Match": "*"}) for _ in range(4)]
    for upload in uploads:
        upload.sendall(bytes(5 * MIB))
    for node in ["dn1", "dn2"]:
        cluster.command("kill", node)
        cluster.command("start", node)
    for upload in uploads:
        upload.sendall(b"x")
    assert sorted(read_reply(upload).status for upload in uploads) == [200, 412, 412, 412]


def test_an_object_of_more_blocks_than_one_commit_holds_is_completed_and_copied(ada: User, bucket: str) -> None:
    def join(key: str, sources: list[str]) -> None:
        where, parts = {"Bucket": bucket, "Key": key}, []
        where["UploadId"] = ada.s3.create_multipart_upload(**where)["UploadId"]
        for number, source in enumerate(sources, 1):
            copied = ada.s3.upload_part_copy(**where, PartNumber=number, CopySource=f"{bucket}/{source}")
            parts.append({"PartNumber": number, "ETag": copied["CopyPartResult"]["ETag"]})
        ada.s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})

    seed = random.randbytes(16 * MIB)
    for key, content in [("seed", seed), ("end", b"end"), ("genome", b"old"), ("copy", b"old")]:
        ada.s3.put_object(Bucket=bucket, Key=key, Body=content)
    ada.pactfs("chmod", "600", f"/{bucket}/genome")
    join("gib", ["seed"] * 64)
    # To overwrite a file takes no right to write its folder.
    ada.pactfs("chmod", "500", f"/{bucket}")
    join("genome", ["gib"] * 100 + ["end"])
    ada.s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/genome")
    ada.pactfs("chmod", "700", f"/{bucket}")
    for key in ["genome", "copy"]:
        for wanted, content in [("-5", seed[-2:] + b"end"), (f"{(37 << 30) - 2}-{(37 << 30) + 1}", seed[-2:] + seed[:2])]:
            assert ada.s3.get_object(Bucket=bucket, Key=key, Range=f"bytes={wanted}")["Body"].read() == content
    assert ada.json("stat", f"/{bucket}/genome")["mode"] == 0o600
    ada.pactfs("rm", "-r", f"/{bucket}")
