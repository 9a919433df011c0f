# Spark cuts a replaced file at its old length

**Showed.** A job ran again with `replace = true`, so that its parts kept their names. A table over them had had 1,000 rows and now had 3,000. Spark counted 909.

**Cause.** Spark splits each file by the length in its listing, which a table or DataFrame keeps. Its own overwrites give new names, so that a stale reader fails.

**Tried and undone.** In `02f9158c` the driver compared every listed file's length and time with the present ones as each query was planned, and failed if they differed. That mended the case above.
But an independent test showed that Spark plans cached queries anew just after a write, so that an `INSERT` committed and then failed. A `touch` also ended a stream, and a file that had grown failed queries of other partitions.

**Left to try.** Listing again in place of failing. Either misses a file that is replaced after the planning, since a task opens it by its path alone. Each format's reader does get the listed length, but Spark matches formats by class, so wrapping one would cost Parquet's faster reader.

**Ended in 0.8.0.** [Each task compares](../spark-without-the-catalog.md) the files that it has read with their listing.

Sources that are taken off `useV1SourceList` were left out until 0.9.0. Their scan now gives a reader that compares too. [RDDs and Hive's own formats](spark-rdd-cuts-a-replaced-file.md) are still not checked.

**Test.** `test_a_query_fails_if_a_file_has_been_replaced_since_it_was_listed`, and `test_a_source_of_the_second_kind_fails_on_a_file_that_has_been_replaced`, which failed before.

**Found by.** An independent test of the clients and connectors.
