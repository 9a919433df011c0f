# The kernel can tell the size of a file that is appended to blindly (open)

**Showed.** Under `run --mount`, after `exec 3>> log; echo 1 >&3`, both `/proc/self/fdinfo/3` and `stat --cached=always - <&3` gave 4. Another client appended, and the transaction committed with its line further on.
In 0.7.0 any append lost that conflict.

**Cause.** [Only a question that reaches the mount counts as a read](../blind-appends.md). The kernel answers these two from its memory.

**Fix.** None is known, but to let every append conflict.

**Test.** `bugs/open/kernel-tells-a-blind-appends-size`.

**Found by.** [An independent test of the mount](../reviews/mount-again-0.8.0.md).
