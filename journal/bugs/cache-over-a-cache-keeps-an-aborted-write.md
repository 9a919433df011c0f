# A cache above a cache kept an aborted write

**Showed.** A `filecache` over a `simplecache` that was in its transaction fetched a draft, and gave it after the abort. No release had this.

**Cause.** Reads of drafts skipped the check that other reads in a transaction have.

**Fix.** They have it too, so an unchecked cache above is refused that file until the transaction ends. A checked one gets a key that is made from the draft. That used to be random, on which fsspec 2024.12 recursed for ever.

**Test.** `test_a_cache_above_keeps_nothing_of_an_aborted_transaction`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
