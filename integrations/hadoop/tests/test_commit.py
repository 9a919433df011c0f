"""Spark, with a master and two workers, writing partitioned Parquet to a real cluster. pyarrow reads what it wrote."""

import json
import os
import re
import signal
import socket
import subprocess
from pathlib import Path

import pyarrow.dataset
import pytest
from mounted_cluster import PATIENCE_S, MountedCluster, eventually

HERE = Path(__file__).parent
ROWS, TASKS = 80_000, 4
JAR = HERE.parent / "target/pactfs-spark.jar"
SETTINGS = {
    "spark.driver.extraClassPath": JAR,
    "spark.executor.extraClassPath": JAR,
    "spark.sql.sources.commitProtocolClass": "pactfs.spark.CommitProtocol",
    "spark.hadoop.fs.file.impl": "pactfs.spark.MountFileSystem",
    "spark.hadoop.pactfs.program": HERE / "meddler",
    "spark.speculation": "true",
    "spark.speculation.quantile": 0.5,
    "spark.speculation.multiplier": 1.2,
    "spark.speculation.efficiency.enabled": "false",
    # With no sort before the writer, a task that stalls halfway has files open.
    "spark.sql.maxConcurrentOutputFileWriters": 10,
    "spark.ui.enabled": "false",
    "spark.log.level": "WARN",
}


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class Spark:
    def __init__(self, cluster):
        self.cluster, self.daemons, self.port = cluster, [], free_port()
        self.master = f"spark://127.0.0.1:{self.port}"

    def __enter__(self):
        rest = {"SPARK_MASTER_OPTS": "-Dspark.master.rest.enabled=false"}
        self.start("master.Master", "127.0.0.1", "--port", self.port, environment=rest)
        eventually(self.listens)
        # Spark gives a speculative attempt only to another host.
        for host in "127.0.0.2", "127.0.0.3":
            work = self.cluster.folder / host
            self.start("worker.Worker", host, "--cores", 2, "--memory", "1g", "--work-dir", work, self.master)
        return self

    def __exit__(self, *_):
        for daemon in self.daemons:
            os.killpg(daemon.pid, signal.SIGKILL)
            daemon.wait()

    def environment(self, host):
        local = {"SPARK_LOCAL_IP": host, "SPARK_LOCAL_HOSTNAME": host, "SPARK_LOCAL_DIRS": str(self.cluster.folder)}
        return {**self.cluster.environment, **local, "FILES": str(self.cluster.files)}

    def start(self, daemon, host, *flags, environment=None):
        command = ["spark-class", f"org.apache.spark.deploy.{daemon}", "--host", host, "--webui-port", 0, *flags]
        options = {"env": self.environment(host) | (environment or {}), "stdout": subprocess.DEVNULL}
        self.daemons.append(self.cluster.start(*command, process_group=0, **options))

    def listens(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def write(self, *writes, fault=""):
        """Returns how each write ended, and the driver's stderr."""
        command = ["spark-submit", "--master", self.master]
        command += [f"--conf={name}={value}" for name, value in SETTINGS.items()]
        command += [HERE / "write.py", *(json.dumps(write, default=lambda path: f"file:{path}") for write in writes)]
        environment = self.environment("127.0.0.1") | {"FAULT": fault}
        driver = self.cluster.start(*command, env=environment, stderr=subprocess.PIPE, cwd=self.cluster.folder)
        ends, stderr = driver.communicate(timeout=PATIENCE_S)
        print(stderr[-5000:])
        return [line for line in ends.splitlines() if line in ("written", "failed")], stderr


@pytest.fixture(scope="session")
def spark():
    with MountedCluster("--workers", "1") as cluster, Spark(cluster) as spark:
        yield spark


@pytest.fixture
def home(spark, request):
    folder = spark.cluster.files / f"a folder {abs(hash(request.node.name))}"
    folder.mkdir()
    return folder


def rows_in(path):
    table = pyarrow.dataset.dataset(path, partitioning="hive").to_table(["version", "position", "chromosome"])
    return sorted(zip(*(column.to_pylist() for column in table.columns), strict=True))


def rows_of(version, chromosomes=3):
    return [(version, position, position % chromosomes) for position in range(ROWS)]


def test_the_guide():
    with MountedCluster("--workers", "1") as cluster:
        cluster.environment["SPARK_LOCAL_IP"] = "127.0.0.1"
        assert "1000000 rows" in cluster.run_guide("spark.md")
        names = [path.name for path in (cluster.files / "tables").rglob("*")]
        assert "_SUCCESS" in names and not any(name.startswith(".") for name in names)


def test_each_mode_of_writing_does_what_spark_promises(spark, home, tmp_path):
    def first(name):
        return {"path": home / name, "version": 1}

    ends, stderr = spark.write(
        *map(first, ["appended", "replaced", "dynamic", "kept"]),
        {"path": home / "appended", "version": 2, "mode": "append"},
        {"path": home / "replaced", "version": 2, "mode": "overwrite", "chromosomes": 2},
        {"path": home / "dynamic", "version": 2, "mode": "overwrite", "chromosomes": 2, "dynamic": True},
        {"path": tmp_path / "elsewhere", "version": 1},
        {"path": home / "kept", "version": 2, "mode": "overwrite", "trouble": "failure"},
        {"path": home / "never", "version": 1, "trouble": "failure"},
    )
    assert ends == ["written"] * 8 + ["failed"] * 2 and "a bad row" in stderr
    assert rows_in(home / "appended") == rows_of(1) + rows_of(2)
    assert rows_in(home / "replaced") == rows_of(2, chromosomes=2)
    assert rows_in(home / "dynamic") == [row for row in rows_of(1) if row[2] == 2] + rows_of(2, chromosomes=2)
    assert rows_in(home / "kept") == rows_in(tmp_path / "elsewhere") == rows_of(1)
    assert sorted(os.listdir(home)) == ["appended", "dynamic", "kept", "replaced"]


def attempts_with_files(stderr):
    return int(stderr.rpartition(" attempts have files")[0].rpartition(" ")[2])


@pytest.mark.parametrize("moment", ["among the renames", "before the commit", "before it hears of the commit"])
def test_a_driver_that_is_killed_while_it_commits_leaves_the_output_whole_or_absent(spark, home, moment):
    write = {"path": home / "table", "version": 1, "trouble": "straggler"}
    ends, stderr = spark.write(write, fault=f"kill the driver {moment}")
    assert "written" not in ends and f"killed the driver {moment}" in stderr
    assert attempts_with_files(stderr) > TASKS
    if moment == "before it hears of the commit":
        assert rows_in(home / "table") == rows_of(1) and (home / "table/_SUCCESS").exists()
    else:
        assert not (home / "table").exists()


def test_a_job_whose_pactfs_dies_while_it_commits_says_that_it_may_have_committed(spark, home):
    ends, stderr = spark.write({"path": home / "table", "version": 1}, fault="die before answering the commit")
    assert ends == ["failed"] and rows_in(home / "table") == rows_of(1)
    txid = re.search(r"the job may have committed: .*; ask `pactfs txn outcome (\S+)`", stderr)
    assert txid and "committed" in spark.cluster.run("pactfs", "txn", "outcome", txid[1])


def test_an_overwrite_keeps_the_old_table_until_it_commits_and_rides_out_a_failover(spark, home):
    table = home / "table"
    assert spark.write({"path": table, "version": 1})[0] == ["written"]
    overwrite = {"path": table, "version": 2, "mode": "overwrite", "trouble": "straggler"}
    assert "killed the driver" in spark.write(overwrite, fault="kill the driver among the renames")[1]
    assert rows_in(table) == rows_of(1)

    ends, stderr = spark.write(overwrite, fault="kill the coordinator and lose the answer")
    assert ends == ["written"] and "lost the answer" in stderr and attempts_with_files(stderr) > TASKS
    assert rows_in(table) == rows_of(2)
