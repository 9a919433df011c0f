"""A real local cluster, which `scripts/test` has built the program for."""

import gc
import json
import os
import shutil
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest

import pactfs

PROGRAM = os.environ.get("PACTFS_PROGRAM") or shutil.which("pactfs")
# Only a hang should reach this, even on two busy cores.
PATIENCE_S = 120


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    # Python 3.11 crashes pytest if a finalizer's error is shown while a failure is parsed.
    gc.disable()
    try:
        return _failed_if_skipped((yield))
    finally:
        gc.enable()


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return _failed_if_skipped((yield))


def _failed_if_skipped(report):
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI") == "true":
        report.outcome, report.longrepr = "failed", f"no test may be skipped in CI: {report.longrepr}"
    return report


class Cluster:
    def __init__(self, folder: Path):
        self.folder = folder
        self.file = str(folder / "client.toml")

    def __enter__(self):
        assert PROGRAM, "put pactfs on PATH, or name it in PACTFS_PROGRAM"
        self.run("cluster", "up", "--dir", self.folder, "--block-size", "64KiB", "--slots", "2")
        return self

    def __exit__(self, *_):
        self.run("cluster", "down", "--dir", self.folder)
        shutil.rmtree(self.folder)

    def start(self, *args, file=None, **options):
        environment = {**os.environ, "PACTFS_CLUSTER": str(file or self.file)}
        return subprocess.Popen([PROGRAM, *map(str, args)], env=environment, text=True, **options)

    def run(self, *args, code=0, file=None):
        process = self.start(*args, file=file, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        stdout, stderr = process.communicate(timeout=PATIENCE_S)
        assert process.returncode == code, stderr
        return stdout

    def json(self, *args, file=None):
        return json.loads(self.run(*args, "--json", file=file))

    def nodes(self):
        return self.json("cluster", "ps", "--dir", self.folder)

    def kill(self, name):
        self.run("cluster", "kill", "--dir", self.folder, name)

    def add_user(self, name):
        self.run("user", "add", name, "--out", self.folder / f"{name}.toml")
        return str(self.folder / f"{name}.toml")


def eventually(probe):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := probe()):
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)
    return found


def expect_loss(client, path):
    """Outside a transaction, the next change tells of a file that was dropped unsaved."""
    with pytest.raises(pactfs.errors.FileLost, match=path):
        client.put(path, b"")


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Shared by all tests, so none may harm it."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        os.environ["PACTFS_CLUSTER"] = cluster.file
        # So that the suite runs once on a tree in which everything has an ACL, and once on one without.
        if sys.version_info >= (3, 12):
            cluster.run("setfacl", "-m", "u:observer:rX,d:u:observer:rX,d:g::rX,d:o::rX", "/")
        yield cluster


@pytest.fixture(autouse=True)
def no_file_is_lost_unnoticed():
    """A test that loses a file must expect that, or the next would get its error."""
    yield
    assert pactfs._native.take_losses() == []


@pytest.fixture
def own_cluster(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with pactfs.connect(cluster.file) as client:
        yield client


@pytest.fixture
def home(client):
    """A new folder."""
    folder = f"/test-{uuid.uuid4().hex}"
    client.mkdir(folder)
    return folder
