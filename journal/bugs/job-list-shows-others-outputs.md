# `job list` showed where other users' jobs write

**Showed.** Any user saw every job's output path, which may name a sample.

**Cause.** `without_secrets` left it in.

**Fix.** Others see `/`.

**Test.** An assertion added to `users_cannot_reach_past_their_rights_or_into_each_others_jobs`, which was seen to fail without the fix.

**Cost.** None.

**Attempt to break it.** An independent review only read the fix, and found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
