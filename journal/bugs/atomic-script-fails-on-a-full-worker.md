# An atomic script was `FAILED` when its worker's disk was full

**Showed.** An atomic script ended as `FAILED`, with "could not write to" its log, a second after its worker's disk had been filled. It should have been requeued, by R6. Nothing of it had committed.

**Cause.** A helper copies an atomic script's log, under a supervisor that watches the same disk. That killed the helper, whose every end but exit 0 counted as the script's failure.
The older test filled only a separate `TMPDIR`, which the helper does not use.

**Fix.** A helper that is killed for a full disk counts as trouble on the worker, as the script itself does.

**Test.** `an_atomic_script_is_lost_and_has_not_failed_if_its_workers_own_disk_is_full`, which failed before.

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18202.
