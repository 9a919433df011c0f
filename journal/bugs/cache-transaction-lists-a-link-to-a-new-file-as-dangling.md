# A cache's transaction lists a link to its new file as dangling

**Showed.** `ls` and `du` gave the wrong type or size for a link to a file that the transaction makes.

**Cause.** The listing follows links only to stored files.

**Fix.** None has been tried.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of the last mends of 0.7.0.
