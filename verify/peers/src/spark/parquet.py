"""Writes one table in several ways, alternately and in one warm JVM, reads each back, and checks it by digest."""

import argparse
import statistics
import time

from pyspark.sql import SparkSession

USUAL = "org.apache.spark.sql.execution.datasources.SQLHadoopMapReduceCommitProtocol"
OURS = "pactfs.spark.CommitProtocol"
# The protocol, whether it writes to pactfs, and the algorithm of Hadoop's committer.
WAYS = {
    "pactfs": (OURS, True, 1),
    "hdfs": (USUAL, False, 1),
    "hdfs-v2": (USUAL, False, 2),
    "pactfs-usual": (USUAL, True, 1),
}
CHROMOSOMES = 24

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("pactfs")
parser.add_argument("hdfs")
parser.add_argument("--shapes", nargs="+", default=["100000000x32", "10000000x64"], metavar="ROWSxTASKS")
parser.add_argument("--ways", nargs="+", default=list(WAYS), choices=WAYS)
parser.add_argument("--runs", type=int, default=3)
options = parser.parse_args()
spark = SparkSession.builder.getOrCreate()
spark.sparkContext.setLogLevel("ERROR")


def table(rows, tasks):
    return spark.range(0, rows, 1, tasks).selectExpr(
        f"int(id % {CHROMOSOMES}) AS chromosome",
        "id AS position",
        "pmod(hash(id), 60) AS depth",
        "xxhash64(id) AS read",
    )


def digest(rows):
    return rows.selectExpr("count(*)", "bit_xor(xxhash64(chromosome, position, depth, read))").first()


def last_job_ended():
    context = spark.sparkContext._jsc.sc()
    context.listenerBus().waitUntilEmpty()
    return context.statusStore().jobsList(None).head().completionTime().get().getTime() / 1000


def measure(way, rows, expected):
    """Seconds to write, the last of those that the job's commit took, and seconds to read. Then the bytes stored."""
    protocol, on_pactfs, algorithm = WAYS[way]
    path = f"{options.pactfs if on_pactfs else options.hdfs}/tables/{time.time_ns()}"
    spark.conf.set("spark.sql.sources.commitProtocolClass", protocol)
    writer = rows.write.partitionBy("chromosome").option("mapreduce.fileoutputcommitter.algorithm.version", algorithm)
    began = time.time()
    writer.parquet(path)
    written = time.time()
    commit = written - last_job_ended()
    reading = time.time()
    assert digest(spark.read.parquet(path)) == expected, f"{way} gave a wrong table"
    seconds = written - began, commit, time.time() - reading

    folder = spark._jvm.org.apache.hadoop.fs.Path(path)
    files = folder.getFileSystem(spark._jsc.hadoopConfiguration())
    stored = files.getContentSummary(folder).getLength()
    files.delete(folder, True)
    return seconds, stored


def show(label, way, seconds):
    print(
        f"{label:8} {way:13} write {seconds[0]:6.2f} s, of which commit {seconds[1]:5.2f}; read {seconds[2]:5.2f}",
        flush=True,
    )


warm_up = table(20_000_000, 32)
for way in options.ways:
    show("warm-up", way, measure(way, warm_up, digest(warm_up))[0])

for shape in options.shapes:
    count, tasks = map(int, shape.split("x"))
    rows, runs = table(count, tasks), {way: [] for way in options.ways}
    expected = digest(rows)
    for run in range(options.runs):
        for way in options.ways[:: -1 if run % 2 else 1]:
            seconds, stored = measure(way, rows, expected)
            runs[way].append(seconds)
            show(f"run {run}", way, seconds)
    print(f"{count} rows from {tasks} tasks: {tasks * CHROMOSOMES} files, {stored / 1e6:.0f} MB")
    for way, seconds in runs.items():
        show("median", way, [statistics.median(column) for column in zip(*seconds, strict=True)])
