# A command exited 1 after its change, if it could not print

**Showed.** `snapshot create --json > /dev/full` made the snapshot and exited 1, which promises that nothing changed.

**Cause.** Failing to print the report was an error like any other.

**Fix.** Commands that have made their change note that failure on stderr, and exit 0.

**Test.** `a_change_that_cannot_be_reported_is_not_called_a_failure` fails with the fix taken out. There was no reproduction.

**Cost.** None.

**Attempt to break it.** An independent review read every command that reports. `user revoke`, `node revoke`, `node rekey` and `txn abort`
still exited 1 after their change, and now do not. `user revoke` was seen to, and has the test
`a_revocation_that_cannot_be_reported_is_not_called_a_failure`.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
