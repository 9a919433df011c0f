"""Writes made-up read depths as Parquet, partitioned by chromosome, and reads them back. Nothing here knows of pactfs."""

import sys

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
table = sys.argv[1]
depths = spark.range(1_000_000).selectExpr("id % 22 + 1 AS chromosome", "id AS position", "abs(hash(id)) % 60 AS depth")
depths.write.partitionBy("chromosome").mode("overwrite").parquet(table)
print(spark.read.parquet(table).count(), "rows")
