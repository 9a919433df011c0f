# Ending a refused nested transaction commits the outer one

**Showed.** Within `with spec.transaction`, a helper calls `start_transaction` in a `try` and `end_transaction` in its `finally`. The start is refused, the end commits the half that the block has written, and the block then raises. If the helper aborts instead, the rest of the block commits file by file.

**Cause.** The refusal leaves the outer transaction open, and `complete` lets anybody end one that a `with` owns.

**Fix.** Within a `with` block, each refused `start_transaction` makes one `complete` raise and end nothing. The block's own end always works.
Refusing every `complete` in a block would stop a program from aborting early, or from cleaning up after Ctrl-C has skipped an `ExitStack`'s end.
If the outer one came from `start_transaction` too, the first `end_transaction` commits it: nothing says whose it is, and a program that catches the refusal and goes on needs that.

**Test.** `test_a_block_commits_all_or_nothing`, in `test_nesting.py`.

**Found by.** An independent test of the Python package's fixes.
