"""Cached queries, which a writer plans anew after its commit."""

import json
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from mounted_cluster import PATIENCE_S, eventually, finish
from test_readers import folder_of, ids, one_catalog, read_just_after_the_commit, rows_of


def hold_commits(session, tmp_path, made):
    """Holds back the answers to one session's commits from when `made` exists. They go on once the returned file exists."""
    program, go = tmp_path / "slow", tmp_path / "go"
    hold = f"while [ -e {made} ] && [ ! -e {go} ]; do sleep 0.05; done"
    program.write_text(f'#!/bin/sh\npactfs "$@" | while read -r line; do {hold}; printf "%s\\n" "$line"; done\n')
    program.chmod(0o755)
    session.conf.set("pactfs.program", str(program))
    return go


@one_catalog
def test_a_cached_query_has_the_inserts_that_came_while_another_added_a_partition(spark, tmp_path):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    query = "select id from calls where day = 1"
    spark.sql(query).cache().count()
    slow, table = spark.newSession(), folder_of(spark, "calls")
    go = hold_commits(slow, tmp_path, table / "day=2")
    with ThreadPoolExecutor() as pool:
        try:
            writers = [pool.submit(slow.sql, "insert into calls values (9, 2)")]
            eventually((table / "day=2").exists)
            for id in (2, 3):
                writers.append(pool.submit(spark.sql, f"insert into calls values ({id}, 1)"))
                wait(writers[-1:], timeout=4)
        finally:
            go.touch()
    for writer in writers:
        writer.result()
    assert ids(spark, query) == [1, 2, 3]


OTHER_DRIVER = """
import json, os, sys
from pyspark.sql import SparkSession
os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
spark = SparkSession.builder.master("local[1]").config(map=json.loads(sys.argv[1])).getOrCreate()
for statement in sys.argv[2:]:
    spark.sql(statement)
"""


@one_catalog
def test_two_drivers_that_have_cached_a_table_do_not_wait_for_each_other(spark, cluster, table, tmp_path):
    setup = [f"create table calls (id int, day int) using parquet partitioned by (day) location 'file://{table}'"]
    setup += ["cache table recent as select * from calls where day > 0"]
    table.mkdir()
    for statement in setup:
        spark.sql(statement)
    go = hold_commits(spark.newSession(), tmp_path, table / "day=2")
    same = ("spark.driver.extraClassPath", "spark.sql.", "spark.hadoop.")
    settings = {key: value for key, value in spark.sparkContext.getConf().getAll() if key.startswith(same)}
    settings |= {"spark.ui.enabled": "false", "spark.hadoop.pactfs.program": str(tmp_path / "slow")}
    other = cluster.start(sys.executable, "-c", OTHER_DRIVER, json.dumps(settings), *setup, "insert into calls values (2, 2)")
    try:
        eventually(lambda: (table / "day=2").exists() or other.poll() is not None)
        spark.sql("insert into calls values (3, 3)")
    finally:
        go.touch()
    finish(other)
    assert spark.catalog.isCached("recent") and ids(spark, "select id from recent") == [3]


@one_catalog
def test_an_insert_succeeds_beside_a_dead_drivers_notice(spark):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    queries = {"recent": "day > 0", "whole": "true", "newest": "day = (select max(day) from calls where day < 9)"}
    for name, where in queries.items():
        spark.sql(f"cache table {name} as select * from calls where {where}")
    notice = folder_of(spark, "calls") / "_ADDING_PARTITIONS-dead"
    notice.touch()
    spark.sql("insert into calls values (2, 1), (3, 0)")
    notice.unlink()
    assert all(map(spark.catalog.isCached, queries))
    assert [ids(spark, f"select id from {name}") for name in queries] == [[1, 2], [1, 2, 3], [1, 2]]


@one_catalog
def test_a_cache_that_is_filled_just_after_a_commit_waits_for_its_partitions(spark, tmp_path):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    spark.sql("cache lazy table recent as select * from calls where day > 0")
    # It is planned beforehand, so it waits with the lock that the writer needs to clear the cache.
    query = spark.sql("select id from recent")
    query.explain()
    made, insert = folder_of(spark, "calls") / "day=2", "insert into calls values (2, 1), (3, 2)"
    reader = read_just_after_the_commit(spark, tmp_path, lambda: spark.sql(insert), made, query.collect)
    assert sorted(reader.result()) == [(1,), (2,), (3,)]


@one_catalog
@pytest.mark.parametrize("is_planned", [False, True])
def test_a_cache_that_is_filled_beside_an_overwrite_has_the_new_rows_or_says_to_read_again(spark, tmp_path, is_planned):
    def save(rows):
        rows_of(spark, rows).write.saveAsTable("calls", "parquet", "overwrite", ["day"])

    save("(1, 1)")
    spark.sql("cache lazy table recent as select * from calls where day > 0")
    query, made = spark.sql("select id from recent"), folder_of(spark, "calls") / "day=2"
    # This looks it up in the cache, and plans no further.
    query.inputFiles()
    if is_planned:
        query.explain()
    hold_s = PATIENCE_S if is_planned else 2
    reader = read_just_after_the_commit(spark, tmp_path, lambda: save("(2, 1), (3, 2)"), made, query.collect, hold_s)
    if is_planned:
        assert "read it again" in str(reader.exception())
    else:
        assert sorted(reader.result()) == [(2,), (3,)]
    assert spark.catalog.isCached("recent") and ids(spark, "select id from recent") == [2, 3]
