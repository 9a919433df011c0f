# A removed, open file cannot be written afresh once the mount's `$TMPDIR` has gone (open)

**Showed.** The mount's `$TMPDIR` was removed while a program used a removed file of 150 MiB. The program emptied the file and wrote it again, and got `ENOENT`.

**Cause.** By reading: since [this fix](emptied-scratch-file-stays-unreadable.md), `Spill::add` makes a new local file even if the old one is sound, and fails if it cannot. A first spill would have failed there before, too.

**Test.** `bugs/open/emptied-scratch-file-needs-tmpdir-again`.

**Found by.** An independent test of that fix.
