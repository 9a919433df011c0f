# An independent review of the Python fixes

**Reproductions.** All 13 exit 0.

**Existing tests.** The fixes changed none. This review only moved the class `StillThere` to `conftest.py`.

**Sound programs.** 24 ways of writing with pandas, pyarrow and zarr were run outside a transaction, within one, and within one that aborted. The scan
of the heap and the reading of the stack refused none. One escaped its transaction. Writing to `zip://a.csv::pactfs://...` fails, as it does on local
files. By reading, the wrappers around fsspec's compressors and `FSMap` leave other filesystems as they were.

**While nodes fail.** For 100 seconds four processes wrote and read zarr arrays, partitioned Parquet, IPC datasets and compressed CSV, with timeouts
under a second, while namenodes and datanodes were killed or paused 20 times. The 1,267 writes that returned were whole, and the 27 that raised left
nothing. No read was short. This ran after the fixes to fsspec below.

**Found and fixed.** [zarr's writes outlived an abort](../bugs/zarr-writes-outlive-abort.md). [Copies and moves replaced files
unasked](../bugs/fsspec-copies-replace-each-other.md). [A URL escaped on pyarrow's threads](../bugs/fsspec-url-escapes-on-pyarrows-threads.md). [`run`
committed without a lost file](../bugs/python-lost-file-hidden-from-run.md).

**Found and open.** [A URL on one's own thread](../bugs/fsspec-url-on-own-thread-escapes-transaction.md), and [a pyarrow writer that is left
open](../bugs/pyarrow-writer-open-at-commit.md). Each has a test that is expected to fail.

**Judged sound.** Outside a transaction, a file that is never closed is discarded with a warning. The guide has always said so, no call has reported
it saved, and publishing it could publish half a file.

**Not tried.** Any Python but 3.11, any fsspec but 2026.9, dask, xarray, zstd, lz4, and cuts in the network.
