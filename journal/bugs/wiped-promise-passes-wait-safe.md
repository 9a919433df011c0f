# `wait-safe` passed though a running namenode's promise had been wiped

**Showed.** With `log/promise` cut to nothing under a running namenode, `wait-safe` and `fsck` passed. The next start would have taken it for an older disk.

**Cause.** Only the file's identity was checked.

**Fix.** Each look at the files, which both commands ask for, reads it, and requires its whole size and the last promise that was written. A scrub first drops it from the cache.
Otherwise the namenode leaves the view and stops, as when any of its files is cut short.

**Test.** `wait_safe_waits_for_a_namenode_whose_promise_was_wiped_while_it_ran` in `cli/tests/program/namenode_history.rs` empties one and zeroes another. It failed without the fix.

**Cost.** A read of 8 KiB each second.

**Attempt to break it.** An independent review only read the change and ran its test. In its fault runs no namenode stopped without cause.

**Found by.** An independent attempt to break [an earlier fix](swapped-namenode-files-pass-wait-safe.md).
