# After a refused move of a folder, a task cannot remove its own file there

**Showed.** An independent review met it while trying the refusal of moves into `$PACTFS_OUT`.

**Cause.** So that `shutil.move` cannot copy and then remove, all removals at or below the refused path are barred.

**Fix.** None was tried yet. It is open.

**Test.** `bugs/open/refused-move-bars-own-removals`, which is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
