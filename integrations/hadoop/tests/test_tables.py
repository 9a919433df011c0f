"""Spark in this process, on a real mount: rival writers, readers beside commits, and tables in a catalog."""

import os
import re
import shutil
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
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


def test_save_as_table_keeps_the_old_table_until_the_new_one_commits(spark):
    spark.range(100).selectExpr("id", "id % 2 as shop").write.partitionBy("shop").saveAsTable("sales")
    failing = spark.range(100).selectExpr("id div (id - 50) as id")
    for rows in failing, failing.distinct(), spark.range(1).selectExpr("id", "id"):
        with pytest.raises(Exception, match="DIVIDE_BY_ZERO|COLUMN_ALREADY_EXISTS"):
            rows.write.mode("overwrite").saveAsTable("sales")
        assert spark.table("sales").count() == 100
    for columns in ["day"], []:
        spark.range(9).selectExpr("'new' as text", "id % 3 as day").write.saveAsTable("sales", "orc", "overwrite", columns)
        assert sorted(spark.table("sales").collect()) == [("new", day // 3) for day in range(9)]
        assert [(it.name, it.tableType) for it in spark.catalog.listTables()] == [("sales", "MANAGED")]
    spark.sql("drop table sales")
    assert os.listdir(spark.conf.get("spark.sql.warehouse.dir").removeprefix("file:")) == []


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
    # A metastore may refuse to add one partition twice at once.
    assert not all(job.exception() for job in jobs), jobs[0].exception()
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


def make_sales(spark, cluster, table):
    append_to_each_shop(cluster, table, 2)
    spark.sql(f"create table sales (id long, shop int) using csv partitioned by (shop) location 'file://{table}'")
    spark.sql("repair table sales")


def test_a_catalogs_partitions_are_not_listed_at_different_times(spark, cluster, table):
    make_sales(spark, cluster, table)
    assert spark.table("sales").where("shop = 1").count() == 1
    append_to_each_shop(cluster, table, 2)
    assert spark.table("sales").count() == 4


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
@pytest.mark.xfail(reason="spark-reader-misses-new-partitions", raises=AssertionError, strict=True)
def test_a_query_has_the_partitions_that_a_commit_has_just_added(spark, cluster, table):
    make_sales(spark, cluster, table)
    append_to_each_shop(cluster, table, 3)
    assert spark.table("sales").count() in (2, 5)


def overwrite_sales(spark, first, count=1):
    spark.range(first, first + count).selectExpr("id", "id as day").write.saveAsTable("sales", "parquet", "overwrite", ["day"])


def test_save_as_table_replaces_every_partition_and_rivals_take_turns(spark):
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
    overwrite_sales(spark, 0)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda first: overwrite_sales(spark, first), [1, 2]))
    assert spark.table("sales").collect() in ([(1, 1)], [(2, 2)])
    overwrite_sales(spark, 0, count=0)
    assert spark.table("sales").count() == 0
    overwrite_sales(spark, 5)
    own = spark.conf.get("spark.sql.warehouse.dir").removeprefix("file:") + "/sales"
    spark.range(1).selectExpr("id", "id as day").write.saveAsTable("sales", "parquet", "overwrite", ["day"], path=own)
    assert spark.table("sales").collect() == [(0, 0)]


@one_catalog
def test_save_as_table_leaves_another_table_in_its_default_folder_alone(spark, table):
    spark.range(7).write.saveAsTable("archive", path=spark.conf.get("spark.sql.warehouse.dir") + "/sales")
    spark.range(1).write.saveAsTable("sales", path=f"file://{table}")
    with pytest.raises(Exception, match="LOCATION_ALREADY_EXISTS"):
        overwrite_sales(spark, 0)
    assert spark.table("archive").count() == 7


def test_a_query_just_after_sparks_own_commit_waits_for_its_partitions(spark, cluster, table, tmp_path):
    make_sales(spark, cluster, table)
    program, go = tmp_path / "slow", tmp_path / "go"
    hold = f"while [ -e {table}/shop=3 ] && [ ! -e {go} ]; do sleep 0.05; done"
    program.write_text(f'#!/bin/bash\npactfs "$@" | while read -r answer; do {hold}; printf "%s\\n" "$answer"; done')
    program.chmod(0o755)
    spark.conf.set("pactfs.program", str(program))
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(spark.sql, "insert into sales values (7, 1), (7, 3)")
        eventually(lambda: (table / "shop=3").exists() or writer.done())
        reader = pool.submit(spark.table("sales").count)
        wait([reader], timeout=4)
        go.touch()
    assert (writer.exception(), reader.result()) == (None, 4)
    assert sorted(os.listdir(table)) == ["_SUCCESS", "shop=1", "shop=2", "shop=3"]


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
@pytest.mark.parametrize("place", ["sales/day=1", "elsewhere"])
def test_so_does_an_overwrite_of_a_partition(spark, table, mode, place):
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", mode)
    spark.range(3).write.parquet(f"file://{table}/archive")
    (table / "sales").mkdir()
    (table / place).symlink_to(table / "archive")
    spark.sql(f"create table sales (id long, day int) using parquet partitioned by (day) location 'file://{table}/sales'")
    spark.sql(f"alter table sales add partition (day = 1) location 'file://{table}/{place}'")
    spark.sql("insert into sales values (6, 1)")
    spark.sql("insert overwrite sales " + ("partition (day = 1) values (7)" if mode == "static" else "values (7, 1)"))
    assert spark.table("sales").collect() == [(7, 1)]
    assert spark.read.parquet(f"file://{table}/archive").count() == 4


