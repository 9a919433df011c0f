# A mount that was stopped in an outage took a timeout for each file with writes

**Showed.** An independent review found it.

**Cause.** The files were closed one after another.

**Fix.** They are closed all at once.

**Test.** `mount::durability::a_mount_that_is_stopped_in_an_outage_waits_for_all_its_files_at_once` failed on the program before the fix, and passes
now. There is no reproduction.

**Cost.** None.

**Attempt to break it.** An independent review only read the code and ran the test, and found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
