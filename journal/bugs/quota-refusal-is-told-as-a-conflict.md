# After a failover a quota's refusal was told as a conflict

**Showed.** The answer to a refused commit was lost, and the coordinator was killed. Its successor said `conflict`.

**Cause.** The table of transactions recorded that a commit was refused, but not why.

**Fix.** Since format 5 it also records whether a quota refused it. Any other lost refusal still says to run the work again. Calling a passing shortage `no_space` would have made a mount give up its writes.

**Cost.** Two more numbers in each row of 64 outcomes.

**Test.** `a_repeated_commit_that_a_quota_refused_is_not_called_a_conflict`.

**Found by.** [A review](../reviews/operations.md).
