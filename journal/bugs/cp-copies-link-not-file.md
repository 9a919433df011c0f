# `cp` of a symbolic link made another link, and no copy

**Showed.** `cp /ref/latest /backup` exited 0. If the link was relative, the result led nowhere. If it was absolute, a write to the "copy"
changed the original, and it went when that was removed. cp(1) copies the file.

**Cause.** `clone_to` never followed a link in the last part of its source, and no document said so.

**Fix.** It follows one unless the copy is recursive, as cp(1) does. A link is still not copied over the file that it leads to. A task's
record of such a copy is a look through the link, as for a read. The namespace's model has the same rule. The fsspec adapter, which follows
links itself, asks for a recursive copy of one that leads nowhere.

**Test.** `cp_copies_what_a_link_leads_to_unless_it_is_recursive` was seen to fail on the program from before.

**Cost.** To copy a link itself takes `-r`, or `recursive` in the libraries. `batch`'s `clone` is `cp -r`, and is unchanged.

**Attempt to break it.** An independent review tried a loop, a link to the root, to a closed file and to a hard link of the target, and
another user's link as an administrator. Each was refused. A job that had copied through a link was stale once the link or its file had
changed. The recorders copy links only with `-r`. `cp` of a link onto itself replaces it by a copy of its file, where cp(1) refuses.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
