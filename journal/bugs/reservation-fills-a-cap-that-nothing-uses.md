# A reservation filled a cap that nothing used

**Showed.** A user who ran nothing was told that her part of the queue was full, and her short script was not backfilled.

**Cause.** A reserved worker counted against the caps as a running script does.

**Fix.** [Holding a cap](../caps.md). Reasons and `queue list` count only what runs, and a script that will have ended in time may use the reserved part.

**Cost.** While reservations fill a cap, each line under it is still asked to bid.

**Test.** `a_script_that_only_reserves_a_worker_fills_no_cap`. With the new bid at a cap taken out, that fails.

**Found by.** An independent test of batch scripts.
