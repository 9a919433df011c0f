# `RWF_APPEND` overwrote another client's append

**Gone** with [the new mount](../versioned-mount.md), by its rule 2. The test is `mount::durability::a_write_with_flags_of_its_own_goes_where_they_say_or_is_refused`. What follows is about the old mount.

**Showed.** A file was open on a mount, and another client appended to it. Two seconds later `pwritev2` with `RWF_APPEND` wrote over those bytes. `RWF_NOAPPEND` was ignored too.

**Cause.** FUSE does not pass on a call's own flags. The request is that of a `pwrite` at the end that the kernel last knew.

**Fix.** In part. An everyday mount reads the flags from `/proc`. That takes longer than a small write, so it does not look for 20 ms after it has found another call on that descriptor.

**The rest is open**: those 20 ms, AIO and io_uring, a mount that may not trace the writer, and `RWF_NOAPPEND` under `run --mount`. Without `/proc` nothing tells the request from a `pwrite`, which must not be moved.

**Test.** `mount::durability::a_write_with_flags_of_its_own_goes_where_they_say`. `bugs/open/rwf-append-overwrites-anothers-append` takes the right to trace from its mount.

**Cost.** A look in `/proc` for each descriptor that is being written, every 20 ms, and for each `pwritev2`.

**Attempt to break it.** An independent tester had four processes on two mounts make 1,600 appends with `RWF_APPEND`, and each landed once. It did not try the cases that are listed as open, or `RWF_NOAPPEND`.

**Found by.** An independent tester of the clients.
