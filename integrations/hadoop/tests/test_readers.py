"""Tables in a catalog, and files that have been replaced since they were listed."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from mounted_cluster import eventually

one_catalog = pytest.mark.parametrize("catalog", ["in-memory"])
MANAGING = "spark.sql.hive.manageFilesourcePartitions"


def rows_of(spark, rows):
    return spark.sql(f"select * from values {rows} as rows(id, day)")


def ids(spark, query="select id from calls"):
    return sorted(row.id for row in spark.sql(query).collect())


def test_a_tables_partitions_are_those_of_its_folder(spark, table):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"], path=f"file://{table}")
    spark.sql("cache table recent as select * from calls where day > 0")
    spark.sql("insert into calls values (2, 1), (3, 2)")
    assert ids(spark) == ids(spark, "select id from recent") == [1, 2, 3]
    rows_of(spark, "(4, 1), (5, 3)").write.parquet(f"file://{table}", "append", ["day"])
    spark.sql("refresh table calls")
    assert ids(spark) == [1, 2, 3, 4, 5] and ids(spark, "select id from calls where day > 1") == [3, 5]


def test_a_table_whose_partitions_the_catalog_keeps_is_refused(spark, table):
    rows_of(spark, "(1, 1)").write.parquet(f"file://{table}", partitionBy="day")
    spark.conf.set(MANAGING, "true")
    for place in {}, {"path": f"{table}-new"}, {"path": "relative"}:
        with pytest.raises(Exception, match=f"{MANAGING}=false"):
            rows_of(spark, "(1, 1)").write.saveAsTable("new", partitionBy=["day"], **place)
    spark.sql(f"create table old (id int, day int) using parquet partitioned by (day) location 'file://{table}'")
    for setting in "true", "false":
        spark.conf.set(MANAGING, setting)
        for query in "select * from old", "select (select max(id) from old)", "insert into old values (2, 2)":
            with pytest.raises(Exception, match=f"{MANAGING}=false"):
                spark.sql(query).collect()
    spark.sql(f"create table calls using parquet location 'file://{table}'")
    spark.sql("drop table old")
    assert ids(spark) == [1] and [it.name for it in spark.catalog.listTables()] == ["calls"]


def test_save_as_table_replaces_no_table_and_insert_into_does_so_whole(spark):
    rows_of(spark, "(1, 1), (2, 2)").write.saveAsTable("calls", mode="overwrite", partitionBy=["day"])
    with pytest.raises(Exception, match="insertInto"):
        rows_of(spark, "(3, 3)").write.saveAsTable("calls", mode="overwrite", partitionBy=["day"])
    with pytest.raises(Exception, match="DIVIDE_BY_ZERO"):
        spark.range(9).selectExpr("int(id div (id - 5))", "1").write.insertInto("calls", overwrite=True)
    assert ids(spark) == [1, 2]
    rows_of(spark, "(3, 3)").write.insertInto("calls", overwrite=True)
    rows_of(spark, "(4, 4)").write.saveAsTable("calls", mode="append", partitionBy=["day"])
    assert ids(spark) == [3, 4]


@one_catalog
def test_if_not_exists_overwrites_no_partition(spark):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    spark.sql("insert overwrite calls partition (day = 2) if not exists values (2)")
    with pytest.raises(Exception, match="day=1 exists"):
        spark.sql("insert overwrite calls partition (day = 1) if not exists values (3)")
    assert ids(spark) == [1, 2]


def replace_part(cluster, table, rows):
    """As a job with `replace = true` does: the parts keep their names."""
    cluster.run("sh", "-c", f"seq {rows} | pactfs put - /{table.name}/part-00000")


@one_catalog
@pytest.mark.parametrize("is_adaptive", ["true", "false"])
def test_a_query_fails_if_a_file_has_been_replaced_since_it_was_listed(spark, cluster, table, is_adaptive):
    spark.conf.set("spark.sql.adaptive.enabled", is_adaptive)
    replace_part(cluster, table, 1000)
    spark.sql(f"create table depth (place long) using csv location 'file://{table}'")
    assert spark.table("depth").count() == 1000
    replace_part(cluster, table, "10001 13000")
    for query in "select count(*) from depth", "select * from depth", "select (select max(place) from depth)":
        with pytest.raises(Exception, match="has changed since it was listed"):
            spark.sql(query).collect()
    spark.sql("refresh table depth")
    assert spark.table("depth").count() == 3000


@one_catalog
@pytest.mark.parametrize("kind", ["parquet", "orc", "json"])
def test_so_it_does_in_other_formats_and_at_the_same_size(spark, cluster, table, kind):
    for name in "1", "2":
        spark.sql(f"select {name} as id").write.save(f"file://{table}/{name}", kind)
    rows = spark.read.load(f"file://{table}/1", kind)
    assert rows.join(rows, "id").collect() == [(1,)]
    old, new = (next(table.glob(f"{name}/part-*")).relative_to(cluster.files) for name in "12")
    cluster.run("pactfs", "mv", f"/{new}", f"/{old}")
    with pytest.raises(Exception, match="has changed since it was listed"):
        rows.collect()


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
def test_a_write_succeeds_though_a_cached_join_of_its_table_has_a_replaced_file(spark, cluster, table):
    """Spark plans such a join anew just after the commit."""
    replace_part(cluster, table, 5)
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", "parquet", "overwrite", ["day"])
    assert spark.table("calls").join(spark.read.csv(f"file://{table}", "id int"), "id").cache().count() == 1
    replace_part(cluster, table, 5)
    spark.sql("insert into calls values (2, 1)")
    assert ids(spark) == [1, 2]


@one_catalog
@pytest.mark.parametrize("is_adaptive", ["true", "false"])
def test_an_insert_between_two_scans_of_a_query_shows_in_neither(spark, tmp_path, is_adaptive):
    def held(count):
        (tmp_path / "held").touch()
        subprocess.call(["sh", "-c", f"until [ -e {tmp_path}/free ]; do sleep 0.05; done"])
        return count

    spark.conf.set("spark.sql.adaptive.enabled", is_adaptive)
    spark.udf.register("held", held, "long")
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    with ThreadPoolExecutor() as pool:
        counts = pool.submit(ids, spark, "select (select held(count(*)) from calls) as id from calls")
        try:
            eventually(lambda: (tmp_path / "held").exists() or counts.done())
            spark.sql("insert into calls values (2, 1), (3, 2)")
        finally:
            (tmp_path / "free").touch()
    assert counts.result() == [1] and ids(spark) == [1, 2, 3]


@one_catalog
@pytest.mark.parametrize("source", ["calls", "parquet.`{}`", "a_view"])
def test_all_scans_of_a_query_see_the_same_inserts(spark, table, source):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"], path=f"file://{table}")
    spark.sql(f"create view a_view as select * from parquet.`{table}`")
    scans = [f"select count(*) as id from {source.format(table)} where day > -{n}" for n in range(6)]
    query = f"with first as ({scans[0]}) " + " union all ".join([*scans[1:4], f"select ({scans[4]})", "select * from first"])
    with ThreadPoolExecutor() as pool:
        for _ in range(6):
            writer = pool.submit(spark.sql, "insert into calls values (2, 1)")
            while not writer.done():
                assert len(set(ids(spark, query))) == 1
            writer.result()
    assert ids(spark, query) == [7] * 5


@one_catalog
def test_so_do_those_of_a_cached_query(spark, table):
    """After a write, Spark lists again only the first scan of its folder that it finds in each cached query."""
    rows_of(spark, "(1, 1)").write.parquet(f"file://{table}")
    spark.sql(f"cache table twice as select id from parquet.`{table}` union all select -id from parquet.`{table}`")
    rows_of(spark, "(2, 1)").write.parquet(f"file://{table}", "append")
    assert ids(spark, "select id from twice") == [-2, -1, 1, 2]


@one_catalog
def test_two_dataframes_of_one_folder_keep_their_own_files(spark, table):
    rows_of(spark, "(1, 1)").write.parquet(f"file://{table}")
    old = spark.read.parquet(f"file://{table}")
    old.createTempView("old")
    rows_of(spark, "(2, 1)").write.parquet(f"file://{table}", "append")
    new = spark.read.parquet(f"file://{table}")
    new.createTempView("new")
    added = new.exceptAll(old)
    assert added.collect() == [(2, 1)] and added.join(added, "id").count() == 1
    assert sorted(new.groupBy().count().union(old.groupBy().count()).collect()) == [(1,), (2,)]
    for newer in "new", f"parquet.`{table}`":
        assert ids(spark, f"select id from {newer} except select id from old") == [2]


def test_repair_table_is_refused_and_leaves_the_table_usable(spark):
    rows_of(spark, "(1, 1)").write.saveAsTable("calls", partitionBy=["day"])
    for statement in "repair table calls", "alter table calls recover partitions":
        with pytest.raises(Exception, match="REFRESH TABLE"):
            spark.sql(statement)
    assert ids(spark) == [1]
