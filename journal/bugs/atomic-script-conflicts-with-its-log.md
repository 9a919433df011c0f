# An atomic script that ran `ls -l` could never commit

**Showed.** It read the size of its own log, which is written outside its transaction. So every run lost a conflict, and it would have failed after 100 of them.

**Fix.** After a conflict on its log, the next run keeps its logs on the worker's disk until its transaction has ended. That costs a second run, whose log cannot be followed.
Leaving the log out of the transaction's reads would cost neither, but needs a new rule in the coordinator.

**Test.** `an_atomic_script_conflicts_with_its_own_log_only_once`.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
