# An aborted commit kept mounts from writing a file

**Showed.** A commit to two files waited for a lease on one, and timed out. No mount could then write the other in place, for as long as the first was locked.

**Cause.** The wait ended only if the coordinator was deposed, and its claim was on both files.

**Fix.** [The rule](../waits.md): every wait for another client ends with its transaction. A live commit had the same fault, if the lock's holder needed the second file before it could let go. After 3 s it now keeps its place only at the file that it waits for, and it waits twice as long the next time.

**Cost.** A commit to several files that others keep writing under long locks may need more rounds.

**Test.** `a_commit_that_is_aborted_as_it_waits_for_a_lease_gives_up_its_claims`, `so_does_one_whose_client_has_died` and `a_commit_that_waits_long_for_one_lease_lets_its_holder_have_another` in the simulator. Each failed before.

**Found by.** An independent test of the core.
