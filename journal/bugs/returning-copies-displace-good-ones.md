# The unread copies of a returning datanode took the place of good ones

**Showed.** A datanode with a rotten disk was written off, and repair ended. It started again. For each of its copies past the first 4,096, a good one elsewhere was deleted. One other disk was then replaced, and about 400 of 12,000 files were gone.

**Cause.** It was trusted before all its copies had been judged, and of a surplus the fullest holder's copy goes.

**Fix.** A copy that turns up when its block has enough is the one to go, unless it spreads the block wider, or another holder is draining or in doubt.

**Test.** `a_copy_that_turns_up_does_not_take_the_place_of_one_that_is_as_well_spread` failed without the fix. The reproduction now exits 0.

**Cost.** A rebalance's move that straddles a failover is undone, and made again.

**Attempt to break it.** An independent tester brought back a rotten datanode among three machines and lost nothing, and a rebalance under load still ended. But if a good holder is away for 7 s just then, or the good copies share a machine, they are still deleted for unread ones, and 433 to 815 of 12,000 blocks went with one more disk ([returning-copies-still-displace-good-ones](returning-copies-still-displace-good-ones.md)).

**Found by.** An independent tester of the core.
