# Repair was too slow for the simulator's limit, from seed 7307277

**Showed.** The seed failed with "it never became safe to take a disk". One datanode had to fetch every block, two at a time, and
managed 3.6 a second.

**Cause.** A datanode that reported the end of its last fetch looked idle, so it was told to rest for a whole heartbeat. Its next
orders were ready a tick later, and waited.

**Fix.** A report that ends a fetch is answered with a rest of one tick.

**Test.** `a_datanode_that_has_just_fetched_is_not_left_idle_for_a_heartbeat`, in `verify/sim/src/scripts/repair.rs`, has that
seed's settings, 530 blocks and the same limit of 120 s. It failed without the fix, with the same words.

**Cost.** One more report at the end of each spell of repair.

**Attempt to break it.** An independent review only read the fix and its script, and found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
