"""Files that have ACLs, and calls that replace a file which others may not read."""

import os
import struct
import uuid

import fsspec
import pandas
import pytest

import pactfs


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs", skip_instance_cache=True)


@pytest.fixture
def bob(cluster):
    """His name, and his client."""
    name = f"bob-{uuid.uuid4().hex[:8]}"
    with pactfs.connect(cluster.add_user(name)) as client:
        yield name, client


def test_a_folder_that_is_shared_by_an_acl_is_listed_written_and_read(cluster, client, spec, home, bob):
    name, his = bob
    cluster.run("setfacl", "-m", f"u:{name}:rX,d:u:{name}:rX,d:g:imaging:rX,d:o::-", home)
    frame = pandas.DataFrame({"depth": [30, 31], "chromosome": ["chr1", "chr2"]})
    frame.to_parquet(f"pactfs://{home}/table", partition_cols=["chromosome"])
    assert list(pandas.read_parquet(f"pactfs://{home}/table").depth) == [30, 31]
    assert client.stat(f"{home}/table").mode == client.scandir(home)["table"].mode == 0o750
    assert len(list(client.iterdir(home))) == 1
    assert [his.read(file)[:4] for file in spec.find(home)] == [b"PAR1"] * 2


@pytest.mark.parametrize("is_bound", [False, True])
def test_a_copy_is_no_more_open_than_the_file_that_it_replaces(cluster, client, spec, home, bob, is_bound):
    name, his = bob
    for file in "public", "private", "grouped", "shared", "secret", "open":
        client.put(f"{home}/{file}", file.encode())
    client.chown(f"{home}/grouped", group="patients")
    for file, mode in {"private": 0o600, "grouped": 0o640, "shared": 0o600, "secret": 0o600}.items():
        client.chmod(f"{home}/{file}", mode)
    cluster.run("setfacl", "-m", f"u:{name}:r", f"{home}/shared")
    cluster.run("setfacl", "-m", "d:g:imaging:r", home)
    targets = [f"{home}/{file}" for file in ("private", "grouped", "shared")]
    before = [cluster.run("getfacl", target) for target in targets]
    with client.transaction() as txn:
        files = txn.filesystem() if is_bound else spec
        for target in targets:
            files.copy(f"{home}/public", target)
        files.copy(f"{home}/secret", f"{home}/open")
    assert [cluster.run("getfacl", target) for target in targets] == before
    assert {client.read(target) for target in targets} == {his.read(f"{home}/shared")} == {b"public"}
    assert client.stat(f"{home}/open").mode == 0o600


def test_a_download_keeps_the_group_and_the_acl_of_the_file_that_it_replaces(client, spec, home, tmp_path):
    def acl(*entries):
        return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)

    def access_to(file):
        return file.stat().st_gid, file.stat().st_mode, {it: os.getxattr(file, it) for it in os.listxattr(file)}

    client.put(f"{home}/f", b"new")
    files = [tmp_path / "shared", tmp_path / "grouped"]
    for file in files:
        file.touch(0o640)
        os.chown(file, -1, max(os.getgroups() + [os.getgid()]) if os.geteuid() else 4242)
    # user::rw-, user:4243:r--, group::---, mask::r--, other::---
    shared = acl((1, 6, -1), (2, 4, 4243), (4, 0, -1), (16, 4, -1), (32, 0, -1))
    os.setxattr(files[0], "system.posix_acl_access", shared)
    os.setxattr(tmp_path, "system.posix_acl_default", shared)
    before = list(map(access_to, files))
    for file in files:
        spec.get(f"{home}/f", str(file))
    assert list(map(access_to, files)) == before and {file.read_bytes() for file in files} == {b"new"}
