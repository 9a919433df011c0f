# A Spark reader counted half an append

**Showed.** A reader that listed a table during a commit had that commit's files in some partitions only. Spark's cache of each partition's files did the same with no race.

**Cause.** Each folder is listed at a moment of its own.

**Fix.** `Listings` has Spark list again until two listings agree. It does so as a DataFrame is made, and for a catalog's table as a query is planned. The filesystem alone cannot do this: it is asked for one folder at a time, often on several executors.

**Cost.** A table is listed at least twice, and a catalog's partitions at each query. That was not timed. A reader fails if its table changes during each of ten listings. [One case is left](spark-reader-misses-new-partitions.md).

**Test.** `test_a_reader_beside_appends_gets_whole_ones` and `test_a_catalogs_partitions_are_not_listed_at_different_times`.

**Found by.** An independent test of the clients.
