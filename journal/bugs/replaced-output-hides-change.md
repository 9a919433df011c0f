# A job was up to date though others had changed the old output after its tasks read that

**Showed.** A job with `replace = true` read a file in its old output, and somebody rewrote that file before the job published. It was called up to date.

**Cause.** Settling skipped all that lay at or below the output.

**Fix.** That is compared once, just before publication, like a tree that the job has removed.

**Test.** `replacing_an_output_does_not_hide_what_others_did_to_it_after_a_task_had_read_it`.

**Found by.** An independent review; see [jobs](../reviews/jobs.md).