def test_a_cached_table_has_the_rows_of_an_overwrite(spark):
    overwrite_sales(spark, 0)
    spark.sql("cache table sales")
    assert spark.table("sales").select("id").cache().collect() == [(0,)]
    overwrite_sales(spark, 5)
    assert spark.table("sales").collect() == [(5, 5)]
    assert spark.table("sales").select("id").collect() == [(5,)]


@one_catalog
def test_appended_files_get_their_tables_group_and_copies(spark, cluster, table):
    for command in ["mkdir"], ["chown", ":patients"], ["chmod", "2775"], ["set-copies", "4"]:
        cluster.run("pactfs", *command, f"/{table.name}")
    spark.range(1).write.parquet(f"file://{table}", "append")
    assert {(file["group"], file["copies"]) for file in cluster.json("ls", f"/{table.name}")} == {("patients", 4)}


@one_catalog
def test_a_relative_path_is_not_taken_for_the_old_tables_folder(spark, table):
    spark.conf.set("spark.sql.sources.partitionOverwriteMode", "dynamic")
    overwrite_sales(spark, 0)
    spark.sql(f"alter table sales set location 'file://{table}/events'")
    events = spark.conf.get("spark.sql.warehouse.dir") + "/events"
    spark.sql("select 7 as id, 7 as day").write.parquet(events, partitionBy="day")
    spark.sql("select 2 as id, 2 as day").write.saveAsTable("sales", "parquet", "overwrite", ["day"], path="events")
    assert spark.read.parquet(events).count() == 2


def test_dropping_the_old_table_spares_a_partition_of_the_new_one(spark, table):
    overwrite_sales(spark, 0)
    spark.sql(f"alter table sales add partition (day = 5) location 'file://{table}/day=5'")
    spark.sql("select 5 as id, 5 as day").write.saveAsTable("sales", "parquet", "overwrite", ["day"], path=f"file://{table}")
    assert spark.table("sales").collect() == [(5, 5)]


@one_catalog
def test_a_mount_that_remembers_listings_shows_its_drivers_commits(spark, cluster, table):
    with cluster.another_mount() as files:
        for count in range(1, 6):
            spark.range(1).write.parquet(f"file://{files}/{table.name}", "append")
            assert spark.read.parquet(f"file://{files}/{table.name}").count() == count
            # It makes the mount remember both folders.
            cluster.run("ls", "-l", files, files / table.name)


@one_catalog
def test_such_a_mount_does_not_keep_the_notice_of_new_partitions(spark, cluster, table):
    with cluster.another_mount() as files:
        folder = files / table.name
        folder.mkdir()
        spark.sql(f"create table sales (id long, day int) using parquet partitioned by (day) location 'file://{folder}'")
        for end in 8, 16, 24:
            spark.sql(f"insert into sales select id, id from range({end - 8}, {end})")
            assert [name for name in os.listdir(folder) if name.startswith("_")] == ["_SUCCESS"]
            assert spark.table("sales").count() == end


@one_catalog
@pytest.mark.parametrize("way", ["sales", "alias", "real"])
def test_an_overwrite_of_a_table_at_a_link_keeps_a_partition_that_is_placed_below_it(spark, table, way):
    (table / "real").mkdir(parents=True)
    (table / "sales").symlink_to("real")
    (table / "alias").symlink_to("sales")
    spark.sql(f"create table sales (id long, day int) using parquet partitioned by (day) location 'file://{table}/sales'")
    spark.sql(f"alter table sales add partition (day = 1) location 'file://{table}/{way}/one'")
    spark.sql("insert overwrite sales values (11, 1), (22, 2)")
    assert sorted(spark.table("sales").collect()) == [(11, 1), (22, 2)]


@one_catalog
def test_a_query_does_not_wait_for_a_notice_that_only_its_mount_remembers(spark, cluster, table):
    spark.sql("select 1 as id, 1 as day").write.parquet(f"file://{table}", partitionBy="day")
    (table / "_ADDING_PARTITIONS-1").touch()
    with cluster.another_mount() as files:
        spark.sql(f"create table sales (id int, day int) using parquet partitioned by (day) location 'file://{files}/{table.name}'")
        spark.sql("repair table sales")
        cluster.run("ls", "-l", files, files / table.name)
        (table / "_ADDING_PARTITIONS-1").unlink()
        assert spark.table("sales").count() == 1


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
@pytest.mark.parametrize("second", ["other select *", "calls select 5, 3"])
def test_each_insert_of_one_statement_commits_a_notice_of_its_new_partitions(spark, tmp_path, second):
    spark.sql("create table calls (id long, day int) using parquet partitioned by (day)")
    spark.sql("create table other (id long, day int) using parquet")
    program, log = tmp_path / "logging", tmp_path / "requests"
    program.write_text(f'#!/bin/bash\nwhile read -r line; do echo "$line" >> {log}; echo "$line"; done | pactfs "$@"')
    program.chmod(0o755)
    spark.conf.set("pactfs.program", str(program))
    spark.sql(f"from values (1, 1), (2, 2) insert into calls select * insert into {second}")
    commits = [requests for requests in log.read_text().split('"begin"') if '"rename"' in requests]
    assert len(commits) == 2 and all(("/calls/day=" in it) == ("/calls/_ADDING_PARTITIONS-" in it) for it in commits)
    assert spark.table("calls").count() + spark.table("other").count() == 4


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
