# A `batch` request with a misspelt `txn` committed by itself

**Showed.** `{"op": "remove", "tx": "a", "path": "/f"}` was answered `ok`, and the file stayed removed after `a` was aborted. A `read` with
`"at": "monday"` was answered from the present.

**Cause.** Fields that no request has were passed over.

**Fix.** They are refused as `invalid`, as they are in a job's spec.

**Test.** `a_request_with_a_misspelt_label_does_not_commit_by_itself` was seen to fail on the program from before.

**Cost.** A caller can no longer add fields of its own to a request. `id` may be any JSON value.

**Attempt to break it.** An independent review found no field in the recorders, the reproductions or the documents that is now refused. But
[a refused `abort` left its work to be committed](refused-abort-leaves-work-to-commit.md), and [`txid` in place of
`txn`](batch-takes-txid-for-no-label.md) still committed by itself. Both are fixed.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
