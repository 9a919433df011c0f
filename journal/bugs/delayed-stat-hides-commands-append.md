# Under `run --mount`, a new `open` and `read` can miss a command's append

**Gone** with [the new mount](../versioned-mount.md), by its rule 8. The test is `mount::commands_beside::no_open_lacks_a_commands_append_beside_a_stat_and_the_removal_of_a_link`. What follows is about the old mount.

**Showed.** A link of a file was removed, and another thread asked for the file's stat. After `pactfs write --append` had returned, about 100 reads of 200 lacked its byte.

**Cause.** By reading. After a removal [stats waited for 50 ms](link-gives-enoent-beside-unlink.md), and were then answered with what had been found before. In a transaction the kernel keeps a stat for 20 ms, and cuts reads to its size.

**Fix.** In part: in a transaction stats no longer wait. The script then missed no append in four runs of 200 reads. A stat that is merely slow can do the same, and did in 2 reads of 400 before the wait was added. To have the kernel drop its stat at every `open` might close that, and was not tried.

**Test.** Only `bugs/open/delayed-stat-hides-commands-append`, which timing decides.

**Cost.** In a transaction, `link` can again fail with `ENOENT` beside a removal.

**Attempt to break it.** An independent tester ran the reproduction once, and none of 200 reads lacked an append. Twelve random checks under `run --mount` passed. It made no other attempt on this fix.

**Found by.** An independent tester of the mount's fixes.
