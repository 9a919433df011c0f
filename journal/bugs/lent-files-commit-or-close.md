# In the Rust library, a handle that was lent out could commit or end a transaction

**Showed.** By reading: `txn.files().change()` could commit, though `files` says that it cannot. `txn.at(..).close()` ended the session, and
all its transactions.

**Cause.** A handle did not know where it had come from.

**Fix.** One from `Transaction::files` carries no power to commit, and closing a snapshot's handle does nothing. The simulator commits
through the transaction's own handle.

**Test.** `what_is_lent_from_a_transaction_can_neither_commit_nor_end_it` fails with the fix taken out. There was no reproduction.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix. A clone of the `Files` that a `Transaction` dereferences to can still
commit, which the simulator uses.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
