# An atomic script packed its output empty

**Showed.** An atomic script printed its results, and then sorted and compressed its log. It was `COMPLETED`, and the results were nowhere.

**Cause.** After a conflict with its own log, the next run held its output back until it had committed. So it read an empty file.

**Fix.** That run writes its logs within its transaction. The mount keeps a local copy, which is stored if the transaction does not commit. [The decision](../completed-needs-proof.md) has the options.

**Cost.** Such a run keeps its logs on its worker's disk too, up to half of `--task-scratch` for each.

**Test.** `an_atomic_script_reads_what_it_has_printed`, `an_atomic_script_that_fails_after_looking_at_its_log_keeps_only_that`.

**Found by.** An independent test of batch scripts.
