# A file was published without the end that its Parquet, ORC or compressing writer still owed

**Showed.** `writer = ParquetWriter(file, schema)` was never closed inside `with open(...) as file`, and a file with no footer was saved. So it was with `ORCWriter`, `gzip`, `bz2`, `lzma` and `zipfile`.

**Cause.** Only a commit looked for open writers. The program's own `close` was trusted, but for [IPC files](ipc-file-published-without-footer.md).

**Fix.** These writers surely have an end to write, so `close` raises `Invalid`. Arrow's are known by the function that makes the first write, until one that completes a file has run.
Python's are looked for among the file's holders. [Writers in general](pyarrow-publishes-half-a-file.md) cannot be judged.

**Test.** `test_a_parquet_or_orc_file_with_no_footer_…` and `test_a_file_beneath_an_open_compressor_…`, in `integrations/python/tests/test_lent_files.py`, failed without the fix in all 18 cases.
140 sound ways of writing compressed files with pandas and fsspec were saved.

**Cost.** Closing a binary file from `open` that is empty, or begins as one of those four formats does, scans the heap: 11 ms with pandas loaded. `put` and `pipe` do not.

**Attempt to break it.** An independent review wrote in 33 sound ways, with `tarfile`, NumPy, joblib, pandas, h5py and encrypted Parquet among them, and ended each file
in four ways. [A layer beneath Arrow's writers](footer-through-a-layer-is-missed.md) caused a false refusal, which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
