# fsspec's caches lost writes, and kept aborted ones

**Showed.** Through `simplecache` or `filecache`, an append undid others' commits, half a file was uploaded after an exception, a read gave an aborted transaction's bytes, and `open_files` stored plain bytes as a compressed file.

**Cause.** A cache works on a local copy and uploads all of it, which looked like any other `put`.

**Fix.** The call stack tells a cache's calls from the program's. An append or a patch is refused as it opens, an unfinished copy is not uploaded, and a copy stays only if its upload has committed. A cache that does not check its files is not filled in a transaction.

**Cost.** Those refusals. The guards name functions of fsspec's, so a new release of it must be tested.

**Test.** `test_a_cache_neither_appends_nor_patches`, and those after it in `test_caches.py`.

**Found by.** An independent test of the clients.

**An independent test of the fix** found that it missed `open_files`, compressors, archives and a file that is never closed, and refused a write within an `except` block. All are now decided as the cache opens the file.

**A second independent test** found that a read during a write made the cache upload the old bytes, that an older exception raised again saved half a file, and that an append got through with `target_protocol`. Each upload is now refused.
