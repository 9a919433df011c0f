# In a transaction, a Python file goes on in what `put` has written over it

**Showed.** A file of 40 MiB was being read when its transaction `put` another over it. The reader got 1 MiB of the old bytes and 39 of the new, and no error. A rename is refused.

**Cause.** `put` keeps the inode. [`cat` also checks where its first byte lies](cat-in-run-splices-put.md), but a Python file reads "as the transaction sees it", as one on a local disk would.

**Fix.** None has been tried.

**Test.** `test_a_file_in_a_transaction_does_not_go_on_in_what_put_has_written`, in `integrations/python/tests/test_right_files.py`, is expected to fail. We could not make `cat` splice by a hole at the first byte: `put` stored a sparse file's zeros, and left no hole.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** A reading of what earlier fixes had left.

It has since been mended by [Python's redesign](../python-without-guesses.md), which names its test.
