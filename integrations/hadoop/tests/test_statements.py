"""Statements on a mounted table do what they do on a local disk with Spark's own settings, or are refused and change nothing."""

import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet
import pyspark
import pytest
from conftest import JAR

one_catalog = pytest.mark.parametrize("catalog", ["in-memory"])
MODE = "spark.sql.sources.partitionOverwriteMode"


def rows(spark, query):
    return sorted(map(tuple, spark.sql(query).collect()), key=repr)


def folder_of(spark, name):
    return Path(spark.conf.get("spark.sql.warehouse.dir").removeprefix("file:")) / name


@pytest.mark.parametrize("partitioning", ["", "partitioned by (day)"])
def test_truncate_empties_a_table_and_leaves_it_its_rights(spark, cluster, partitioning):
    spark.sql(f"create table depth (reads long, day int) using parquet {partitioning}")
    spark.sql("insert into depth values (10, 1), (20, 2)")
    path = f"/{folder_of(spark, 'depth').relative_to(cluster.files)}"
    cluster.run("pactfs", "setfacl", "-m", "o::-,g:imaging:rX,d:g:imaging:rX", path)
    rights = cluster.run("pactfs", "getfacl", path)
    spark.sql("cache table depth")
    spark.sql("explain truncate table depth")
    assert len(rows(spark, "select * from depth")) == 2
    spark.sql("truncate table depth")
    assert rows(spark, "select * from depth") == [] and cluster.run("pactfs", "getfacl", path) == rights
    spark.sql("insert into depth values (11, 1)")
    assert rows(spark, "select * from depth") == [(11, 1)]


@one_catalog
def test_truncate_keeps_the_partitions_and_their_rights(spark):
    spark.sql("create table depth (reads long, day int, hour int) using csv partitioned by (day, hour)")
    spark.sql("insert into depth values (10, 1, 0), (20, 1, 1)")
    (folder_of(spark, "depth") / "day=1/hour=1").chmod(0o750)
    spark.sql("truncate table depth")
    left = {it.name: it.stat().st_mode & 0o777 for it in folder_of(spark, "depth").glob("*/**/*")}
    assert left == {"hour=0": 0o755, "hour=1": 0o750} and rows(spark, "select * from depth") == []


@one_catalog
def test_a_cached_table_that_has_been_written_to_is_refreshed_and_truncated(spark):
    spark.sql("create table depth (reads long) using csv")
    spark.sql("cache table depth")
    spark.sql("insert into depth values (1)")
    assert rows(spark, "select * from depth") == [(1,)]
    (folder_of(spark, "depth") / "theirs.csv").write_text("2\n")
    spark.sql("refresh table depth")
    assert rows(spark, "select * from depth") == [(1,), (2,)]
    spark.sql("truncate table depth")
    assert rows(spark, "select * from depth") == [] and spark.catalog.isCached("depth")


