# Namenodes that all start empty make a new filesystem, if the arbiters have restarted too

**Showed.** It is what [an earlier fix](restored-namenodes-take-empty-filesystem.md) left. `ls /` then shows nothing, and exits 0.

**Cause.** Only the datanodes then remember the old filesystem, and the new one is made before any is heard.

**Fix.** None was tried yet. It is open.

**Test.** `bugs/open/empty-restart-makes-new-filesystem`, which is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
