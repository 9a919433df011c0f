# A removed, open file cannot be written afresh once the mount's `$TMPDIR` has gone

**Showed.** The mount's `$TMPDIR` was removed while a program used a removed file of 150 MiB. The program emptied the file and wrote it again, and got `ENOENT`.

**Cause.** By reading: since [this fix](emptied-scratch-file-stays-unreadable.md), `Spill::add` makes a new local file even if the old one is sound, and fails if it cannot. A first spill would have failed there before, too.

**Fix.** If no new local file can be made, the old one serves on.

**Test.** `a_removed_file_can_be_written_afresh_though_the_mounts_tmpdir_has_gone`. The finder's script exited 1 before the fix, and 0 after.

**Found by.** An independent test of that fix.
