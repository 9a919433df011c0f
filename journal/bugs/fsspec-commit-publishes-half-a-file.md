# The end of `with spec.transaction` published files without their ends

**Showed.** Text and a compressor's last block were dropped, and a file that pyarrow had abandoned was published.

**Cause.** The commit closed only the layer beneath fsspec's wrappers, and took every open file for whole.

**Fix.** `spec.open` builds every layer itself, and the commit closes the outermost. It aborts if a file was abandoned, if pyarrow opened one and has
not closed it, or if somebody else's open writer lies on one. It also aborts if a `+` file was written into it and then discarded.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_a_commit_closes_every_layer_of_a_file` and the three `test_a_commit_refuses_…`. The tests
failed without the fix. The reproduction then exited 0.

**Cost.** A commit that finds binary files still open scans Python's heap for their holders, which took 10 ms with pandas and zarr loaded.

**Attempt to break it.** An independent review ran 24 sound ways of writing with pandas, pyarrow and zarr in a transaction, and none was refused. The
scan missed a writer that only C++ holds: see [pyarrow-writer-open-at-commit](pyarrow-writer-open-at-commit.md).

**Found by.** The independent reviews of `e9bd3a6`.
