"""Spark in this process, on a real mount."""

import os
import uuid
from pathlib import Path

import pytest
from mounted_cluster import MountedCluster
from pyspark.sql import SparkSession

JAR = Path(__file__).parent.parent / "target/pactfs-spark.jar"


@pytest.fixture(scope="session")
def cluster():
    with MountedCluster("--workers", "1") as cluster:
        yield cluster


@pytest.fixture(params=["in-memory", "hive"])
def catalog(request):
    return request.param


@pytest.fixture
def spark(cluster, catalog):
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    settings = {
        "spark.driver.extraClassPath": JAR,
        "spark.driver.extraJavaOptions": f"-Dderby.system.home={cluster.folder}",
        "spark.sql.sources.commitProtocolClass": "pactfs.spark.CommitProtocol",
        "spark.hadoop.fs.file.impl": "pactfs.spark.MountFileSystem",
        "spark.hadoop.pactfs.cluster": cluster.environment["PACTFS_CLUSTER"],
        "spark.hadoop.javax.jdo.option.ConnectionURL": f"jdbc:derby:memory:{uuid.uuid4().hex};create=true",
        "spark.sql.hive.manageFilesourcePartitions": "false",
        "spark.sql.catalogImplementation": catalog,
        "spark.sql.warehouse.dir": f"file://{cluster.files}/{uuid.uuid4().hex}",
        "spark.sql.session.timeZone": "Europe/Berlin",
        "spark.ui.enabled": "false",
    }
    with SparkSession.builder.master("local[2]").config(map=settings).getOrCreate() as session:
        yield session


@pytest.fixture
def table(cluster):
    return cluster.files / uuid.uuid4().hex
