# `cp` over a log stopped its reader

**Showed.** After `cp header log`, a reader on the same mount kept the old bytes for good.

**Cause.** A copy that shares blocks did not tell the readers' node. A repair for that case came first, and is now deleted.

**Fix.** Readers and appenders share [one node for a mount](../one-node-for-a-mount.md) until another client changes the file.

**Cost.** A mount that reads a log takes its lease to append to it.

**Test.** `mount::followers::so_it_does_a_copy_that_shares_blocks`, which came with the first repair, and was not run again without a fix.

**Found by.** An independent test of the mount.
