# A cache's transaction commits a write of an aborted `spec.transaction` within it (open)

**Showed.** A write through the cache in the inner block, which aborts, is committed by the outer. So it is in 0.6.0.

**Cause.** A file goes to the cache's transaction with no look for a newer one beneath.

**Fix.** None has been tried. Such a write could be refused.

**Test.** `test_a_caches_transaction_commits_nothing_of_an_aborted_one_within_it`, which is expected to fail.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
