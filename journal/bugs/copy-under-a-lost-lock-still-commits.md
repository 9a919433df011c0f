# `cat` and `cp` still commit for a program that has lost its lock

**Showed.** `flock lock sh -c '{ prepare; cat new; } > result'` lost its lock while its mount was paused. The next holder took the lock, moved `result` to an archive and read it. When the mount woke, `cat` wrote into the archived file, and exited 0. With `dd` in its place the write fails with `EIO`.

**Cause.** `copy_file_range`, which `cat` and `cp` of coreutils 9 use, goes through `Tree::share`. That commits a new layer with no fence, and the request's thread is not even passed to it. It also skips `check_may_write` and `check_undoes_nothing`. The target must be open only for writing, and have no uncommitted edit.

**Fix.** A copy now passes the checks of a write, in `check_may_edit`, and commits in the session of its thread's lock. If either refuses, the mount declines, and the kernel's writes report why.

**Cost.** None is known. A copy under a lock still shares its blocks.

**Test.** `a_copy_shares_blocks_under_a_lock_and_is_refused_once_that_is_lost`.

**Found by.** An independent test of the clients.
