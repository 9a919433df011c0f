# A patch through a cache can undo a write of its own transaction

**Showed.** Within one transaction, a write that came during the `close` of a cached file in mode `r+`, after its check, was gone, and neither raised an error.

**Cause.** A patch through a cache replaces the whole file. Its [check and its upload](cache-shared-by-processes-loses-appends.md) are in one transaction, which keeps out every other, but not other parts of the same.

**Fix.** Still open. That fix orders those who share a cache's folder, and sends an append as an append. Uploading only the bytes that differ would close the rest, at a write for each run of them; it has not been tried.

**Test.** `test_a_patch_through_a_cache_undoes_no_write_of_its_own_transaction`, in `integrations/python/tests/test_layers.py`, is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** Reading that fix.

It has since been settled by [Python's redesign](../python-without-guesses.md), which names its test.
