# Under `run`, `cat` went on in what `put` had written over its file

**Showed.** As [with a rename](cat-in-run-splices-two-files.md): the copy had 6 MiB of the old bytes and 34 of the new, and all exited 0.

**Cause.** Only the inode was checked, and `put` keeps that.

**Fix.** The reader also checks where its first byte lies, which `put` changes. Appends and writes elsewhere still show, as on a local disk, and so does a `put` that leaves a hole there as it found one.
A Python file [shows a `put` too](python-file-splices-put.md), since it reads the file "as the transaction sees it".

**Test.** `test_cat_under_run_does_not_go_on_in_what_put_has_written`, in `integrations/python/tests/test_right_files.py`, failed without the fix. The reproduction then exited 0.

**Cost.** One more operation in a request that was made anyway. A `write` to that first byte fails the reader too.

**Attempt to break it.** An independent tester ran 11 cases of `cat` under `run`. Each `put`, and a rewrite through the mount, failed the reader; appends, `chmod`, `cp` and `ln` did not. Nothing was found.

**Found by.** An independent tester of recent fixes.
