# The rest of a cache's block committed after a nested one was refused

**Showed.** If the refusal was caught, the outer block's earlier files were dropped and its later ones committed one by one. So it is in 0.6.0.

**Cause.** The refusal ended the outer transaction.

**Fix.** It now leaves a `with` block's transaction as it is, as `spec.transaction` does. One from `start_transaction` may have been abandoned, and to keep it would fail every retry.
So that is still aborted, but the cache then refuses changes until `end_transaction`, which raises, or the next start.

**Test.** `test_a_caches_block_stays_whole_if_the_refusal_of_a_nested_one_is_caught`, and the next.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
