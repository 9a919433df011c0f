# fsspec's `checksum` is the same for other bytes, and dask takes a new table for the old one

**Showed.** A file was replaced, by `mv`, with another of the same size that the same commit had written. `spec.checksum` did not change, though fsspec guarantees the same bytes then. dask names `read_parquet` by it, so the new table less the persisted old one summed to 0, and not 18. It also stays the same when a transaction rewrites its own file.

**Cause.** `Backend` overrides `ukey`, but inherits `checksum`, which hashes the name, size, mode and time. All files of one commit have one time.

**Fix.** A file's checksum also covers the version that `ukey` gives. It costs one more request, or two in a transaction.

**Test.** `test_a_checksum_is_equal_only_for_equal_bytes`, in `test_caches.py`.

**Found by.** An independent test of the clients.
