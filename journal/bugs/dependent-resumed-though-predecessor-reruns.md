# A job was resumed with another, though a third that it came after had been submitted again

**Showed.** `call` came after `index` and `align`, and `align` failed. `index` was submitted again, and `align` resumed. `call` then ran on the old index, and published.

**Cause.** Only `job resume` itself compared a job's predecessors. Resuming those that had waited for it did not.

**Fix.** It does now, and such a job stays failed.

**Test.** `a_job_that_waited_does_not_follow_if_another_before_it_has_been_submitted_again` failed without the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester ran a job with two failed predecessors that were resumed one after the other, and a chain behind a job whose other predecessor had been submitted again. The first followed and published, and the chain stayed failed, where the old program had published it. Nothing was found.

**Found by.** An independent tester of jobs.
