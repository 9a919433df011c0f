# Two scans of one Spark query disagree about an insert (open)

**Showed.** A query of a table's rows beside their count gave three rows and a count of 1. Beside an insert each second it was wrong in 3 of 114 runs, and in 1 of 58 if it was cached.

**Cause.** Each scan lists the table for itself, so a commit can come between two.

**Fix.** None has been tried. A query's scans would have to share one snapshot.

**Test.** `test_all_scans_of_a_query_see_the_same_inserts`, in `test_readers.py`, is expected to fail. Timing decides whether it does.

**Found by** an independent test of a fix to Spark's cached queries.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The scans agreed there.
