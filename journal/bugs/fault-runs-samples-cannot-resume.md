# A job that listed the folder in which it kept its side effects could not be resumed

**Showed.** `verify/faults/run --minutes 5 --seed 31` broke `progress`. Its `samples` jobs make a folder, and list the one above it through `data`. Resumed, they failed every time.

**Cause.** [A fix](resumed-data-shows-own-writes.md) failed any resumed job whose listing showed a name that it had added.

**Fix.** That part was undone, and the fault test was left as it is: such a job is promised that it can be resumed. An added name counts only if a task looks at it. That leaves [a bug open](resumed-listing-shows-own-names.md).

**Test.** The case `beside` of `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes`, and `verify/faults/run` itself. The case `listed`, which had demanded the refusal, now removes a name, and `globbed` reads the added one. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester resumed 101 jobs that added, moved, linked, replaced or removed names, and then listed or looked at them through `data` with `ls`, `find`, `du`, `tar`, `grep` and Python. The only wrong answers were bare listings that showed an added name, which is the open bug; every other job failed, or gave the same answer as before the resume.

**Found by.** An independent tester of the fix before it.
