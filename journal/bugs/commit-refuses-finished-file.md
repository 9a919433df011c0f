# A commit can refuse a finished file that was left open

**Showed.** The commit raised `Invalid` and changed nothing after a closed `CSVWriter`, and after `write_csv` of no rows and no header. So it did with the file in a NumPy
array, and with the file given to a constructor or a `functools.partial` that commits.

**Cause.** These looked like [a pyarrow writer that is open](pyarrow-writer-open-at-commit.md), or like [h5py's hold](commit-publishes-file-that-a-library-holds.md).

**Fix.** Parquet's `write_metadata_file` is now known to complete its file. Arrow's CSV writers hold nothing back and have no end to write, so a file that only they have taken is
never unfinished. The stack shows that it is their module which takes it.

**A hold by C remains open, and has no fix.** A writer in C may keep all its bytes, and make no call on the file, until it is closed. All that shows of it is one more in the file's count of
references, and that is all that shows of a harmless holder, or of an argument on the interpreter's stack. A count does not say whose it is. `test_a_commit_refuses_a_file_that_only_c_holds` demands a
refusal on just the evidence on which the test below demands a commit. Searching NumPy's arrays of objects was tried. It mended one in a list, but not one in a running function's variable, in another array or with records. Each
holder would need a search of its own, which would never end the bug, so it was not kept.
Without the check half a file would be published, which is worse. The same holds if the program wraps the file in a stream of Arrow's before it gives that to a `CSVWriter`.

**Test.** In `integrations/python/tests/test_lent_files.py`, `test_a_commit_closes_a_file_of_parquet_metadata`, `test_a_csv_writer_holds_nothing_back` and the two CSV cases of
`test_a_commit_closes_a_finished_file_whatever_holds_it` failed without their fixes. Its case with NumPy is expected to fail.

**Cost.** A commit now closes a file whose `CSVWriter` is still open, with all the rows that it was given, as it does a file that the program itself has left open.

**Attempt to break it.** An independent review only read the fix for `write_metadata_file`, and ran its test repeatedly.
Another read the fix for CSV, ran its tests under load, and committed a CSV dataset. It found nothing.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
