# Work whose `abort` was refused was committed with the label's next transaction

**Showed.** `{"op": "abort", "txn": "a", "why": "x"}` was answered `invalid`, and left the transaction open. A caller that sent its next
`begin`, writes and `commit` under that label without waiting committed what it had given up.

**Cause.** A line that could not be read never reached its transaction. Once [unknown fields were refused](batch-ignores-misspelt-field.md),
that included lines which had worked before.

**Fix.** A `commit` or `abort` that is refused aborts the transaction and frees the label.

**Test.** `a_commit_or_abort_that_is_refused_still_ends_its_transaction` was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** An independent review tried an `abort` with a doubled field, with a trailing comma, with no label and with an unknown one. Nothing that had been
given up was committed.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
