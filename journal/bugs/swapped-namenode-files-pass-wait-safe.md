# A namenode whose files were swapped for copies, or cut short, while it ran passed `wait-safe`

**Showed.** In an independent review `log` or `store/rows` was moved away and a copy put in its place. `wait-safe` and `fsck` passed, while every
later vote went to files that no restart would find. With a store or segment truncated to nothing, `wait-safe` passed too.

**Cause.** The check asked whether the name existed and whether the open file had some name, but not whether they were the same file, nor how long it
was.

**Fix.** It compares inodes, and holds each file's size against what was written. The namenode then acts as for files that were removed.

**Test.** `wait_safe_waits_for_a_namenode_whose_files_were_swapped_or_cut_short_while_it_ran` in `cli/tests/program/last_copy.rs`, which failed
without the fix.

**Cost.** A few more calls of `fstat` each second, and for each flush. Bytes that are overwritten in place are still found only by a scrub or `fsck`.

**Attempt to break it.** On real clusters an independent review swapped a running follower's whole folder, and then only `log/promise`, for a copy. It
also cut a segment to 100 bytes, and one page from the store. Each time the namenode stopped, and `wait-safe` passed only after it had been started
again. But the size of `log/promise` is not checked: with that file cut to nothing, `wait-safe` and `fsck` passed. The next start takes it for an
older disk's promise, and the namenode rejoined. That is [fixed](wiped-promise-passes-wait-safe.md).

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
