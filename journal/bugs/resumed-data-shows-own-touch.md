# After `job resume`, `data` showed the job's own `touch` and `chmod`

**Showed.** Maps touched their samples' stamps, and the reduce listed the old ones through `data`. Resumed, it left out the finished samples, and exited 0.

**Cause.** [The fix before](resumed-data-shows-own-writes.md) knew a change in place only by who had last changed the file's bytes.

**Fix.** A task's record now says what it has changed in place, bytes or attributes. A resumed job fails if `data` has shown any of that.

**Test.** The cases `hidden` and `closed` of `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes` failed without the fix. The reproduction now exits 0.

**Cost.** A record has one more sighting for each such file, of a kind that it already had. So a task may change fewer files in place before its record is too large.

**Attempt to break it.** An independent tester had maps use `chmod`, `fchmod` and `touch` on files and folders, and each resumed job that looked at those failed, as it should. But `data` still showed the time that the job's new file had given its folder, and the count of links after its `ln` or `rm`, and a wrong result was published (resumed-data-shows-own-folder-times).

**Found by.** An independent tester of the fix before it.
