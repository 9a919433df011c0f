# A coordinator whose flush hangs stops all commits for 30 s

**Showed.** The fsyncs of the coordinator's store were made to hang, and those of its log were not. Commits went on for about 720 MiB of rows. The next took 30.4 s, and another namenode had then taken over.

**Cause.** `await_room` in `replica/src/applier.rs` stops applying at 1 GiB of unflushed rows, and reports a hung store only after `vote_timeout`.

**Fix.** The watchdog for the store's reads now times each write and sync too (`replica/watchdog.rs`). A namenode stands down if one has lasted 2 s while the brake slows commits, or 0.5 s once the limit stops them. In the first case the longest copy and removal then took 0.5 s.

**Test.** `a_coordinator_whose_store_cannot_sync_stands_down_once_that_holds_commits_back` in `replica/tests/cluster.rs`.

**Cost.** A healthy namenode with over 256 MiB unflushed leaves the view for some seconds if one sync takes that long. Each write of a page takes an uncontended lock twice more, which was not timed.

**Found by.** Reading the runbooks against the promises.
