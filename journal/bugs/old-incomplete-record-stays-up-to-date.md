# A record of reads from before format 5 is taken for complete (open)

**Showed.** Release 0.4.0 published a job whose task had missed `/out/exclude` before `/out` existed. After an upgrade that file was made, and the job stayed up to date.

**Cause.** That release [dropped such a read](file-missed-beside-the-output-is-forgotten.md) and left no trace of it. Its records [lack modes](new-mode-leaves-job-up-to-date.md) too.

**Why it is open.** Such a record is the same as that of a job which never looked. The only safe rule would outdate every older job that read anything, but an upgrade must keep unchanged jobs up to date, and the recorded folders check that. These records go when their jobs are forgotten, after 30 days.

**Test.** `bugs/open/old-incomplete-record-stays-up-to-date`.

**Found by.** An independent test of jobs.
