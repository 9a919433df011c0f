"""Queries beside the catalog's updates, and of files that have been replaced since they were listed."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from mounted_cluster import PATIENCE_S, eventually
from py4j.protocol import Py4JJavaError

one_catalog = pytest.mark.parametrize("catalog", ["in-memory"])


def open_bug(name):
    return pytest.mark.xfail(reason=name, raises=AssertionError, strict=True)


def rows_of(spark, rows):
    return spark.sql(f"select * from values {rows} as rows(id, day)")


def folder_of(spark, name):
    return Path(spark.conf.get("spark.sql.warehouse.dir").removeprefix("file:")) / name


def read_just_after_the_commit(spark, tmp_path, write, made, read, hold_s=4):
    """The real program commits, but its answer is held back from the moment when `made` exists."""
    program, go = tmp_path / "slow", tmp_path / "go"
    hold = f"while [ -e {made} ] && [ ! -e {go} ]; do sleep 0.05; done"
    program.write_text(f'#!/bin/bash\npactfs "$@" | while read -r answer; do {hold}; printf "%s\\n" "$answer"; done')
    program.chmod(0o755)
    spark.conf.set("pactfs.program", str(program))
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write)
        try:
            eventually(lambda: made.exists() or writer.done())
            reader = pool.submit(read)
            wait([reader], timeout=hold_s)
        finally:
            go.touch()
    writer.result()
    return reader


def ids(spark, query):
    return sorted(row.id for row in spark.sql(query).collect())


@pytest.mark.parametrize("where", ["day >= 1", "day + id > 0 and day in (1, 2)", "id in (select id from calls where day > 0)"])
@one_catalog
def test_a_query_of_some_partitions_waits_for_those_that_a_commit_has_added(spark, table, tmp_path, where):
    spark.sql(f"create table calls (id long, day int) using parquet partitioned by (day) location 'file://{table}'")
    spark.sql("insert into calls values (0, 1)")
    query = f"select id from calls where {where}"
    assert ids(spark, query) == [0]
    insert = "insert into calls values (1, 1), (2, 2)"
    reader = read_just_after_the_commit(spark, tmp_path, lambda: spark.sql(insert), table / "day=2", lambda: ids(spark, query))
    assert reader.result() == [0, 1, 2]
    assert ids(spark, "select id from calls where day = 2") == [2] and ids(spark, "select id from calls where day = 9") == []


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_query_waits_while_save_as_table_has_committed_ahead_of_the_catalog(spark, tmp_path, is_cached):
    def save(rows):
        spark.sql(f"select * from values {rows} as rows(id, day)").write.saveAsTable("calls", "parquet", "overwrite", ["day"])

    save("(10, 1), (20, 2)")
    table = folder_of(spark, "calls")
    if is_cached:
        spark.sql("cache table calls")
    other = spark.newSession()
    query = "select id from calls"
    # A full cache answers without waiting. If the writer cleared it under a slow reader, that would miss the old files.
    hold_s = PATIENCE_S if is_cached else 4
    reader = read_just_after_the_commit(
        spark, tmp_path, lambda: save("(21, 2), (31, 3)"), table / "day=3", lambda: ids(other, query), hold_s
    )
    assert reader.result() in ([10, 20], [21, 31])
    assert ids(spark, query) == [21, 31] and sorted(os.listdir(table)) == ["_SUCCESS", "day=2", "day=3"]


@pytest.mark.parametrize("catalog", ["hive"])
def test_save_as_table_says_that_it_has_committed_if_the_catalog_then_refuses(spark):
    def save(rows):
        frame = spark.sql(f"select * from values {rows} as rows(id, sample)")
        frame.write.saveAsTable("calls", "parquet", "overwrite", ["sample"])

    save("(1, 's1')")
    # Hive's metastore takes these for one partition.
    with pytest.raises(Exception, match="has committed its files"):
        save("(2, 's2'), (3, 's2 ')")
    table = folder_of(spark, "calls")
    assert len(list(table.glob("_ADDING_PARTITIONS-*"))) == 1
    save("(2, 's2'), (3, 's3')")
    assert ids(spark, "select id from calls") == [2, 3]


def replace_part(cluster, table, rows):
    """As a job with `replace = true` does: the parts keep their names."""
    cluster.run("sh", "-c", f"seq {rows} | pactfs put - /{table.name}/part-00000")


@one_catalog
@open_bug("spark-cuts-a-replaced-file-at-its-old-length")
def test_a_query_does_not_cut_a_replaced_file_at_its_old_length(spark, cluster, table):
    replace_part(cluster, table, 1000)
    spark.sql(f"create table depth (place long) using csv location 'file://{table}'")
    spark.table("depth").count()
    replace_part(cluster, table, "10001 13000")
    with contextlib.suppress(Py4JJavaError):
        assert spark.table("depth").count() == 3000


@one_catalog
def test_a_table_whose_mount_has_gone_is_neither_read_nor_written_on_the_local_disk(spark, cluster, table):
    with cluster.another_mount() as files:
        spark.sql(f"create table calls (id long) using csv location 'file://{files}/{table.name}'")
        spark.sql("insert into calls values (1)")
    for query in "insert into calls values (2)", "select id from calls":
        with pytest.raises(Exception, match="no longer mounted"):
            spark.sql(query).collect()
    assert os.listdir(files) == []
    spark.sql("drop table calls")


@one_catalog
def test_save_as_table_over_a_link_leaves_no_notice(spark, table):
    (table / "v1").mkdir(parents=True)
    place = table / "current"
    place.symlink_to("v1")
    spark.sql(f"create table calls (id int, day int) using parquet partitioned by (day) location 'file://{place}'")
    spark.sql("insert into calls values (1, 1)")
    rows_of(spark, "(2, 2)").write.saveAsTable("calls", "parquet", "overwrite", ["day"], path=f"file://{place}")
    assert list(place.glob("_ADDING_PARTITIONS-*")) == []
    assert ids(spark, "select id from calls") == [2]


@one_catalog
def test_a_write_succeeds_though_a_cached_join_of_its_table_has_a_replaced_file(spark, cluster, table):
    """Spark plans such a join anew just after the commit."""
    replace_part(cluster, table, 5)
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", "parquet", "overwrite", ["day"])
    assert spark.table("calls").join(spark.read.csv(f"file://{table}", "id int"), "id").cache().count() == 1
    replace_part(cluster, table, 5)
    spark.sql("insert into calls values (2, 1)")
    assert ids(spark, "select id from calls") == [1, 2]


@one_catalog
@pytest.mark.parametrize("where", ["day > 0", "true"])
def test_an_insert_of_a_new_partition_does_not_wait_for_itself_if_the_table_is_cached(spark, where):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    spark.sql(f"cache table recent as select * from calls where {where}")
    began = time.monotonic()
    spark.sql("insert into calls values (2, 2)")
    # The wait for a notice ends after a minute.
    assert time.monotonic() - began < 60
    assert spark.catalog.isCached("recent") and ids(spark, "select id from recent") == [1, 2]


@one_catalog
@open_bug("spark-query-beside-save-as-table-gets-part-of-it")
def test_a_query_waits_for_a_save_as_table_that_shuffles(spark, tmp_path):
    def save(rows):
        rows_of(spark, rows).repartition("day").write.saveAsTable("calls", "parquet", "overwrite", ["day"])

    save("(10, 1), (20, 2)")
    other, made = spark.newSession(), folder_of(spark, "calls") / "day=3"
    reader = read_just_after_the_commit(
        spark, tmp_path, lambda: save("(21, 2), (31, 3)"), made, lambda: ids(other, "select id from calls"), PATIENCE_S
    )
    assert reader.result() in ([10, 20], [21, 31])


@one_catalog
@open_bug("spark-query-beside-save-as-table-gets-part-of-it")
def test_a_query_waits_for_save_as_table_of_a_table_with_no_partitions(spark, tmp_path):
    spark.sql("select 1 as id").write.saveAsTable("calls")
    other, writer = spark.newSession(), spark.sql("select 2 as depth").write.mode("overwrite")
    # It is the one name that is known beforehand.
    made = folder_of(spark, "calls") / "_SUCCESS"
    made.unlink()
    reader = read_just_after_the_commit(
        spark, tmp_path, lambda: writer.saveAsTable("calls"), made, lambda: other.table("calls").collect(), PATIENCE_S
    )
    assert reader.exception() or reader.result() in ([(1,)], [(2,)])


@one_catalog
@pytest.mark.xfail(reason="spark-scans-disagree-about-an-insert; timing decides whether it shows", strict=False)
def test_all_scans_of_a_query_see_the_same_inserts(spark):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    query = " union all ".join(f"select count(*) as id from calls where day > -{n}" for n in range(12))
    other = spark.newSession()
    with ThreadPoolExecutor() as pool:
        for _ in range(12):
            writer = pool.submit(other.sql, "insert into calls values (2, 1)")
            counts = ids(spark, query)
            writer.result()
            assert len(set(counts)) == 1
