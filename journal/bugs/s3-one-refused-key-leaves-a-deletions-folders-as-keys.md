# One refused key of a deletion left the others' folders as keys

**Showed.** Their emptied folders stayed in the listing.

**Cause.** All were pruned in one step.

**Fix.** Each is a step.

**Test.** `test_a_call_changes_its_own_key_and_no_other` in `verify/gateway`, which failed before.

**Found by.** [An independent test of the gateway's fixes](../gateway-rules.md#what-an-independent-test-then-found).
