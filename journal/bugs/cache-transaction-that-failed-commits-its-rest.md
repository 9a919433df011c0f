# The rest of a cache's block commits after a nested one is refused (open)

**Showed.** If the refusal is caught, the outer block's earlier files are dropped and its later ones commit one by one. So it is in 0.6.0.

**Cause.** The refusal ends the outer transaction.

**Fix.** None has been tried. It could stay open, and refuse all, until its block ends.

**Test.** `test_the_rest_of_a_caches_block_is_refused_after_a_nested_one`, which is expected to fail.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
