# Ending a refused nested transaction commits the outer one (open)

**Showed.** Within `with spec.transaction`, a helper calls `start_transaction` in a `try` and `end_transaction` in its `finally`. The start is refused, the end commits the half that the block has written, and the block then raises. If the helper aborts instead, the rest of the block commits file by file.

**Cause.** The refusal leaves the outer transaction open, and `complete` lets anybody end one that a `with` owns.

**Fix.** None has been tried. After a refused start, any `complete` but the block's own could raise and end nothing.

**Test.** `test_the_end_of_a_refused_nested_transaction_commits_nothing_of_the_block` is expected to fail.

**Found by.** An independent test of the Python package's fixes.
