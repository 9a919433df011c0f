"""Files that have ACLs, and calls that replace a file which others may not read."""

import os
import struct
import uuid
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas
import pytest

import pactfs


@pytest.fixture(autouse=True)
def home_has_no_acl_yet(cluster, home):
    cluster.run("setfacl", "-b", home)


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


def test_every_call_that_describes_a_file_takes_its_acl(cluster, client, spec, home, tmp_path):
    client.put(path := f"{home}/d/f", b"ACGT")
    client.symlink("f", f"{home}/d/link")
    cluster.run("setfacl", "-R", "-m", "u:bob:rX,g:imaging:rX,d:u:bob:rX,d:g:imaging:rX", f"{home}/d")
    client.create_snapshot(home[1:])
    with client.transaction() as txn:
        for files in client, txn, client.at(home[1:]):
            assert files.exists(path) and files.stat(path).size == files.stat(f"{home}/d/link").size == 4
            assert dict(files.iterdir(home)) == files.scandir(home) and files.listdir(home) == ["d"]
            bound = files.filesystem()
            assert bound.glob(f"{home}/*/f") == [path] and bound.du(home) == 8 and bound.checksum(path)
            bound.get(f"{home}/d", str(tmp_path / "copy"), recursive=True)
            with files.open(f"{home}/d/link", "rb") as file:
                assert file.read() == b"ACGT"
    client.delete_snapshot(home[1:])
    for mode in "a", "r+", "w":
        with client.open(path, mode) as file:
            file.seek(0, os.SEEK_END)
    assert cluster.json("stat", path)["acl"] and cluster.json("ls", home)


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


def is_refused(files, path):
    try:
        return not files.read(path)
    except PermissionError:
        return True


def test_a_copy_keeps_out_whom_an_entry_or_the_folder_behind_a_link_kept_out(cluster, client, spec, home, bob):
    name, his = bob
    for file in "denied", "closed/table", "open/table", "source":
        client.put(f"{home}/{file}", b"reads")
    client.chmod(f"{home}/closed", 0o700)
    client.chmod(f"{home}/source", 0o604)
    cluster.run("setfacl", "-m", f"u:{name}:-", f"{home}/denied")
    for folder in "closed", "open":
        client.symlink(f"{folder}/table", f"{home}/to-{folder}")
    targets = [f"{home}/{file}" for file in ("denied", "to-closed", "to-open")]
    for target in targets:
        spec.copy(f"{home}/source", target)
    assert [is_refused(his, target) for target in targets] == [True, True, False]


def test_a_guest_copies_over_a_groups_file_which_stays_that_groups_to_read(cluster, client, home, bob):
    name, his = bob
    client.put(table := f"{home}/table", b"old")
    client.chown(table, group=(lab := f"lab-{name}"))
    client.chmod(table, 0o640)
    client.chmod(home, 0o777)
    his.put(f"{home}/draft", b"new")
    his.filesystem().copy(f"{home}/draft", table)
    for group in lab, name, "others":
        cluster.run("user", "add", f"of-{group}-{name}", "--group", group, "--out", key := cluster.folder / f"{uuid.uuid4()}.toml")
        with pactfs.connect(key) as reader:
            assert is_refused(reader, table) == (group != lab)
    assert his.read(table) == b"new"


def test_a_copy_undoes_no_chmod(client, spec, home):
    client.put(f"{home}/source", b"new")
    with ThreadPoolExecutor(1) as pool:
        for turn in range(150):
            client.copy(f"{home}/source", f"{home}/target")
            copying = pool.submit(spec.cp_file, f"{home}/source", f"{home}/target")
            for _ in range(turn % 8):
                client.exists(home)
            client.chmod(f"{home}/target", 0o600)
            copying.result()
            assert client.stat(f"{home}/target").mode == 0o600


def test_a_download_by_somebody_outside_the_files_group_closes_it(client, spec, home, tmp_path, monkeypatch):
    def refuse(*_):
        raise PermissionError

    client.put(f"{home}/f", b"new")
    (file := tmp_path / "f").touch()
    file.chmod(0o664)
    monkeypatch.setattr(os, "chown", refuse)
    spec.get(f"{home}/f", str(file))
    assert (file.read_bytes(), file.stat().st_mode & 0o777) == (b"new", 0o644)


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
