# A query saw half an append while its session inserted

**Showed.** A query with a slow subquery counted an append's rows in some partitions and not in others.

**Cause.** A session's queries share a table's index, which an insert lists again in place, after the query has confirmed it.

**Fix.** Each query scans a `FrozenIndex`, which is one confirmed listing.

**Cost.** A copy of the listing's map for each query.

**Test.** `test_an_insert_between_two_scans_of_a_query_shows_in_neither` and those after it, which came with the fix. Its script was run again for this record, and passes.

**Found by.** An independent test of Spark's connector.
