"""What sync tools rest on: a listing is whole or fails, and whatever they compare changes with the bytes."""

import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from rig import PROGRAM, User, eventually, fetch, read_reply, refusal, run, send_head


def test_a_closed_folder_fails_the_listing_that_would_show_it_empty(ada: User, eve: User) -> None:
    top = ada.name
    for key in ["a", "closed/x", "z/x"]:
        ada.put(f"/{top}/{key}", b"x")
    ada.pactfs("chmod", "700", f"/{top}/closed")
    assert refusal(eve.s3.list_objects_v2, Bucket=top) == "AccessDenied"
    assert refusal(eve.s3.list_objects_v2, Bucket=top, StartAfter="closed/a") == "AccessDenied"
    first = eve.s3.list_objects_v2(Bucket=top, MaxKeys=1)
    assert ([it["Key"] for it in first["Contents"]], first["IsTruncated"]) == (["a"], True)
    assert [it["Prefix"] for it in eve.s3.list_objects_v2(Bucket=top, Delimiter="/")["CommonPrefixes"]] == ["closed/", "z/"]
    assert [it["Key"] for it in eve.s3.list_objects_v2(Bucket=top, StartAfter="closed0")["Contents"]] == ["z/x"]


def test_a_link_into_a_closed_folder_is_still_listed(ada: User, eve: User) -> None:
    ada.put(f"/{ada.name}/closed/x", b"x")
    ada.pactfs("ln", "-s", "closed/x", f"/{ada.name}/link")
    ada.pactfs("chmod", "700", f"/{ada.name}/closed")
    assert [it["Key"] for it in eve.s3.list_objects_v2(Bucket=ada.name, Delimiter="/").get("Contents", [])] == ["link"]
    assert refusal(eve.s3.get_object, Bucket=ada.name, Key="link") == "AccessDenied"


@pytest.mark.parametrize("name", [".pactfs-draft-0123456789abcdef", ".spark-staging-1"])
def test_anothers_unfinished_work_fails_no_listing(ada: User, eve: User, name: str) -> None:
    for key in ["a", f"{name}/x"]:
        ada.put(f"/{ada.name}/{key}", b"x")
    ada.pactfs("chmod", "700", f"/{ada.name}/{name}")
    assert (eve.keys(ada.name), ada.keys(ada.name)) == (["a"], [f"{name}/x", "a"])
    assert "CommonPrefixes" not in eve.s3.list_objects_v2(Bucket=ada.name, Delimiter="/")


def test_keys_that_are_too_long_to_fetch_are_listed(ada: User, bucket: str) -> None:
    keys = [("d" * 250 + "/") * 5 + name for name in "ab"]
    for key in keys:
        ada.put(f"/{bucket}/{key}", b"x")
    pages = ada.s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, PaginationConfig={"PageSize": 1})
    assert [it["Key"] for page in pages for it in page.get("Contents", [])] == keys


def rclone_from(link: str, to: Path) -> int:
    command = ["rclone", "--config", "/dev/null", "--retries", "1", "copy", "--http-url", link, ":http:", str(to)]
    return subprocess.run(command, timeout=900).returncode


def test_a_links_page_has_all_of_its_folder(ada: User, tmp_path: Path) -> None:
    for number in range(5000):
        (tmp_path / f"{number:04}").touch()
    ada.pactfs("put", "-r", tmp_path, f"/{ada.name}")
    link = ada.share(f"/{ada.name}")
    assert re.findall('href="(.*?)"', fetch(link).body.decode()) == [f"{number:04}" for number in range(5000)]
    # With neither a length nor chunks, a page that broke off would look whole.
    connection = send_head("GET", link, {}, version="1.0")
    assert read_reply(connection).status == 505


def test_rclone_gets_all_of_a_link_or_fails(ada: User, eve: User, tmp_path: Path) -> None:
    top = f"/{ada.name}"
    ada.put(f"{top}/run42/x", b"x")
    ada.put(f"{top}/chr1:100", b"x")
    for target, name in [("run42", "current"), ("..", "run42/up")]:
        ada.pactfs("ln", "-s", target, f"{top}/{name}")
    assert rclone_from(eve.share(top), tmp_path / "whole") == 0
    assert sorted(str(it.relative_to(tmp_path)) for it in tmp_path.rglob("x")) == ["whole/current/x", "whole/run42/x"]
    assert (tmp_path / "whole/chr1:100").exists()
    ada.put(f"{top}/closed/x", b"x")
    ada.pactfs("ln", "-s", "closed/x", f"{top}/link")
    ada.pactfs("chmod", "700", f"{top}/closed")
    assert [fetch(eve.share(top) + "link", method).status for method in ["HEAD", "GET"]] == [200, 403]
    ada.pactfs("chmod", "755", f"{top}/closed")
    ada.pactfs("chmod", "600", f"{top}/run42/x")
    assert rclone_from(eve.share(top), tmp_path / "part") != 0


@pytest.mark.parametrize(
    "commands",
    [
        "mv /T/old/x /T/run/x",
        "cp /T/old/x /T/run/x",
        "put OLD /T/run/x",
        "rm /T/run/x; ln -s ../old/x /T/run/x",
        "rm -r /T/run; mv /T/old /T/run",
        "rm -r /T/run; ln -s old /T/run",
    ],
)
def test_a_keys_date_moves_on_when_older_bytes_take_its_place(ada: User, bucket: str, tmp_path: Path, commands: str) -> None:
    (tmp_path / "old").write_bytes(b"old")
    ada.pactfs("put", tmp_path / "old", f"/{bucket}/old/x")
    ada.put(f"/{bucket}/run/x", b"new")
    before = ada.s3.head_object(Bucket=bucket, Key="run/x")["LastModified"]
    eventually(lambda: time.time() > before.timestamp() + 1.1)
    for command in commands.replace("/T", f"/{bucket}").replace("OLD", str(tmp_path / "old")).split(";"):
        ada.pactfs(*command.split())
    [listed] = ada.s3.list_objects_v2(Bucket=bucket, Prefix="run/")["Contents"]
    assert ada.read(bucket, "run/x") == b"old"
    assert before < listed["LastModified"] == ada.s3.head_object(Bucket=bucket, Key="run/x")["LastModified"]


def test_metadata_goes_with_the_bytes_though_size_and_time_stay(ada: User, bucket: str, tmp_path: Path) -> None:
    def metadata(key: str) -> object:
        return ada.s3.head_object(Bucket=bucket, Key=key)["Metadata"]

    ada.s3.put_object(Bucket=bucket, Key="x", Body=b"A", Metadata={"md5": "old"})
    with subprocess.Popen([PROGRAM, "mount", "--cluster", ada.file, tmp_path]) as mount:
        try:
            eventually(lambda: os.path.ismount(tmp_path))
            run("cp", "-a", tmp_path / bucket / "x", tmp_path / bucket / "copy")
            assert metadata("copy") == {"md5": "old"}
            for path in [tmp_path / bucket / "x", tmp_path / bucket / "copy"]:
                before = path.stat()
                path.write_bytes(b"B")
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
        finally:
            mount.terminate()
    ada.pactfs("cp", f"/{bucket}/x", f"/{bucket}/later")
    assert [metadata(key) for key in ["x", "copy", "later"]] == [{}, {}, {}]
