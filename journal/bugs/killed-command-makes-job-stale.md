# A job could never be up to date or resumed, if a task ended while a killed command's change was under way

**Showed.** An independent review ran tasks that end with `timeout` killing some `pactfs mv`. Two of three jobs were then said to have looked at too many files. `4fc7029` called all three up to date.

**Cause.** The task's footprint was taken at once. With no answer to a change yet, nobody knew whether it had been made, so the record counted as incomplete.

**Fix.** The worker waits for those answers, and notes them whether or not anybody is still there to be told.

**Test.** `a_job_is_up_to_date_though_its_commands_were_killed_as_they_made_changes`. It failed without the fix, twice in two runs.

**Cost.** Each request of a participant is awaited by a task of the runtime's own. That was not measured.

**Attempt to break it.** An independent review killed `pactfs mv` and `pactfs rm -r` after 5 to 80 ms, in three jobs. The two undisturbed ones were up to date, and the one whose file was removed afterwards was stale. It did not fail a namenode during the wait.

**Found by.** An independent review; see [staleness-fixes](../reviews/staleness-fixes.md).
