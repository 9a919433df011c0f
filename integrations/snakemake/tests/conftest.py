"""A real cluster, and a workflow on its mount. As root the tasks run under accounts, as they do when deployed."""

import os
import random
import subprocess
import sys
import uuid

import pytest
from mounted_cluster import MountedCluster, eventually, finish

# An id is never passed on to another cluster, so a fixed range would be used up after some runs on one machine.
ACCOUNT = 1_000_000 + 100 * random.randrange(1_000_000)
# A rule calls `hold NAME` to wait until the test lets it go on.
HOLD = (
    'shell.prefix("set -euo pipefail; hold() {{{{ mkdir -p {0}/$1.held; until [ -e {0}/$1.free ]; do sleep 0.05; done; }}}}; ")\n'
)


def accounts_can_run_python():
    try:
        return subprocess.run([sys.executable, "-c", "import snakemake"], user=ACCOUNT, cwd="/").returncode == 0
    except PermissionError:
        return False


def new_cluster():
    accounts = ["--task-accounts", f"{ACCOUNT}-{ACCOUNT + 99}"] if accounts_can_run_python() else []
    assert accounts or os.environ.get("CI") != "true", "CI must run the tasks under accounts"
    return MountedCluster("--slots", "8", "--memory", "16GiB", *accounts)


@pytest.fixture(scope="session")
def cluster():
    """Shared, so no test may harm it."""
    with new_cluster() as cluster:
        yield cluster


class Workflow:
    def __init__(self, cluster, folder=None):
        self.cluster = cluster
        self.folder = folder or cluster.files / f"work {uuid.uuid4().hex}"
        self.folder.mkdir(exist_ok=True)
        self.signals = cluster.folder / uuid.uuid4().hex
        self.signals.mkdir()
        self.signals.chmod(0o777)

    def __truediv__(self, name):
        return self.folder / name

    def write(self, rules):
        (self / "Snakefile").write_text(HOLD.format(self.signals) + rules)

    def start(self, *flags, **options):
        usual = ["--latency-wait", "0", "--jobs", "20", "--executor", "pactfs"]
        return self.cluster.start("snakemake", *usual, *flags, cwd=self.folder, **options)

    def run(self, *flags, code=0):
        return finish(self.start(*flags), code)

    def await_held(self, process, *names):
        eventually(lambda: process.poll() is not None or all((self.signals / f"{name}.held").exists() for name in names))
        assert process.poll() is None, process.stdout.read()

    def free(self, *names):
        for name in names:
            (self.signals / f"{name}.free").touch()

    def jobs(self):
        return [job for job in self.cluster.json("job", "list") if f"/{self.folder.name}/" in job["output"]]

    def attempts(self):
        return [attempt for job in self.jobs() for attempt in self.cluster.json("job", "logs", job["name"])]

    def stat(self, name):
        return self.cluster.json("stat", f"/{self.folder.name}/{name}")

    def names(self):
        return sorted(set(os.listdir(self.folder)) - {"Snakefile", ".snakemake"})


@pytest.fixture
def workflow(cluster):
    return Workflow(cluster)


def await_file(process, file):
    eventually(lambda: file.exists() or process.poll() is not None)
    assert file.exists(), process.stdout.read()
