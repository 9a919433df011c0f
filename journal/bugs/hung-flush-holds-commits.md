# A coordinator whose flush hangs stops all commits for 30 s (open)

**Showed.** The fsyncs of the coordinator's store were made to hang, and those of its log were not. Commits went on for about 720 MiB of rows. The next took 30.4 s, and another namenode had then taken over.

**Cause.** `await_room` in `replica/src/applier.rs` stops applying at 1 GiB of unflushed rows, and reports a hung store only after `vote_timeout`.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/hung-flush-holds-commits). It misses if the memory takes over a minute to fill, since the coordinator then stands down first.

**Found by.** Reading the runbooks against the promises.
