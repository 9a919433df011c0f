# A store to bytes that another had just appended was refused if a thread stalled for 10 ms

**Showed.** With the call that raises the kernel's size delayed by 300 ms, each such `msync` failed with `ESTALE`, and the store was gone.

**Cause.** That call raises the size and then waits for the last page, which the mount has yet to serve. So the mount cannot wait for it to return, and gave it 10 ms.

**Fix.** It waits until the call has returned, or `/proc` shows the thread asleep inside it. Without `/proc` it waits 100 ms. If it is too early all the same, the program is told, as before.

**Test.** `mount::outdated_pages::a_store_to_what_another_has_appended_is_kept_however_slow_the_mount_is`. Its steps failed three times of three before the fix.

**Cost.** None.

**Attempt to break it.** An independent review read it, ran its test on a very busy machine, and met no refusal in random stores, appends and truncations on two mounts.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
