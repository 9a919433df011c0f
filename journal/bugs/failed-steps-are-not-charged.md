# A short request could hold one of the coordinator's shared threads for seconds

**Showed.** By reading. A step that fails after an edit replays all the transaction's earlier edits of that file, and a look into a folder
passes every name that the transaction has removed there. One request could do either over a hundred times.

**Cause.** Neither counted against the budget after which a request moves to a thread of its own.

**Fix.** Both count.

**Test.** `a_step_pays_for_going_through_its_transactions_earlier_changes` was seen to fail without the fix. The delay itself was not
measured.

**Cost.** One more walk over the transaction's own rows for each page of a listing.

**Attempt to break it.** An independent review removed 20,000 names in one transaction on a real cluster, listed their folder 200 times, and
committed. All of it passed, in about the time that `e9bd3a6` takes. The charge for replays was only read, and others' delay was not
measured.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
