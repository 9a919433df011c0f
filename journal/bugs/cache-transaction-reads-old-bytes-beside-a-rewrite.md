# A cache's transaction read the stored bytes beside a rewrite

**Showed.** A thread read the stored file while another rewrote its draft. No release had this.

**Cause.** The overlay took the path out and put it back, to keep the order of closes, and readers take no lock.

**Fix.** The order is kept apart, so no path ever leaves.

**Test.** `test_no_moment_of_a_rewrite_in_a_caches_transaction_shows_the_stored_bytes`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
