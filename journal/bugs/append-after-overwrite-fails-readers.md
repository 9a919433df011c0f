# An append after another client's overwrite failed its mount's readers

**Showed.** Seed 3 of the mount's model died as it read a mapping. Another client had overwritten part of the file, and the reader's own mount then appended. A script gets `ESTALE` from `read` in the same way.

**Cause.** The node's readers were broken off whenever the file's version had changed, even if its size had not.

**Fix.** If the size is the same, the append is sent again for that version. If that is overtaken too, it goes to the true end as before, so it never starves.

**Cost.** One more request for each such commit, while the node has readers.

**Test.** `mount::appends::an_append_after_anothers_overwrite_fails_readers_only_once_it_lands_elsewhere`. The mount's model excuses this case no more.

**Found by.** The mount's model, once it [excused less](../reviews/strict-checks.md).
