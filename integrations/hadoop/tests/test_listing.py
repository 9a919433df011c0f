"""`MountFileSystem` on a real mount: a listing is whole, or it fails."""

import itertools
import json
import subprocess
from pathlib import Path

import pyspark
import pytest
from mounted_cluster import PATIENCE_S, MountedCluster, eventually, finish

HERE = Path(__file__).parent
CLASS_PATH = f"{HERE.parent}/target/pactfs-spark.jar:{Path(pyspark.__file__).parent}/jars/*"


@pytest.fixture(scope="module")
def cluster():
    with MountedCluster("--workers", "1") as cluster:
        yield cluster


def start_listing(cluster, folder, times=1):
    return cluster.start("java", "--class-path", CLASS_PATH, HERE / "Lister.java", folder, times, stderr=None)


def test_a_folder_that_cannot_be_listed_is_not_read_as_empty(cluster):
    (cluster.files / "private").mkdir(mode=0o700)
    (cluster.files / "private/rows").touch()
    key, files = cluster.folder / "ada.toml", cluster.folder / "ada"
    cluster.run("pactfs", "user", "add", "ada", "--group", "guests", "--out", key)
    files.mkdir()
    mount = cluster.start("pactfs", "mount", "--cluster", key, files, stdout=None)
    try:
        eventually(files.is_mount)
        assert finish(start_listing(cluster, files / "private")).split() == ["AccessDeniedException"]
    finally:
        mount.terminate()
        mount.wait(PATIENCE_S)


def test_a_link_to_nothing_is_passed_over(cluster):
    (cluster.files / "links").mkdir()
    (cluster.files / "links/rows").touch()
    (cluster.files / "links/dangling").symlink_to("nothing")
    assert finish(start_listing(cluster, cluster.files / "links")).split() == ["1"]


@pytest.mark.parametrize("by_link", [False, True])
def test_a_listing_during_overwrites_is_never_part_of_a_folder(cluster, tmp_path, by_link):
    files = 20
    batch = cluster.start("pactfs", "batch", stdin=subprocess.PIPE, stderr=None)

    def overwrite(version):
        requests = [{"op": "begin"}, {"op": "remove", "path": "/part", "recursive": True}, {"op": "mkdir", "path": "/part"}]
        requests += [{"op": "create", "path": f"/part/{version}-{file}"} for file in range(files)] + [{"op": "commit"}]
        print(*(json.dumps(request | {"txn": "job"}) for request in requests), sep="\n", file=batch.stdin, flush=True)
        assert all(json.loads(batch.stdout.readline())["ok"] for _ in requests)

    (cluster.files / "part").mkdir(exist_ok=True)
    (tmp_path / "link").symlink_to(cluster.files)
    versions = itertools.count()
    overwrite(next(versions))
    lister = start_listing(cluster, (tmp_path / "link" if by_link else cluster.files) / "part", times=300)
    while lister.poll() is None:
        overwrite(next(versions))
    finish(batch)
    # Not `FileNotFoundException`, on which Spark takes a table's own folder for empty.
    assert set(finish(lister).split()) <= {str(files), "FileSystemException", "IOException"}
    assert finish(start_listing(cluster, cluster.files / "part")).split() == [str(files)]
