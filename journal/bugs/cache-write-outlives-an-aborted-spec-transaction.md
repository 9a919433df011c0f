# A cache's transaction commits a write of an aborted `spec.transaction` within it

**Showed.** A write through the cache in the inner block, which aborts, is committed by the outer. So it is in 0.6.0.

**Cause.** A file goes to the cache's transaction with no look for a newer one beneath.

**Fix.** None has been tried. Such a write could be refused.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
