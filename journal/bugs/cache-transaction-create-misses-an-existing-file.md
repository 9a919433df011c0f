# In a cache's transaction, `create` missed a stored file

**Showed.** `pipe_file(mode="create")` did not raise, reads gave bytes that could never be stored, and the whole commit failed. No release had this.

**Cause.** Only the waiting files were looked at.

**Fix.** The close asks the overlay, which shows both. The commit still checks again.

**Test.** `test_mode_create_in_a_caches_transaction_raises_at_once_for_a_stored_file`.

**Found by.** An independent test of [the caches' new writers](../python-caches.md).
