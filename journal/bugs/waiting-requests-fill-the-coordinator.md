# Requests that waited took ten times the memory that they were charged for

**Showed.** A user sent 224,000 repeats of a commit that was waiting for a lease, over 14 connections. The coordinator grew to 2,370 MiB, though her share is 1 GiB. An independent review found it.

**Cause.** A call counted as 1 KiB besides its request. One that waits in the coordinator takes about 11.

**Fix.** It counts as 7, so one user's waiting requests take about 1.5 GiB at most. Counting 12 failed `requests_about_no_session_do_not_fill_the_sequencers_queue`, which demands answers to 128,000 at once.

**Test.** `requests_that_wait_count_for_what_they_take`, in `crates/cli/tests/program/hostile/exhaustion.rs`. It failed without the fix. With it the coordinator's peak was 1,456 MiB.

**Cost.** A user can have about 135,000 requests unanswered at one port. The connection that brings more is closed, as before.

**Attempt to break it.** None yet.
