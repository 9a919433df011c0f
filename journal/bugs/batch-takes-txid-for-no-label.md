# A `batch` request that had `txid` in place of `txn` committed by itself

**Showed.** `begin` answers with a `txid`. A `remove` that gave that back, and had no `txn`, was answered `ok` as a transaction of its own.

**Cause.** `txid` is a field of `outcome`, so it was [not unknown](batch-ignores-misspelt-field.md), and other ops passed over it.

**Fix.** With no `txn`, only `outcome` takes it.

**Test.** `a_request_that_has_a_txid_for_its_label_does_not_commit_by_itself` was seen to fail without the fix.

**Cost.** None. An op still passes over the other fields of other ops.

**Attempt to break it.** An independent review tried it with a `txn` of null, which was refused too.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
