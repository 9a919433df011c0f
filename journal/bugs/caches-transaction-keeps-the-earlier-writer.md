# In `simplecache`'s transaction the writer that closed last could lose

**Showed.** Of two writers of a path, the one that was opened last won. Mode `x` could replace the transaction's own file.

**Cause.** Drafts were taken in the order of their opening.

**Fix.** A draft joins the transaction as it closes. See [the design, and its cost](../python-caches.md).

**Test.** `test_in_a_caches_transaction_the_last_close_wins_and_mode_x_replaces_nothing`.

**Found by.** An independent test of the clients.
