# A checked cache gave the bytes of a failed run

**Showed.** Two programs shared the folder of a `filecache` with `check_files=True`. One read its own write in a run that failed, or read at a snapshot. The other then got those bytes for the present ones.

**Cause.** fsspec names a copy by its path alone, and each instance remembers the version apart from the copy.

**Fix.** Each copy of a checked cache lies in a folder that is named by its file's version, and is fetched at one snapshot. So a name only ever has one version's bytes. Fetching a version removes the others, and a reader whose copy has just gone fetches it again.

**Cost.** Three more requests for each download. Copies are no longer directly in `cache_storage`.

**Test.** `test_what_a_failed_transaction_fetched_reaches_no_other_cache` and the test after it, which failed before.

**Found by.** An independent test of the Python package.
