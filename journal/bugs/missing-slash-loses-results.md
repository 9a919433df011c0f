# What a task wrote to `$PACTFS_OUT` with no slash was thrown away

**Showed.** A task stored its result as `${PACTFS_OUT}a.txt`, and removed its input. The job published an empty output and exited 0, and the input's only copy was gone.

**Cause.** That path is in the job's folder, beside the output. The submitter may write there, and it goes when the job ends.

**Fix.** A task's commit is refused if it leaves a name there that begins with the output's.

**Test.** `a_missing_slash_loses_neither_results_nor_the_files_that_they_were_made_of` failed without the fix.

**Cost.** It shares [the new operation](replacing-destroys-what-tasks-put-there.md).

**Attempt to break it.** An independent review found that [other names in that folder were still thrown away](results-above-the-output-are-lost.md). Tasks that write there and then move the file into the output were not refused.

**Found by.** Not recorded. It was met while other bugs were being fixed.
