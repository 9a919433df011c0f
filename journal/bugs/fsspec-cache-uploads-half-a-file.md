# fsspec's caches uploaded half a file after a failure

**Showed.** An exception left `with fsspec.open("simplecache::pactfs://...", "wb")`, and what had been written replaced the old file. So it did with `filecache`, and with `open_files`.

**Cause.** They write a local file, and upload it as it closes, for whatever reason. Our file was thus opened after the failure, as one for a report would be.

**Fix.** An upload by those caches raises `Invalid` while an exception is being handled.

**Test.** `test_a_cache_of_fsspecs_uploads_nothing_after_a_failure`, in `integrations/python/tests/test_quiet_failures.py`, failed without the fix in all four cases.

**Cost.** A whole file that is written through a cache inside an `except` block is refused too, since nothing shows when it was opened. The cache's own local copy is still the half.

**Attempt to break it.** An independent review found that [a dropped text file was still uploaded](fsspec-cache-uploads-dropped-file.md), which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
