# A cache's transaction listed a link's old size

**Showed.** `ls` and `du` gave the stored size for a symbolic link to a waiting file. 0.6.0 raised.

**Cause.** The listing looked for drafts behind hard links only.

**Fix.** It looks behind symbolic links too.

**Test.** `test_a_caches_transaction_lists_the_new_size_for_a_link`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
