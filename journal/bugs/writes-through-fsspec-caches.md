# fsspec's caches lost writes, and kept aborted ones

**Showed.** Through `simplecache` or `filecache`, an append undid others' commits, half a file was uploaded after an exception, a read gave an aborted transaction's bytes, and `open_files` stored plain bytes as a compressed file.

**Cause.** A cache works on a local copy and uploads all of it, which looked like any other `put`.

**Fix.** The call stack tells a cache's calls from the program's. An append or a patch is refused as it opens, an unfinished copy is not uploaded, and a copy stays only if its upload has committed. A cache that does not check its files is not filled in a transaction.

**Cost.** Those refusals. The guards name functions of fsspec's, so a new release of it must be tested.

**Test.** The last six tests of `test_caches.py`.

**Found by.** An independent test of the clients.
