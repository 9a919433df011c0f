# A Spark reader can miss the partitions that a commit added (open)

**Showed.** An append adds files to old partitions and makes a new one. Until the catalog has the new one, a query sees only the rest of the append. A pattern that matches folders has the same gap between its expansion and their listing.

**Cause.** The list of folders comes from outside the transaction.

**Fix.** None. Reading every folder on the disk would bring back partitions that were dropped from the catalog on purpose, and pactfs holds the same in both cases.

**Test.** `test_a_query_has_the_partitions_that_a_commit_has_just_added`, which is expected to fail.

**Found by.** Reading, while [the listing](spark-reader-counts-half-an-append.md) was mended.
