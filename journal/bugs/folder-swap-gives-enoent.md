# A path that existed in every commit was not found

**Showed.** While transactions swapped `/live` for another folder, opening `/live/f` on a mount failed with `ENOENT`.

**Cause.** The kernel looks up one name at a time. When the folder had moved in between, the mount reported the failed check of its path as a missing
name.

**Fix.** That is now `ESTALE`, on which the kernel follows the path again. Each lookup of that second try takes a snapshot, in which the next goes on
if its folder has moved, so it cannot fail for that reason.

**Test.** `mount::open_files::a_path_that_exists_in_every_commit_is_always_found` failed on the program before the fix, and passes now. The
reproduction exits 0.

**Cost.** A path that starts in a folder which another mount has moved or removed gives `ESTALE`, where it gave `ENOENT`. So does a change whose
folder moves twice during the call.

**Attempt to break it.** An independent review reran the reproduction and read the code. It gave [the cost](moved-working-folder-is-stale.md) a script, and
that has since been fixed.

**Found by.** The independent reviews of `e9bd3a6`.
