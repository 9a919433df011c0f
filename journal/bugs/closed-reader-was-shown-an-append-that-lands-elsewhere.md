# A reader that had left was shown an append that landed elsewhere

**Showed.** A program kept a log open and appended `a`, and `cat` on its mount showed that. Another mount then appended `b`, and the saved log was `b`, `a`.
A poller that goes on from its offset would get `a` twice, and never `b`. It came with [one node for a mount](../one-node-for-a-mount.md), and no release has it.

**Cause.** Appends that had been shown kept the lease only while their reader had the file open.

**Fix.** A reader that leaves marks the layers that it may have seen. Those commit before the lease goes.

**Cost.** Another client's append waits for that commit, as it does beside a reader that stays.

**Test.** `mount::followers::an_append_lands_where_it_was_shown_though_its_reader_has_left`, which failed before.

**Found by.** [An independent test](../reviews/mount-fixes-0.9.0.md) of the mount's fixes.
