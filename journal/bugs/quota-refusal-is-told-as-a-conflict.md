# After a failover a quota's refusal is told as a conflict (open)

**Showed.** The answer to a refused commit was lost, and the coordinator was killed. Its successor said `conflict`. Nothing was changed, and a retry gets `no_space`.

**Cause.** The table of transactions records that a commit was refused, but not why.

**Fix.** None has been tried. It takes a new field in that table.

**Test.** [A script](../../bugs/open/quota-refusal-is-told-as-a-conflict).

**Found by.** [A review](../reviews/operations.md).
