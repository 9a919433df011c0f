# A commit published a file whose pyarrow writer was never closed

**Showed.** `pyarrow.ipc.new_file(spec.open(path, "wb"), schema)`, left open at the end of `with spec.transaction`, gave a file with no footer. So did
one that had been dropped, as at the end of a function given to `transact`. pyarrow's compressed and buffered streams lost what they held.

**Cause.** Only C++ holds the file, or nothing does any more, so the scan for open writers found none, and the commit closed it as it does any file.

**Fix.** Arrow's C++ asks whether a file is closed as it takes it, and the machine's stack shows who asks. From then on the file counts as unfinished,
unless Arrow's latest write came straight from a function that completes a file, or was the end mark of an IPC file or stream. A commit refuses to
close an unfinished file. So `write_csv(table, spec.open(path, "wb"))` and its like still work in a transaction. If a later pyarrow renames one of those
functions, the commit refuses.

**Test.** `integrations/python/tests/test_lent_files.py`. Sixteen of its cases failed without the fix, the one that had been expected to fail among them. Others check
seven sound ways of writing.

**Cost.** In a transaction, each write by Arrow reads the stack. That needs glibc's `backtrace`.

**Attempt to break it.** An independent review left files open after pandas' and pyarrow's writers, on Python 3.10 to 3.13. It found
[three needless refusals](commit-refuses-finished-file.md), which are fixed where Arrow alone holds the file. While nodes failed, every IPC file was whole or absent.
With pyarrow 21, which names the function that ends an IPC file, a later review saw `test_a_commit_closes_a_file_that_pyarrow_has_completed` fail. That name is now known, and it passes.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
