# `simplecache`'s transaction replaced a file in mode `create`

**Showed.** `pipe_file(path, data, mode="create")` replaced what another client had created meanwhile, and both succeeded.

**Cause.** fsspec at most asks whether the file exists, and then opens it with `wb`.

**Fix.** It is opened with `xb`. See [the design, and its cost](../python-caches.md).

**Test.** `test_nor_does_mode_create`.

**Found by.** An independent test of the clients.
