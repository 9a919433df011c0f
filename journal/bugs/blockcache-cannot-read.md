# `blockcache` could not read

**Showed.** Every read through it raised `AttributeError`.

**Cause.** It needs files of fsspec's own class, and ours are Python's.

**Fix.** It reads from pactfs each time. Its sparse copy could have mixed the blocks of two versions.

**Cost.** It caches nothing.

**Test.** `test_a_cache_of_blocks_reads_what_is_there`, which failed before.

**Found by.** An independent review of 0.8.0.
