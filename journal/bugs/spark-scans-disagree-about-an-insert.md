# Two scans of one Spark query disagree about an insert

**Showed.** A query of a table's rows beside their count gave three rows and a count of 1. Beside an insert each second it was wrong in 3 of 114 runs, and in 1 of 58 if it was cached.

**Cause.** There were two. An insert refreshes the table's index of files in place, and each scan takes its files from that only when it starts. And each mention of a path, or of a table whose entry has just been
dropped from the session's cache, makes an index of its own. After a write Spark refreshes only the first of those in a cached query.

**Fix.** The mentions of one table or path in a statement share one index, and each query scans a frozen copy of that. A DataFrame keeps its own index, so that an older and a newer one can be compared.
A refusal of any query with two listings of one folder would have been shorter, but would refuse that comparison. Sources that are taken off `useV1SourceList` are left to Spark.

**Cost.** Each query works out its table's partitions from the files' paths again. It lists nothing more. With 2,000 partitions, a query of one took 68 to 111 ms of the driver's CPU, and 55 to 78 ms before, in ten runs each on a busy machine.

**Test.** `test_an_insert_between_two_scans_of_a_query_shows_in_neither` and the three after it, in `test_readers.py`.

**Found by** an independent test of a fix to Spark's cached queries.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The scans agreed there at first. In [a later run](../reviews/connectors-0.8.0.md) they did not.
