# A mount that was stopping confirmed unlocks and lost their stores

**Showed.** After `SIGTERM`, a counter in a mapping ended below the last count whose unlock had succeeded.

**Cause.** The mount had forgotten its open files, so an unlock found nothing to collect.

**Fix.** Once the mount has ended, locks, unlocks and changes of names and attributes fail. It also exits 1 for an earlier loss that no call has reported.

**Cost.** None.

**Test.** `mount::losses::a_mount_that_is_stopped_confirms_no_store_that_it_loses_and_tears_no_append`.

**Found by.** An independent test of the mount.
