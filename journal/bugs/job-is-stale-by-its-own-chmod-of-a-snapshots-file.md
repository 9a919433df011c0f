# A job was stale by its own `chmod` of a file that it had read in a snapshot

**Showed.** A task read a file with `--at`, and took the right to execute from today's file. 0.6.0 was right.

**Cause.** Rights in a snapshot were kept among the answers that a job cannot change.

**Fix.** If they differ when the job ends, and its own writes explain all attributes on that path, the new ones are recorded.

**Test.** `a_job_is_not_outdated_by_tidying_its_own_links_or_by_its_own_mode_on_what_it_read_in_a_snapshot`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
