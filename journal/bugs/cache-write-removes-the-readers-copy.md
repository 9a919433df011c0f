# A write through a cache removed its readers' copy

**Showed.** The path from `open_local` vanished, and a `commit` after `close` raised `FileNotFoundError`.

**Cause.** An upload removed both the draft and the shared copy.

**Fix.** A committed draft is renamed onto the shared copy. A checked cache keeps its old copy until the next read. A draft is uploaded once.

**Test.** `test_a_write_leaves_readers_a_local_copy` and the next.

**Found by.** An independent test of [the fix that caused it](cache-writers-share-one-local-file.md). No release had it.
