# Cancelled arrays filled the scheduler's memory

**Showed.** A user cancelled 24 arrays with long comments. Both schedulers passed 3 GiB.

**Cause.** Only scripts that had not ended were limited, and one checkpoint built the history of all the excess in memory.

**Fix.** A checkpoint archives about 200 MB at most. While the archive is behind, the users who have filled it wait to submit, and are refused after 30 s. Nobody else is held up.

**Cost.** That wait. Such arrays can still push older entries out of the 8 GiB of history.

**Test.** `ended_scripts_are_archived_in_steps_and_hold_back_only_their_own_user`.

**Found by.** An independent test of batch scripts.
