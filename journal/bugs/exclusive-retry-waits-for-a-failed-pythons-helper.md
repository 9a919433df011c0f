# An exclusive step waits for good for a failed Python step's helper

**Showed.** An exclusive step's Python started a helper with `subprocess.Popen`, and then raised an exception. The next exclusive step never started. It started before there was [a keeper](exclusive-retry-overlaps-a-pythons-subprocess.md).

**Cause.** The keeper holds a failed step's cores while any of its processes lives in the session, even if nobody has signalled the step.

**Fix.** [A subreaper for each step](../step-reapers.md) kills the helper, and the keeper is gone.

**Test.** `no_exclusive_step_waits_for_what_an_ended_one_has_left`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
