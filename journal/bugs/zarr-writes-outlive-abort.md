# Part of a zarr array was committed after its transaction had aborted

**Showed.** After Ctrl-C within `with spec.transaction`, 337 of 600 chunks were in the filesystem.

**Cause.** zarr does not stop its other writes when one fails or the caller is interrupted. Once the block had ended they found no open transaction,
and each committed by itself.

**Fix.** Work that began in a transaction's context stays with that transaction if it aborts or fails to commit, and so raises.

**Test.** `test_work_that_outlives_a_failed_transaction_commits_nothing`, in `integrations/python/tests/test_threads.py`, failed without the fix. It stands in for
zarr with a copied context. With zarr itself, the interrupted run then left nothing.

**Cost.** An asyncio task that was started within a transaction that failed can use the filesystem again only in a transaction of its own.

**Attempt to break it.** An independent review interrupted zarr itself at three moments in a write of 3,000 chunks. Nothing was left 2 s later, and
zarr could then write outside a transaction.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
