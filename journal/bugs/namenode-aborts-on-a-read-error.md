# A namenode aborted when its disk failed a read

**Showed.** With errors on every namenode's disk, all three died of `SIGABRT` with a backtrace, where other disk errors end in a message and exit code 1. They started again, and nothing was lost.

**Cause.** The store's reads cannot return an error, so `stop` panicked. The judge used to excuse any exit while a disk was damaged, and [now allows only code 1](../reviews/strict-checks.md).
A failed sync of the store, and a rotten page, ended in the same way. So did any node's halt if its log could not be written, since `eprintln!` then panics.

**Fix.** The store panics with a `DiskFailure`, which the program's hook turns into the usual message and code before anything unwinds. Neither that nor a halt minds whether its message can be written.

**Test.** `a_namenode_whose_store_fails_a_read_or_a_sync_says_so_and_exits_1`.

**Found by.** The fault check, on seed 18201.
