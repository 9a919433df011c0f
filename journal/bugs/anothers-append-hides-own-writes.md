# Somebody else's append hid from a resumed job that `data` showed its own writes

**Showed.** Maps appended to a ledger, and so did somebody else before the job was resumed. The reduce read it through `data`, and counted the finished samples twice.

**Cause.** [The fix before](resumed-data-shows-own-writes.md) knew a change in place only by who had last changed the file's bytes.

**Fix.** A task's record now says what it has changed in place, bytes or attributes. A resumed job fails if `data` has shown any of that.

**Test.** The cases `hidden` and `closed` of `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes` failed without the fix. The reproduction now exits 0.

**Cost.** A record has one more sighting for each such file, of a kind that it already had. So a task may change fewer files in place before its record is too large.

**Attempt to break it.** An independent tester had maps append through a mount, a symbolic link, a hard link and a removed file's descriptor before another's append, and each resumed job failed, as it should. It found a new bug: a resumed job is also refused for a file that its maps had only opened for reading and writing, and had not changed (opening-for-writing-bars-resume).

**Found by.** An independent tester of the fix before it.
