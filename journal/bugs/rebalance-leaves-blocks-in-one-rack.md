# A rebalance left both copies of a block on one machine

**Showed.** A copy was moved to a second disk of its machine while the machine with the other copy restarted. The restarting one's
copy was given up, and not the one that had moved.

**Cause.** As in [rack-returns-and-its-copies-are-deleted](rack-returns-and-its-copies-are-deleted.md).

**Fix.** The same rule: no copy goes if that narrows the spread.

**Test.** `a_rebalance_gives_up_no_copy_of_a_rack_that_is_restarting`, in `crates/meta/block-manager/tests/scenarios/spread.rs`. It failed
without the fix. The reproduction then passed.

**Cost.** The moved block keeps one copy too many until the restart is over.

**Attempt to break it.** An independent review reran the reproduction, which passed. Beyond that it only read the code, and found
nothing.

**Found by.** The independent reviews of `e9bd3a6`.
