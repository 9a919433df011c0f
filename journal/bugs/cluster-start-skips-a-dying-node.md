# `cluster start` straight after `kill -9` started nothing

**Showed.** The command exited 0 and left no scheduler, in 13 of 40 tries.

**Cause.** A killed process takes a moment to end, and counted as running until then.

**Fix.** `cluster start` and `cluster up` first wait for any node that has `SIGKILL` pending. One that is ending for another reason still counts as running.

**Test.** `a_node_that_has_just_been_killed_by_hand_is_started_again`. It was not run without the fix, but has the steps of the tries that failed.

**Found by.** [A trial of the unexplained failures](../reviews/strict-checks.md).
