# A record of reads from before format 7 is taken for complete

**Showed.** Release 0.4.0 published a job whose task had missed `/out/exclude` before `/out` existed. After an upgrade that file was made, and the job stayed up to date.

**Cause.** That release [dropped such a read](file-missed-beside-the-output-is-forgotten.md) and left no trace of it. Its records [lack modes](new-mode-leaves-job-up-to-date.md) too.

**Fix.** The store knows which commit wrote each row. So once format 7 is in force, a record from before format 5 counts only while nothing that it names has been made, moved or given attributes since the job's snapshot.
A newer folder above the output must hold nothing else. An unchanged job stays up to date, as the recorded folders demand.

**Cost.** Such a job is stale once if it looked at what it had made itself, or if its publication made a folder that has since gained other outputs.

**Left.** No record from before format 7 has [counts of links or rights in snapshots](job-misses-new-link-count-and-snapshot-rights.md). The job's own links are not in it either, so the same rule would
outdate every job of the last release that looked at a file of its own. These records go when their jobs are forgotten, after 30 days.

An independent reading suggests comparing with the position of the job's end instead, or filling in the counts when the upgrade is finalized. Neither has been tried.

**Ended in 0.8.0.** [A job is now judged by versions](../up-to-date-by-version.md). A record of reads from before format 8 proves nothing.

**Test.** `a_record_of_reads_from_an_older_format_proves_nothing_but_still_lets_its_job_resume`.

**Found by.** An independent test of jobs.
