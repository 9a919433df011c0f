# In a mounted transaction, a program that asks for the position of its `>>` fails

**Showed.** `python3 work.py >> old.tar` fails with `ESPIPE` if it calls `sys.stdout.tell()`, or gives stdout to `tarfile.open(mode="w")`. So does `dd seek=1`. They worked in 0.7.0.
Others write what they would to a pipe: `zip` and `zipfile` add data descriptors, and Python's UTF-16 has no byte-order mark, even if the file is empty.

**Cause.** [A blind append has no position](transaction-commits-an-appends-wrong-position.md). The kernel must be told that at the `open`, before the mount can know which program will get the descriptor.

**Fix.** [No append on a mount is blind any more](../one-node-for-a-mount.md#appends-in-a-transaction). Each has a position, and has read the size.

**Cost.** Tasks that append to one log through their mounts conflict again.

**Test.** `mount::transaction::an_append_has_a_position_and_so_conflicts_with_another_clients`, which failed before.

**Found by.** [An independent test of the mount](../reviews/mount-again-0.8.0.md).
