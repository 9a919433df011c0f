# A namenode aborts when its disk fails a read (open)

**Showed.** With errors on every namenode's disk, all three died of `SIGABRT` with a backtrace, where other disk errors end in a message and exit code 1. They started again, and nothing was lost.

**Cause.** The store's reads cannot return an error, so `stop` panics. The judge used to excuse any exit while a disk was damaged, and [now allows only code 1](../reviews/strict-checks.md).

**Fix.** None has been tried. The panic could carry a type that the program's hook turns into that message and code.

**Test.** [A script](../../bugs/open/namenode-aborts-on-a-read-error).

**Found by.** The fault check, on seed 18201.
