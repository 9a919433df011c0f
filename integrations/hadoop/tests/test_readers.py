"""Queries beside the catalog's updates, and of files that have been replaced since they were listed."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from mounted_cluster import eventually


def read_just_after_the_commit(spark, tmp_path, write, made, read):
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
            wait([reader], timeout=4)
        finally:
            go.touch()
    writer.result()
    return reader


def ids(spark, query):
    return sorted(row.id for row in spark.sql(query).collect())


@pytest.mark.parametrize("where", ["day >= 1", "day + id > 0 and day in (1, 2)", "id in (select id from calls where day > 0)"])
@pytest.mark.parametrize("catalog", ["in-memory"])
def test_a_query_of_some_partitions_waits_for_those_that_a_commit_has_added(spark, table, tmp_path, where):
    spark.sql(f"create table calls (id long, day int) using parquet partitioned by (day) location 'file://{table}'")
    spark.sql("insert into calls values (0, 1)")
    query = f"select id from calls where {where}"
    assert ids(spark, query) == [0]
    insert = "insert into calls values (1, 1), (2, 2)"
    reader = read_just_after_the_commit(spark, tmp_path, lambda: spark.sql(insert), table / "day=2", lambda: ids(spark, query))
    assert reader.result() == [0, 1, 2]
    assert ids(spark, "select id from calls where day = 2") == [2] and ids(spark, "select id from calls where day = 9") == []
