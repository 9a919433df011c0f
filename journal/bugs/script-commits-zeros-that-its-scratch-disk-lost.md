# A script commits zeros that its scratch disk gave it (open)

**Showed.** After one failed writeback, `sbatch --atomic` committed 17 MB of zeros from its `$TMPDIR` and succeeded. So did a task whose `$TMPDIR` was on another disk than its working folder. 0.6.0 does so too.

**Cause.** [The check for lost writes](scratch-write-error-publishes-zeros.md) asks only the disk of a task's working folder, and is not made for scripts.

**Fix.** None has been tried. Scripts need that check, and it must ask both disks.

**Test.** [A script](../../bugs/open/script-commits-zeros-that-its-scratch-disk-lost).

**Found by.** An independent test of the fixes to jobs and batch scripts.