def test_a_dropped_table_goes_at_once(spark):
    """If Spark removed it file by file, the last listing before it has gone would lack some."""
    spark.sql("create table depth using csv as select id from range(0, 40, 1, 40)")
    folder = folder_of(spark, "depth")
    watch = f"import os\nprint(flush=True)\nwhile True: print(len(os.listdir('{folder}')), os.path.exists('{folder}'))"
    with subprocess.Popen([sys.executable, "-c", watch], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as watcher:
        watcher.stdout.readline()
        spark.sql("drop table depth")
        assert {line for line in watcher.stdout if "True" in line} <= {"41 True\n"}
    assert os.listdir(folder.parent) == []


@one_catalog
def test_dropping_anothers_table_leaves_its_files_in_place(spark, cluster, table, tmp_path):
    key = tmp_path / "bob.toml"
    cluster.run("pactfs", "user", "add", f"bob-{table.name[:8]}", "--out", key)
    (table / "calls").mkdir(parents=True)
    (table / "calls/rows.csv").write_text("1\n")
    table.chmod(0o777)
    with cluster.another_mount("--cluster", key) as files:
        folder = spark._jvm.org.apache.hadoop.fs.Path(f"file://{files}/{table.name}/calls")
        assert not folder.getFileSystem(spark._jsc.hadoopConfiguration()).delete(folder, True)
    assert (table / "calls/rows.csv").read_text() == "1\n"


@one_catalog
@pytest.mark.parametrize("mode", ["static", "dynamic", "clauses"])
def test_an_overwrite_replaces_every_folder_that_readers_take_for_its_partition(spark, table, mode):
    old = pyarrow.table({"reads": [1, 2, 3], "Tissue": ["liver", "bone marrow", "bone marrow"], "month": ["07", "07", "08"]})
    pyarrow.parquet.write_to_dataset(old, table, partition_cols=["Tissue", "month"])
    columns = "(reads long, tissue string, month int) using parquet partitioned by (tissue, month)"
    spark.sql(f"create table calls {columns} location 'file://{table}'")
    named = "partition (tissue = 'bone marrow', month = 7)"
    with pytest.raises(Exception, match="exists, so nothing is changed"):
        spark.sql(f"insert overwrite calls {named} if not exists values (8)")
    spark.conf.set(MODE, "dynamic" if mode == "dynamic" else "static")
    statements = {
        "static": f"insert overwrite calls {named} values (9)",
        "dynamic": "insert overwrite calls values (9, 'bone marrow', 7)",
        "clauses": f"from range(9, 10) insert overwrite calls {named} select id "
        "insert into calls partition (tissue = 'liver', month = 7) select id where id < 0",
    }
    spark.sql(statements[mode])
    assert rows(spark, "select reads, month from calls") == [(1, 7), (3, 8), (9, 7)]


@one_catalog
def test_partitions_that_differ_as_text_are_not_overwritten(spark, table):
    spark.conf.set(MODE, "dynamic")
    for sample in "'007'", "7":
        spark.sql(f"select 1 as reads, {sample} as sample").write.partitionBy("sample").csv(f"file://{table}", "overwrite")
    assert sorted(it.name for it in table.glob("sample=*")) == ["sample=007", "sample=7"]


@one_catalog
@pytest.mark.parametrize(("column", "value"), [(".day", "1"), ("day", "1._COPYING_")])
def test_a_partition_that_readers_would_skip_is_refused(spark, table, column, value):
    with pytest.raises(Exception, match="for hidden"):
        spark.createDataFrame([(1, value)], ["reads", column]).write.partitionBy(column).csv(f"file://{table}")
    assert not table.exists()


def program_that_runs_after_a_commit(tmp_path, command):
    """The driver hears of its job's commit only once `command` has run."""
    program = tmp_path / "program"
    program.write_text(f"""#!{sys.executable}
import subprocess, sys
batch = subprocess.Popen(["pactfs", *sys.argv[1:]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
has_renamed = False
for line in sys.stdin:
    batch.stdin.write(line)
    reply = batch.stdout.readline()
    has_renamed |= '"rename"' in line
    if has_renamed and '"commit"' in line:
        subprocess.run({command!r}, shell=True, check=True)
    print(reply, end="", flush=True)
""")
    program.chmod(0o755)
    return str(program)


@one_catalog
@pytest.mark.parametrize("way", ["insert", "saveAsTable"])
def test_a_write_that_fails_after_its_commit_says_that_it_has_committed(spark, tmp_path, way):
    spark.sql("create table depth (reads long, day int) using csv partitioned by (day)")
    loop = folder_of(spark, "depth") / "day=2"
    # No listing gets past a link that leads to itself.
    spark.conf.set("pactfs.program", program_that_runs_after_a_commit(tmp_path, f"ln -s day=2 {loop}"))
    write = spark.sql("select 7L as reads, 1 as day").write
    with pytest.raises(Exception, match="the rows have been committed"):
        write.insertInto("depth") if way == "insert" else write.saveAsTable("depth", "csv", "append", ["day"])
    loop.unlink()
    spark.sql("refresh table depth")
    assert rows(spark, "select * from depth") == [(7, 1)]


@one_catalog
@pytest.mark.parametrize("table_acl", [None, "d:g:others:rX"])
@pytest.mark.parametrize("change", [["-m", "d:g:guests:rwX,d:o::-"], ["-k"]], ids=["shared", "unshared"])
def test_files_get_their_partitions_default_acl_as_one_made_by_hand_does(spark, cluster, table, table_acl, change):
    def rights(file):
        return cluster.run("pactfs", "getfacl", "-c", f"/{file.relative_to(cluster.files)}")

    table.mkdir()
    if table_acl:
        cluster.run("pactfs", "setfacl", "-m", table_acl, f"/{table.name}")
    for study in 1, 2:
        (table / f"study={study}").mkdir()
    cluster.run("pactfs", "setfacl", *change, f"/{table.name}/study=2")
    load = spark.sql("select 30 as reads, id as study, 0 as day from range(1, 3)")
    load.write.partitionBy("study", "day").csv(f"file://{table}", "append")
    for study in 1, 2:
        [file] = table.glob(f"study={study}/day=0/*")
        file.with_name("by-hand").touch()
        assert rights(file) == rights(file.with_name("by-hand"))


@one_catalog
@pytest.mark.parametrize("mode", ["static", "dynamic"])
@pytest.mark.parametrize("closing", ["o::-", "g:guests:-,d:g:guests:-"])
def test_an_overwrite_leaves_a_closed_folder_closed(spark, cluster, table, mode, closing):
    def load(reads):
        rows = spark.sql(f"select {reads} as reads, 1 as study")
        rows.write.option("partitionOverwriteMode", mode).partitionBy("study").csv(f"file://{table}", "overwrite")

    load(1)
    closed = f"/{table.name}" + "/study=1" * (mode == "dynamic")
    cluster.run("pactfs", "setfacl", "-m", closing, closed)
    rights = cluster.run("pactfs", "getfacl", closed)
    load(2)
    [file] = table.glob("study=1/*")
    assert (cluster.run("pactfs", "getfacl", closed), file.read_text()) == (rights, "2\n")
    assert ("guests" in cluster.run("pactfs", "getfacl", f"/{file.relative_to(cluster.files)}")) == ("guests" in closing)


@one_catalog
@pytest.mark.xfail(reason="spark-overwrite-opens-a-closed-table", raises=AssertionError, strict=True)
def test_an_overwrite_of_an_open_table_leaves_its_closed_partition_closed(spark, table):
    (table / "study=1").mkdir(0o700, parents=True)
    spark.sql("select 1 as reads, 1 as study").write.partitionBy("study").csv(f"file://{table}", "overwrite")
    assert (table / "study=1").stat().st_mode & 0o777 == 0o700


@one_catalog
def test_rows_for_a_closed_partition_of_an_open_table_are_staged_in_private(spark, table):
    (table / "study=1").mkdir(0o700, parents=True)
    home = str(table.parent)
    pattern = f"{home}/.spark-staging-*"
    spark.udf.register("modes", lambda: subprocess.getoutput(f"stat -c %a {pattern} | sort -u"))
    spark.sql("select modes() as mode, 1 as study").write.partitionBy("study").csv(f"file://{table}", "append")
    assert [it.read_text() for it in table.glob("study=1/*")] == ["700\n"]


@one_catalog
@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_a_source_of_the_second_kind_fails_on_a_file_that_has_been_replaced(spark, table, kind):
    spark.conf.set("spark.sql.sources.useV1SourceList", "")
    for name, count in ("old", 1000), ("new", 3000):
        spark.range(0, count, 1, 1).write.format(kind).save(f"file://{table}/{name}")
    frame = spark.read.schema("id long").format(kind).load(f"file://{table}/old")
    assert frame.join(frame, "id").count() == 1000
    [old], [new] = (table / "old").glob("part-*"), (table / "new").glob("part-*")
    new.replace(old)
    with pytest.raises(Exception, match="has changed since it was listed|FAILED_READ_FILE"):
        frame.where("id >= 0").collect()


@pytest.mark.parametrize("release", ["4.0.1", "4.30.0"])
def test_another_release_of_spark_removes_nothing(cluster, table, tmp_path, release):
    """Spark takes its release from a file on the class path."""
    (tmp_path / "spark-version-info.properties").write_text(f"version={release}\n")
    (tmp_path / "core-site.xml").write_text("<configuration/>")
    (table / "day=1").mkdir(parents=True)
    path = f"{tmp_path}:{JAR}:{Path(pyspark.__file__).parent}/jars/*"
    remove = ["java", "-cp", path, "org.apache.hadoop.fs.FsShell", "-Dfs.file.impl=pactfs.spark.MountFileSystem", "-rm", "-r"]
    said = subprocess.run([*remove, f"file://{table}"], capture_output=True, text=True)
    assert f"with Spark {release}" in said.stderr and (table / "day=1").exists()


def draw_statement(chance, number):
    day, other = chance.choice([1, 2, 3]), chance.choice([1, 2, 3])
    tissue = chance.choice(["'liver'", "'bone marrow'", "'a/b=c%'", "null"])
    both = f"values ({number}, {day}, {tissue}), ({number}, {other}, 'liver')"
    return chance.choice(
        [
            f"insert into {{}} {both}",
            f"insert into {{}} {both}",
            f"insert into {{}} partition (day = {day}, tissue) values ({number}, {tissue})",
            f"insert overwrite {{}} {both}",
            f"insert overwrite {{}} partition (day = {day}, tissue) values ({number}, {tissue})",
            f"insert overwrite {{}} partition (day = {day}, tissue = {tissue}) values ({number})",
            f"insert overwrite {{}} partition (day = {day}, tissue = {tissue}) if not exists values ({number})",
            f"insert overwrite {{}} partition (day = {day}, tissue) select id, 'liver' from range(0)",
            "truncate table {}",
            f"truncate table {{}} partition (day = {day})",
            f"alter table {{}} drop if exists partition (day = {day})",
            f"alter table {{}} partition (day = {day}, tissue = 'liver') rename to partition (day = 9, tissue = 'liver')",
            "msck repair table {}",
            "analyze table {} compute statistics",
            "cache table {}",
            "refresh table {}",
            f"alter table {{}} set tblproperties (load = {number})",
        ]
    )


@pytest.mark.parametrize(("catalog", "seed"), [("in-memory", 1), ("hive", 2)])
def test_random_statements_leave_the_rows_that_they_do_on_a_disk(spark, tmp_path, seed):
    chance, ran = random.Random(int(os.environ.get("SEED", seed))), []
    plain = spark.newSession()
    plain.conf.set("spark.sql.hive.manageFilesourcePartitions", "true")
    plain.sql(f"create database disk location 'file://{tmp_path}/disk'")
    for session, name in (spark, "calls"), (plain, "disk.calls"):
        session.sql(f"create table {name} (reads int, day int, tissue string) using parquet partitioned by (day, tissue)")
    for number in range(int(os.environ.get("STATEMENTS", 25))):
        statement, mode = draw_statement(chance, number), chance.choice(["static", "dynamic"])
        for session in spark, plain:
            session.conf.set(MODE, mode)
        try:
            spark.sql(statement.format("calls"))
        except Exception as refusal:
            assert "insert" not in statement or "if not exists" in statement, refusal
        else:
            # Spark's own cache outlives a truncation.
            plain.sql(statement.replace("cache table", "refresh table").format("disk.calls"))
            ran.append((mode, statement))
        assert rows(spark, "select * from calls") == rows(plain, "select * from disk.calls"), (ran, statement)
    shutil.rmtree(tmp_path / "disk")
