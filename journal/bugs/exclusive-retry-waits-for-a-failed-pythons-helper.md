# An exclusive step waits for good for a failed Python step's helper (open)

**Showed.** An exclusive step's Python started a helper with `subprocess.Popen`, and then raised an exception. The next exclusive step never started. It started before there was [a keeper](exclusive-retry-overlaps-a-pythons-subprocess.md).

**Cause.** The keeper holds a failed step's cores while any of its processes lives in the session, even if nobody has signalled the step.

**Fix.** None has been tried. The keeper stays, since an overwritten result is worse.

**Test.** [A script](../../bugs/open/exclusive-retry-waits-for-a-failed-pythons-helper).

**Found by.** An independent test of the fixes to jobs and batch scripts.
