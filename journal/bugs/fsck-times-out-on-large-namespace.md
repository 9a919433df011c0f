# `fsck` timed out on a sound cluster with many files

**Showed.** With a million files and `--timeout 1s` it exited 1, and read no block. At that rate the usual 30 s would fail from about 13 million.

**Cause.** The name-replicas are compared within one request, which had only the timeout.

**Fix.** That request gets 100 µs more for each file and block, about forty times what it took.

**Test.** `comparing_many_rows_may_take_longer_than_the_timeout`, in `crates/access/client/tests/scripted/retrying.rs`, failed without the extra time. The reproduction then exited 0.

**Cost.** If the namenodes fail during the comparison, `fsck` waits that much longer before it gives up.

**Attempt to break it.** An independent tester found that `fsck --timeout 1s` passes with a million files, also while those are being removed under a snapshot. With a million folders it still timed out (fsck-times-out-on-many-folders).

**Found by.** An independent tester of the operator's tools.
