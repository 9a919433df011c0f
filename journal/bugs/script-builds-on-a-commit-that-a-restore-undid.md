# A shell script builds on a commit that a restore has undone (open)

**Showed.** A script put its data, the metadata was restored from an earlier backup, and the script put its marker. Both commands exited 0, and only the marker was there. By reading, uploads through a gateway do the same.

**Cause.** [A client is refused](../undone-commits.md) once one of its own commits has been undone, but each command is a new client.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/script-builds-on-a-commit-that-a-restore-undid), which is expected to fail.

**Found by.** Reading, while that rule was built.
