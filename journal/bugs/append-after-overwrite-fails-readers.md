# An append after another client's overwrite fails its mount's readers

**Showed.** Seed 3 of the mount's model died as it read a mapping. Another client had overwritten part of the file, and the reader's own mount then appended. A script gets `ESTALE` from `read` in the same way.
The guide allows that only if the append lands elsewhere than it was shown.

**Cause.** By reading, `commit_layer` calls `diverge_at` whenever the file's version has changed, even if its size has not.

**Tried and undone.** In 568c6bf7 the append was sent again for the newest version if the size was the same, and the readers read on. But the node was then no version of the file, so it neither followed later appends nor broke off.
An independent test had a lock file's holder miss another mount's entry that way, and two confirmed entries got one number. 0.6.0 gives `ESTALE` there, and a wrong answer is worse than an error.

**Left to try.** Such a node could also be broken off once the file is longer than it.

**Fix.** Readers no longer share a node with appenders. See [the design](../live-inode.md).

**Test.** `mount::followers::they_keep_their_version_if_another_client_overwrites_it_and_take_their_own_mounts_overwrite`.

**Found by.** The mount's model, once it [excused less](../reviews/strict-checks.md).
