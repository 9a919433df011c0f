# The rest of a cache's block commits after a nested one is refused

**Showed.** If the refusal is caught, the outer block's earlier files are dropped and its later ones commit one by one. So it is in 0.6.0.

**Cause.** The refusal ends the outer transaction.

**Fix.** None has been tried. It could stay open, and refuse all, until its block ends.

**Tried and undone.** `2d0a52a1` left a block's transaction open at the refusal, and had one from `start_transaction` refuse changes until it was ended.
An independent test then showed that a helper's `finally: end_transaction()` committed the outer block's half, that an abort by the old handle left all writes refused, and that two nested blocks still lifted the refusal.

**Ended in 0.8.0.** [Caches now only read](../caches-only-read.md), and a wrapper's transaction is refused as it begins.

**Test.** `integrations/python/tests/test_wrappers.py`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
