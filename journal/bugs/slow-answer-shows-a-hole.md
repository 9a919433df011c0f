# The reader of a removed file saw zeros, if the coordinator had been slow

**Showed.** On an overloaded machine `mount::late_answers::readers_of_a_removed_file_find_no_hole_where_another_had_written` failed once. The reader saw zeros where another client had appended.

**Cause.** The stat that [prevents such holes](removed-file-shows-a-hole.md) was given up after a second, so that an outage would not cost a write two timeouts. The commit then went ahead without it.

**Fix.** The stat is awaited. If it fails after a whole timeout, the change fails with it, as it would have after its own.

**Test.** `mount::late_answers::nor_if_the_coordinator_was_slow_to_tell_of_that` holds back the mount's answers for 3 s. It fails without the fix.

**Cost.** On a slow cluster, a commit to a file that is open for reading waits for the stat however long that takes.

**Attempt to break it.** An independent tester paused all namenodes for 3, 8 and 22 s during `fsync`, `msync` and `ftruncate`, on mounts with timeouts of 5 s and 30 s, and also had two mounts contend for leases. The same calls succeeded as before the fix, each that succeeded had its bytes in the file, and none failed later than before. It did not race a removal against the slow answer.

**Found by.** A run of the test suite on an overloaded machine.
