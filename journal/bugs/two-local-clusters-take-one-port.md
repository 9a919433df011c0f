# Two local clusters that were made at the same moment took the same ports

**Showed.** Two tests failed together in one run of CI on a busy machine. Each had an arbiter that could not listen, since the other's held its port.

**Cause.** A cluster claims a block of ports with a symbolic link, and takes over a link whose folder has gone. Two could both find it so, and the second then removed the first one's new link.
That race is shown by the test below. That it was the one in that run is inferred, since we see no other way for two claims of one block to succeed.

**Fix.** The folder of claims is locked while one is made.

**Test.** `a_lapsed_claim_goes_to_only_one_of_those_who_want_it_at_once` gave out 319 claims for 300 blocks without the fix, and passes with it.

**Cost.** Another account that holds the lock delays each claim by 5 s.

**Attempt to break it.** An independent review made `cluster up` hang for good, by holding the lock and by planting a FIFO in the folder's place. The wait is now bounded, and only a folder is opened.
`a_stranger_who_holds_the_lock_or_has_planted_a_fifo_stops_nobody` does both. It was not run against the first form, and nobody has tried to break the second.

**Found by.** The project's own tests.
