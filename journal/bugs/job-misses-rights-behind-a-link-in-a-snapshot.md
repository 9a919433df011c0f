# A job stayed up to date after new rights to what a link in a snapshot leads to

**Showed.** A task was refused `cat --at v1 /current`, a link to a closed file. That was opened up, and the job stayed up to date.

**Cause.** The probe of rights followed no link.

**Fix.** It also reads no bytes of the path, and lists one name, both of which follow links.

**Test.** `a_job_is_stale_once_its_tasks_would_be_let_into_what_a_link_in_a_snapshot_leads_to`.

**Found by.** An independent test of the fixes to jobs and batch scripts.
