"""Spark in this process, on a real mount: rival writers, readers beside commits, and tables in a catalog."""

import os
import re
import shutil
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyspark
import pytest
from conftest import JAR
from mounted_cluster import eventually, finish

one_catalog = pytest.mark.parametrize("catalog", ["in-memory"])


@one_catalog
def test_two_partitions_with_one_folder_keep_their_files(spark, table):
    """02:00 comes twice on that night."""
    hours = spark.range(0, 6, numPartitions=1).selectExpr("id", "timestampadd(HOUR, id, timestamp'2026-10-24 22:00:00Z') as at")
    hours.write.partitionBy("at").parquet(f"file://{table}")
    assert spark.read.parquet(f"file://{table}").count() == 6


def test_two_overwrites_of_a_new_partition_leave_the_rows_of_one(spark):
    warehouse = Path(spark.conf.get("spark.sql.warehouse.dir").removeprefix("file:"))
    spark.sql("create table sales (id long, day int) using parquet partitioned by (day)")
    spark.sql("insert into sales values (0, 1)")
    go = warehouse / "go"
    wait = ["sh", "-c", f"until [ -e {go} ]; do sleep 0.05; done"]
    spark.udf.register("held", lambda id: id + subprocess.call(wait), "long")
    load = "insert overwrite sales partition (day = 2) select held(id) from range(0, 5, 1, 1)"
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(spark.sql, load) for _ in range(2)]
        eventually(lambda: len(list(warehouse.glob(".spark-staging-*"))) == 2 or any(job.done() for job in jobs))
        go.touch()
    assert [job.exception() for job in jobs] == [None, None]
    spark.catalog.refreshTable("sales")
    assert spark.table("sales").where("day = 2").count() == 5


def append_to_each_shop(cluster, table, shops):
    top, name = table.relative_to(cluster.files), uuid.uuid4().hex
    script = f"for shop in $(seq {shops}); do echo 1 | pactfs put - /{top}/shop=$shop/{name}.csv; done"
    cluster.run("pactfs", "run", "--", "sh", "-ec", script)


@one_catalog
@pytest.mark.parametrize(("shops", "pattern"), [(30, ""), (40, ""), (10, "/*/*.csv")])
def test_a_reader_beside_appends_gets_whole_ones(spark, cluster, table, shops, pattern):
    """Executors list a table that has over 32 folders."""
    append_to_each_shop(cluster, table, shops)
    with ThreadPoolExecutor() as pool:
        for _ in range(6):
            appending = pool.submit(append_to_each_shop, cluster, table, shops)
            while not appending.done():
                assert len(spark.read.schema("id long").csv(f"file://{table}{pattern}").inputFiles()) % shops == 0
            appending.result()


@one_catalog
def test_a_reader_keeps_the_files_of_the_moment_when_it_was_made(spark, cluster, table):
    append_to_each_shop(cluster, table, 2)
    rows = spark.read.schema("id long").csv(f"file://{table}")
    append_to_each_shop(cluster, table, 2)
    assert rows.count() == 2


@one_catalog
def test_a_failed_overwrite_through_a_bind_mount_leaves_the_old_table(spark, cluster, table, tmp_path):
    table.mkdir()
    cluster.run("mount", "--bind", table, tmp_path)
    try:
        spark.range(100).write.parquet(f"file://{tmp_path}/sales")
        with pytest.raises(Exception, match="DIVIDE_BY_ZERO"):
            spark.range(100).selectExpr("id div (id - 50) as id").write.parquet(f"file://{tmp_path}/sales", "overwrite")
        assert spark.read.parquet(f"file://{tmp_path}/sales").count() == 100
    finally:
        cluster.run("umount", "--lazy", tmp_path)


