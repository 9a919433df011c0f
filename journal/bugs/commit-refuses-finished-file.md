# A commit can refuse a finished file that was left open

**Showed.** The commit raised `Invalid` and changed nothing after a closed `CSVWriter`, and after `write_csv` of no rows and no header. So it did with the file in a NumPy
array, and with the file given to a constructor or a `functools.partial` that commits.

**Cause.** These look like [a pyarrow writer that is open](pyarrow-writer-open-at-commit.md), or like [h5py's hold](commit-publishes-file-that-a-library-holds.md).

**Fix.** **Open.** Parquet's `write_metadata_file` was refused too, and is now known to complete its file. The others make no last write to know them by, and a
count of references does not say who holds one. Without those checks half a file would be published, which is worse, so they stay.

**Test.** In `python/tests/test_lent_files.py`, `test_a_commit_closes_a_file_of_parquet_metadata` failed without that fix, and
`test_a_commit_closes_a_finished_file_whatever_holds_it` is expected to fail.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix for `write_metadata_file`, and ran its test repeatedly.
