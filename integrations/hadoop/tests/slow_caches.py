"""Open bugs of cached tables. They take too long for CI: `scripts/test-spark tests/slow_caches.py`."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mounted_cluster import eventually, finish
from test_readers import folder_of, ids, one_catalog, open_bug, rows_of


def hold_commits(session, tmp_path, made):
    """Holds back the answers to one session's commits from when `made` exists. They go on once the returned file exists."""
    program, go = tmp_path / "slow", tmp_path / "go"
    hold = f"while [ -e {made} ] && [ ! -e {go} ]; do sleep 0.05; done"
    program.write_text(f'#!/bin/sh\npactfs "$@" | while read -r line; do {hold}; printf "%s\\n" "$line"; done\n')
    program.chmod(0o755)
    session.conf.set("pactfs.program", str(program))
    return go


@one_catalog
@open_bug("spark-cached-query-misses-an-insert")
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
@open_bug("spark-inserts-wait-for-each-other")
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
    with ThreadPoolExecutor() as pool:
        try:
            eventually(lambda: (table / "day=2").exists() or other.poll() is not None)
            writer = pool.submit(spark.sql, "insert into calls values (3, 3)")
            eventually(lambda: (table / "day=3").exists() or writer.done())
        finally:
            go.touch()
        began = time.monotonic()
    finish(other)
    writer.result()
    assert time.monotonic() - began < 50


@one_catalog
@open_bug("spark-insert-fails-after-its-commit")
def test_an_insert_that_has_committed_says_so_beside_a_dead_drivers_notice(spark):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    spark.sql("cache table recent as select * from calls where day > 0")
    notice = folder_of(spark, "calls") / "_ADDING_PARTITIONS-dead"
    notice.touch()
    try:
        spark.sql("insert into calls values (2, 1)")
    except Exception as error:
        notice.unlink()
        assert "has committed its files" in str(error) or ids(spark, "select id from calls") == [1]
