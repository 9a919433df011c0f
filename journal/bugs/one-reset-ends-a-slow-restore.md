# One reset of a slow download ended a restore

**Showed.** `backup restore` and `verify` exited 1 at the first reset of a download that had been moving for longer than `--timeout`.

**Cause.** The time for which a request is tried again was counted from the start of its first try.

**Fix.** Only pauses count, and time in which no download moved.

**Cost.** None.

**Test.** `a_download_that_is_reset_after_longer_than_the_timeout_is_tried_again`.

**Found by.** An independent test of the operator's tools.
