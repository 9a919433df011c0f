# The kernel can tell the size of a file that is appended to blindly

**Showed.** Under `run --mount`, after `exec 3>> log; echo 1 >&3`, both `/proc/self/fdinfo/3` and `stat --cached=always - <&3` gave 4. Another client appended, and the transaction committed with its line further on.
In 0.7.0 any append lost that conflict.

**Cause.** [Only a question that reaches the mount counts as a read](../blind-appends.md). The kernel answers these two from its memory.

**Fix.** [No append on a mount is blind any more](../one-node-for-a-mount.md#appends-in-a-transaction). Each has a position, and has read the size.

**Cost.** Tasks that append to one log through their mounts conflict again. So promise M40 is withdrawn, and with it the report `touch-makes-an-append-conflict`, that a `touch` before an append brought on such a conflict.

**Test.** `mount::transaction::an_append_has_a_position_and_so_conflicts_with_another_clients`, which failed before.

**Found by.** [An independent test of the mount](../reviews/mount-again-0.8.0.md).