@one_catalog
def test_a_pattern_that_matches_folders_misses_no_new_one(spark, cluster, table):
    def grow():
        for shops in range(2, 25):
            append_to_each_shop(cluster, table, shops)
            time.sleep(0.2)

    append_to_each_shop(cluster, table, 1)
    counts, is_last = set(), False
    with ThreadPoolExecutor() as pool:
        growing = pool.submit(grow)
        while not is_last:
            is_last = growing.done()
            try:
                counts.add(len(spark.read.schema("id long").csv(f"file://{table}/shop=*").inputFiles()))
            except Exception as error:
                assert not is_last and re.search("read it again|changed during", str(error))
    assert 300 in counts and counts <= {shops * (shops + 1) // 2 for shops in range(25)}


@one_catalog
def test_an_overwrite_replaces_a_link_and_spares_what_it_leads_to(spark, table):
    spark.range(3).write.parquet(f"file://{table}/run1")
    (table / "latest").symlink_to(table / "run1")
    spark.range(1).write.parquet(f"file://{table}/latest", "append")
    spark.range(9).write.parquet(f"file://{table}/latest", "overwrite")
    assert [spark.read.parquet(f"file://{table}/{name}").count() for name in ("run1", "latest")] == [4, 9]


@one_catalog
@pytest.mark.parametrize("mode", ["static", "dynamic"])
def test_so_does_an_overwrite_of_a_partition(spark, table, mode):
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", mode)
    spark.range(3).write.parquet(f"file://{table}/archive")
    (table / "sales").mkdir()
    (table / "sales/day=1").symlink_to(table / "archive")
    spark.sql(f"create table sales (id long, day int) using parquet partitioned by (day) location 'file://{table}/sales'")
    spark.sql("insert into sales values (6, 1)")
    spark.sql("insert overwrite sales " + ("partition (day = 1) values (7)" if mode == "static" else "values (7, 1)"))
    assert spark.table("sales").collect() == [(7, 1)]
    assert spark.read.parquet(f"file://{table}/archive").count() == 4


@one_catalog
def test_appended_files_get_their_tables_group_and_copies(spark, cluster, table):
    for command in ["mkdir"], ["chown", ":patients"], ["chmod", "2775"], ["set-copies", "4"]:
        cluster.run("pactfs", *command, f"/{table.name}")
    spark.range(1).write.parquet(f"file://{table}", "append")
    assert {(file["group"], file["copies"]) for file in cluster.json("ls", f"/{table.name}")} == {("patients", 4)}


@one_catalog
@pytest.mark.parametrize("mode", ["append", "overwrite"])
def test_the_rows_that_are_staged_for_a_closed_table_are_closed_too(spark, cluster, table, tmp_path, mode):
    key = tmp_path / "bob.toml"
    cluster.run("pactfs", "user", "add", f"bob-{table.name[:8]}", "--out", key)
    cluster.run("pactfs", "mkdir", "-p", f"/{table.name}/calls")
    cluster.run("pactfs", "chmod", "750", f"/{table.name}/calls")
    wait = ["sh", "-c", f"until [ -e {tmp_path}/go ]; do sleep 0.05; done"]
    spark.udf.register("held", lambda id: id and id + subprocess.call(wait), "long")
    rows = spark.range(0, 2, 1, 2).selectExpr("held(id)")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(rows.write.csv, f"file://{table}/calls", mode)
        try:
            staged = eventually(lambda: job.done() or list(table.glob(".spark-staging-*/*/*.csv")))
            path = f"/{staged[0].relative_to(cluster.files)}"
            assert "refused" in cluster.run("pactfs", "--cluster", key, "cat", path, code=1)
        finally:
            (tmp_path / "go").touch()
    job.result()
    assert spark.read.csv(f"file://{table}/calls").count() == 2


@one_catalog
def test_hadoops_umask_closes_all_that_a_write_makes(spark, cluster, table):
    spark.conf.set("fs.permissions.umask-mode", "027")
    for first, mode in enumerate(["errorifexists", "append", "overwrite", "append"]):
        spark.sql(f"select id, id as day, 0 as hour from range({first}, {first + 2})").write.parquet(
            f"file://{table}", mode, ["day", "hour"]
        )
        made = [table, *table.glob("day=*"), *table.glob("day=*/*"), *table.glob("day=*/*/*")]
        assert {(it.is_dir(), it.stat().st_mode & 0o777) for it in made} == {(True, 0o750), (False, 0o640)}
    assert sorted(row.id for row in spark.read.parquet(f"file://{table}").collect()) == [2, 3, 3, 4]


@one_catalog
def test_a_tables_default_acl_shares_what_is_appended(spark, cluster, table, tmp_path):
    bob, key = f"bob-{table.name[:8]}", tmp_path / "bob.toml"
    cluster.run("pactfs", "user", "add", bob, "--out", key)
    cluster.run("pactfs", "mkdir", f"/{table.name}")
    cluster.run("pactfs", "setfacl", "-m", f"u:{bob}:rX,o::-,d:u:{bob}:rX,d:o::-", f"/{table.name}")
    spark.sql("select 7 as id, 1 as day").write.partitionBy("day").csv(f"file://{table}", "append")
    [file] = table.glob("day=1/*")
    assert file.stat().st_mode & 0o7 == 0
    assert cluster.run("pactfs", "--cluster", key, "cat", f"/{file.relative_to(cluster.files)}") == "7\n"


@one_catalog
def test_a_mount_that_remembers_listings_shows_its_drivers_commits(spark, cluster, table):
    with cluster.another_mount() as files:
        for count in range(1, 6):
            spark.range(1).write.parquet(f"file://{files}/{table.name}", "append")
            assert spark.read.parquet(f"file://{files}/{table.name}").count() == count
            # It makes the mount remember both folders.
            cluster.run("ls", "-l", files, files / table.name)


@one_catalog
@pytest.mark.parametrize("mode", ["append", "overwrite"])
def test_files_get_what_their_own_partition_passes_on(spark, cluster, table, mode):
    def attributes(folder):
        return {(file["group"], file["copies"], str(file.get("coding"))) for file in cluster.json("ls", f"{top}/{folder}")}

    top = f"/{table.name}"
    cluster.run("pactfs", "mkdir", "-p", f"{top}/day=2")
    for folder, group in (top, "lab"), (f"{top}/day=1", "patients"):
        for command in ["mkdir", "-p"], ["chown", f":{group}"], ["chmod", "2775"]:
            cluster.run("pactfs", *command, folder)
    cluster.run("pactfs", "set-copies", "4", f"{top}/day=1")
    cluster.run("pactfs", "set-coding", "8+4", f"{top}/day=1")
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
    spark.sql("select id, id as day, 0 as hour from range(1, 4)").write.parquet(f"file://{table}", mode, ["day", "hour"])
    assert sorted(row.id for row in spark.read.parquet(f"file://{table}").collect()) == [1, 2, 3]
    for day, group in (1, "patients"), (2, None), (3, "lab"):
        [written] = attributes(f"day={day}/hour=0")
        (table / f"day={day}/hour=0/_model").touch()
        assert attributes(f"day={day}/hour=0") == {written} and group in (None, written[0])


@one_catalog
def test_an_append_to_a_partition_with_its_own_setting_counts_once_towards_a_quota(spark, cluster, table):
    top = f"/{table.name}"
    for command in ["mkdir", "-p"], ["chown", ":limited"], ["chmod", "2775"]:
        cluster.run("pactfs", *command, top)
    cluster.run("pactfs", "mkdir", f"{top}/day=1")
    cluster.run("pactfs", "set-copies", "4", f"{top}/day=1")
    cluster.run("pactfs", "quota", "set", "--group", "limited", "--bytes", "3500000")
    rows = spark.range(0, 200_000, 1, 1).selectExpr("id", "rand(1) as noise", "1 as day")
    rows.write.parquet(f"file://{table}", "append", ["day"])
    [file] = cluster.json("ls", f"{top}/day=1")
    assert (file["group"], file["copies"]) == ("limited", 4) and 2 * file["size"] > 3_500_000


@one_catalog
def test_an_append_to_a_partition_with_its_own_setting_commits_by_one_request_for_each_file(spark, cluster, table, tmp_path):
    """Its files would otherwise reach a transaction's limit sooner than any others do."""
    top, count = f"/{table.name}", 300
    cluster.run("pactfs", "mkdir", "-p", f"{top}/day=1")
    cluster.run("pactfs", "set-copies", "4", f"{top}/day=1")
    program, log = tmp_path / "logging", tmp_path / "requests"
    program.write_text(f'#!/bin/bash\nwhile read -r line; do echo "$line" >> {log}; echo "$line"; done | pactfs "$@"')
    program.chmod(0o755)
    spark.conf.set("pactfs.program", str(program))
    rows = spark.range(0, count, 1, 2).selectExpr("id", "1 as day")
    rows.write.option("maxRecordsPerFile", 1).partitionBy("day").csv(f"file://{table}", mode="append")
    sizes = [transaction.count("\n") for transaction in log.read_text().split('"begin"')]
    assert count < sizes[-1] < count + 20 and max(sizes) < 2 * count
    files = cluster.json("ls", f"{top}/day=1")
    assert len(files) == count and {file["copies"] for file in files} == {4}
    assert sum(file["size"] for file in files) == sum(len(f"{row}\n") for row in range(count))
    assert sorted(os.listdir(table)) == ["_SUCCESS", "day=1"]


@one_catalog
@pytest.mark.parametrize("removed", [1, 40])
def test_a_reader_fails_if_files_that_its_pattern_matched_go_before_they_are_listed(spark, cluster, table, removed):
    def occupy():
        spark.sparkContext.setJobGroup("busy", "")
        spark.range(0, 2400, 1, 2400).selectExpr("reflect('java.lang.Thread', 'sleep', 500L)").collect()

    table.mkdir()
    for row in range(40):
        (table / f"{row}.csv").write_text(f"{row}\n")
    jobs = spark.sparkContext.statusTracker()
    with ThreadPoolExecutor() as pool:
        try:
            # So many files are listed by a job, which must wait for an earlier one.
            pool.submit(occupy)
            eventually(lambda: len(jobs.getActiveJobsIds()) == 1)
            reader = pool.submit(lambda: spark.read.schema("id long").csv(f"file://{table}/*.csv").count())
            eventually(lambda: len(jobs.getActiveJobsIds()) == 2)
            for row in range(removed):
                (table / f"{row}.csv").unlink()
        finally:
            spark.sparkContext.cancelJobGroup("busy")
    assert "was removed while it was being listed" in str(reader.exception())


@one_catalog
def test_folders_that_spark_rightly_takes_for_empty_are_read(spark, table):
    names = ["1/rows.csv", "2/_SUCCESS", "3/.hidden/rows.csv", "4/a._COPYING_", "5/below/", "6/rows.tmp"]
    for name in names:
        (table / name).parent.mkdir(parents=True)
        (table / name).mkdir() if name.endswith("/") else (table / name).write_text("1\n")
    assert spark.read.schema("id long").csv(f"file://{table}/*", pathGlobFilter="*.csv").count() == 1
    assert spark.read.schema("id long").csv(f"file://{table}/[12]/*").count() == 1
    assert spark.read.schema("id long").option("ignoredPathSegmentRegex", "^[._]|tmp$").csv(f"file://{table}/*").count() == 1


def test_an_executor_with_no_mount_does_not_make_a_table_look_empty(cluster, table, tmp_path):
    for folder in range(40):
        (table / str(folder)).mkdir(parents=True)
        (table / f"{folder}/rows.csv").write_text("1\n")
    (java := tmp_path / "bin/java").parent.mkdir()
    hide = f'mount -t tmpfs none {cluster.files} && exec {shutil.which("java")} "$@"'
    java.write_text(f"""#!/bin/bash\nexec unshare --map-root-user --mount bash -c '{hide}' - "$@"\n""")
    java.chmod(0o755)
    # The worker makes its folders in here.
    (home := tmp_path / "spark").mkdir()
    for name in "bin", "jars", "python":
        (home / name).symlink_to(Path(pyspark.__file__).parent / name)
    (home / "RELEASE").touch()
    settings = {
        "spark.driver.extraClassPath": str(JAR),
        "spark.executor.extraClassPath": str(JAR),
        "spark.executorEnv.JAVA_HOME": str(tmp_path),
        "spark.hadoop.fs.file.impl": "pactfs.spark.MountFileSystem",
        "spark.sql.sources.parallelPartitionDiscovery.parallelism": "1",
        "spark.ui.enabled": "false",
    }
    script = f"""from pyspark.sql import SparkSession
spark = SparkSession.builder.master("local-cluster[1,2,1024]").config(map={settings}).getOrCreate()
try:
    print(spark.read.schema("id long").csv("file://{table}/*").count())
except Exception as error:
    print(error)"""
    local = {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_HOSTNAME": "localhost", "SPARK_SCALA_VERSION": "2.13"}
    environment = {**cluster.environment, **local, "SPARK_HOME": str(home)}
    assert "an executor has no mount" in finish(cluster.start(sys.executable, "-c", script, env=environment))


@pytest.mark.parametrize("catalog", ["hive"])
def test_an_insert_into_a_hive_table_of_text_is_stored(spark):
    spark.sql("create table texts (id int) stored as textfile")
    # As on an executor that has written nothing yet.
    spark._jvm.org.apache.hadoop.fs.FileSystem.closeAll()
    spark.sql("insert into texts values (1)")
    assert spark.table("texts").count() == 1


@one_catalog
def test_overwrites_of_one_statement_replace_only_their_own_partitions(spark):
    for name in "calls", "other":
        spark.sql(f"create table {name} (id long, day int) using parquet partitioned by (day)")
        spark.sql(f"insert into {name} values (1, 1), (2, 2), (3, 3)")
    places = [("calls", 1), ("calls", 2), ("calls", 4), ("other", 2)]
    spark.sql("from values (9) " + " ".join(f"insert overwrite {it} partition (day = {day}) select *" for it, day in places))
    assert sorted(spark.table("calls").collect()) == [(3, 3), (9, 1), (9, 2), (9, 4)]
    assert sorted(spark.table("other").collect()) == [(1, 1), (3, 3), (9, 2)]


@one_catalog
def test_a_mount_that_remembers_listings_shows_anothers_commit_whole(spark, cluster, table):
    def append(name):
        put = f"echo 7 | pactfs put - /{table.name}/day=$day/{name}.csv"
        cluster.run("pactfs", "run", "--", "sh", "-ec", f"for day in 1 2; do {put}; done")

    append("first")
    with cluster.another_mount() as files:
        spark.read.schema("id long").csv(f"file://{files}/{table.name}/day=1").count()
        append("second")
        assert spark.read.schema("id long").csv(f"file://{files}/{table.name}").count() in (2, 4)
