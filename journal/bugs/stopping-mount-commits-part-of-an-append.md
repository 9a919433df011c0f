# A mount that was stopping committed part of an append

**Showed.** After `SIGTERM` a log ended within a record of 4 MB.

**Cause.** The mount sealed its layers between two requests of one `write`.

**Fix.** It first refuses only appends that have yet to begin, and has the door find the end of the others.

**Cost.** A stop waits for those calls.

**Test.** `mount::losses::a_mount_that_is_stopped_confirms_no_store_that_it_loses_and_tears_no_append`.

**Found by.** An independent test of the mount.
