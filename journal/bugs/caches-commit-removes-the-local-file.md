# A cached file's local name was gone after its upload

**Showed.** `open(file.name)` raised after a write, and so did the path that `open_local` had given within a transaction. Both had worked in 0.5.0.

**Cause.** The upload renamed or removed the draft.

**Fix.** A draft that moves leaves a link. See [the design, and its cost](../python-caches.md).

**Test.** `test_a_local_file_outlasts_a_caches_commit` and `test_a_files_local_name_serves_before_its_close_and_after`.

**Found by.** An independent test of the clients.
