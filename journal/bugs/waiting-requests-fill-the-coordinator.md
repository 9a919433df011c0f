# Requests that waited took ten times the memory that they were charged for

**Showed.** A user sent 224,000 repeats of a commit that was waiting for a lease, over 14 connections. The coordinator grew to 2,370 MiB, though her share is 1 GiB. An independent review found it.

**Cause.** A call counted as 1 KiB besides its request. One that waits in the coordinator takes about 11.

**Fix.** It counts as 7, so one user's waiting requests take about 1.5 GiB at most. Counting 12 failed `requests_about_no_session_do_not_fill_the_sequencers_queue`, which demands answers to 128,000 at once.

**Test.** `requests_that_wait_count_for_what_they_take`, in `crates/app/cli/tests/program/hostile/exhaustion.rs`. It failed without the fix. With it the coordinator's peak was 1,456 MiB.

**Cost.** A user can have about 135,000 requests unanswered at one port. The connection that brings more is closed, as before.

**Attempt to break it.** An independent review read it, ran its test three times on two processors, and sent no other flood. The memory is bounded, since every call is charged and so a share admits at most 150,000, but the bound is not the 1 GiB that is counted. The README now says so.
A connection has at most 16,384 calls under way, so it takes nine full ones to use a share up with small requests. Workers and administrators are not counted.
The older test's 128,000 calls fit even if all wait at once: each may count for 8,388 bytes, and has 7,168 and a request of a few numbers. It passed three times too.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).

**It came back in part.** With locks, guards of open files and the audit log, a waiting commit grew to about 15 KiB while it still counted for 7. Its test caught the coordinator at 2,120 MiB, over its limit of 2,000.
We first counted 12 again, forgetting the above. `-Zprint-type-sizes` then showed that 4 KiB of every call was the rare path of long requests, which is now boxed.
