# Writers through a cache of fsspec's shared one local file

**Showed.** Through `filecache` or `simplecache`, two writers of one path stored a mix of their bytes. A program that read a file while it rewrote it stored an empty one. A read during a write could fetch the old bytes over it, and another process could read its half. Nothing raised.

**Cause.** A cache opens its one copy of the path with `wb`, beneath its readers and its other writers.

**Fix.** A cache over pactfs gets a `cache_mapper` that names a new draft for each writer. An upload of anything but a draft is refused. Two other ways were weighed. Unlinking the copy at each open leaves a race before fsspec's own `open`. Writing past the cache would break programs that give the local name to a C library.

**Cost.** A file that was written through a cache is downloaded at its next read. A cache that reaches pactfs only through another wrapper is met late, so its first write may be refused.

**Test.** `test_two_writers_of_one_path_each_store_their_own_bytes` and `test_a_file_can_be_read_while_it_is_rewritten`.

**Found by.** An independent test of the clients, as a lead.
