# Two local clusters that were made at the same moment took the same ports

**Showed.** Two tests failed together in one run of CI on a busy machine. Each had an arbiter that could not listen, since the other's held its port.

**Cause.** A cluster claims a block of ports with a symbolic link, and takes over a link whose folder has gone. Two could both find it so, and the second then removed the first one's new link.
That race is shown by the test below. That it was the one in that run is inferred, since we see no other way for two claims of one block to succeed.

**Fix.** The folder of claims is locked while one is made.

**Test.** `a_lapsed_claim_goes_to_only_one_of_those_who_want_it_at_once` gave out 319 claims for 300 blocks without the fix, and passes with it.

**Cost.** None.

**Attempt to break it.** None yet.
