# A mount did not wait for room when its removal or truncation was held back

**Showed.** In a [fault run](../runs/promise-checks.md) with full disks, a mount's `truncate` failed with `ENOSPC` after 17 ms, where a mount should
wait for its timeout. It came with the fix for [removals-fill-namenodes-for-good](removals-fill-namenodes-for-good.md).

**Cause.** That fix has a refusal of its own, which `Error::is_namenodes_full` did not know. Mounts, workers and schedulers wait only for what it
knows.

**Fix.** It knows both.

**Test.** `a_removal_that_is_held_back_is_a_shortage_that_mounts_and_jobs_wait_out` in `cli/tests/program/namenode_room.rs`, which failed without the
fix. It checks the refusal, and uses no mount. The fault run has not been repeated.

**Cost.** Such a removal on a mount now fails only after the mount's timeout.

**Attempt to break it.** An independent review only read it, with every caller of `is_namenodes_full`, and found no fault. They all now treat this
refusal as a shortage, so a job whose publication is held back waits until there is room or it is cancelled.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
