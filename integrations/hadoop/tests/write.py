"""A Spark driver. Each argument is a JSON object that describes one write, and it prints how each ended."""

import json
import sys

from pyspark import TaskContext
from pyspark.sql import SparkSession
from pyspark.sql.functions import col, expr, lit, udf

TASKS, ROWS_PER_TASK = 4, 20_000
spark = SparkSession.builder.getOrCreate()


@udf("long")
def first_attempt_stalls_ms():
    return 600_000 if TaskContext.get().attemptNumber() == 0 else 0


# These strike at the first task's last row, when its earlier rows have opened its files. So the stall is in the JVM:
# a Python function runs ahead of the writer.
TROUBLES = {
    "failure": "int(raise_error('a bad row'))",
    "straggler": "length(reflect('java.lang.Thread', 'sleep', stall))",
}


def write(path, version, mode="error", chromosomes=3, dynamic=False, trouble=None):
    stall = first_attempt_stalls_ms() if trouble == "straggler" else lit(0)
    strike = TROUBLES.get(trouble, "0")
    rows = spark.range(0, TASKS * ROWS_PER_TASK, 1, TASKS).withColumn("stall", stall)
    rows = rows.select(
        expr(f"id + if(id = {ROWS_PER_TASK - 1}, 0 * {strike}, 0)").alias("position"),
        lit(version).alias("version"),
        (col("id") % chromosomes).alias("chromosome"),
    )
    writer = rows.write.partitionBy("chromosome").mode(mode)
    writer.option("partitionOverwriteMode", "dynamic" if dynamic else "static").parquet(path)


for argument in sys.argv[1:]:
    try:
        write(**json.loads(argument))
        print("written", flush=True)
    except Exception as error:
        print("failed", flush=True)
        print(error, file=sys.stderr)
