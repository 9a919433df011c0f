# Writes wait 30 s for a namenode behind a slow link, though two sound ones are up (open)

**Showed.** A namenode behind a link of 1 Mbit/s was fetching a large commit. One of the other two was killed, and was back after 2 s. Writes waited 28 to 30 s more, so a command with the default timeout could fail. The log said "a change of view has timed out", awaiting the slow namenode. Release 0.6.0 does the same.

**Cause.** By reading `advance` in `commit/src/namenode/election.rs`: while one namenode is dead the proposal needs the slow one, so it has no laggards and waits `vote_timeout`. `can_do_without_stalled` gives it up for a namenode that returns only if the awaited one's *disk* has stalled.

**Test.** `bugs/slow/view-change-waits-for-a-slow-namenode`.

**Found by.** An independent test of catching up over slow links.
