# An RDD cuts a replaced file at its old length (open)

**Showed.** A file of 1,000 lines was replaced by one of 3,000, and an RDD that had read it before counted 667. By reading, Hive's own formats are not checked either. A stream of CSV files did fail, as it should.

**Cause.** An RDD keeps its splits, and [the comparison with the listing](spark-cuts-a-replaced-file-at-its-old-length.md) is added only to SQL's scans.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/spark-rdd-cuts-a-replaced-file), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
