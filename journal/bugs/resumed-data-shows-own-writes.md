# After `job resume`, `data` showed what the job's finished tasks had written

**Showed.** Maps copied their samples to `/done`, and the reduce added their lines to what `data` showed there. Resumed, the job counted each finished sample twice, and exited 0. Another job rewrote a reference, and its maps then read two versions.

**Cause.** A resumed job gets a new snapshot, which holds its own commits. The comparison of what tasks saw allows for a job's own changes, and did so for `data` too.

**Fix.** The picture of a job now knows which names and listings the job has changed itself. Before a resumed job publishes, all that its tasks saw through `data` is checked against that, and it fails if any was. Resuming is refused at once if a finished task has changed another's input.
So the wrong answer has become [a refusal](job-that-changes-its-data-cannot-resume.md), but for [names that are only listed](resumed-listing-shows-own-names.md). What a task that was shown such a change wrote outside `$PACTFS_OUT` stays, as after any failure.

**Test.** `a_resumed_job_publishes_nothing_that_rests_on_being_shown_its_own_changes` has jobs that must fail and jobs that must publish. Without the fix all published. The reproduction now exits 0.

**Cost.** Such jobs must be run with `--again`. So must a resumed job with `data` whose record grows too large to be checked, if its earlier tasks used their transactions. Publishing a resumed job reads its records twice.

**Attempt to break it.** An independent tester compared resumed with unbroken runs for 16 changes by a task and 6 looks through `data`, and tried a second resumption and a failover. All were refused or gave the same answer, but for a task's `touch` and `chmod`, which are still shown ([resumed-data-shows-own-touch](resumed-data-shows-own-touch.md)). A job that appends to a file still counts twice if somebody else appends to it before the resumption ([anothers-append-hides-own-writes](anothers-append-hides-own-writes.md)).

**Found by.** An independent tester of jobs.
