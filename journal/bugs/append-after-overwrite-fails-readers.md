# An append after another client's overwrite fails its mount's readers (open)

**Showed.** Seed 3 of the mount's model died as it read a mapping. Another client had overwritten part of the file, and the reader's own mount then appended. A script gets `ESTALE` from `read` in the same way.
The guide allows that only if the append lands elsewhere than it was shown.

**Cause.** By reading, `commit_layer` calls `diverge_at` whenever the file's version has changed, even if its size has not.

**Fix.** None has been tried. The append could first be sent again on the condition that the size is the same.

**Test.** `bugs/open/append-after-overwrite-fails-readers`. The model passes over this case, in `is_displaced`.

**Found by.** The mount's model, once it [excused less](../reviews/strict-checks.md).
