# After an append, the descriptor's position can be wrong (open)

**Showed.** Another client appended to an open file. Two seconds later an append on the mount landed rightly, but `lseek` gave 12 for 18.

**Cause.** The kernel takes the position from the size that it last knew. The mount moves the bytes to the true end, and cannot move the position.

**Fix.** In part. Files that are open only for writing are [watched for growth](sendfile-misses-growth.md) too, and the reproduction exits 0.

**The rest is open**: another's append that commits in the 20 ms before ours is made, or before ours commits. The kernel chooses the position before it asks us, and nothing in an answer changes it. To put the bytes there would overwrite the other's.
To hold the lease from `open` to `close`, or to refuse an append that is out of date, would end the promise that any number of mounts can append.
[A transaction no longer commits such a position](transaction-commits-an-appends-wrong-position.md).

**Test.** `bugs/open/append-tells-wrong-position`.

**Cost.** Such files are polled too.

**Attempt to break it.** An independent tester only read this change.

**Found by.** An independent tester of the mount's fixes.
