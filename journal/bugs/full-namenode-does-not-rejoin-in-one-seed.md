# A namenode that was full does not rejoin, in one seed of the simulator (open)

**Showed.** With `--open-files`, one of 500 seeds ended with a namenode still out of the view, 30 s after all faults were healed. `status` said that its disk was full. The other three went on committing, and no promise about data was broken.

**Cause.** Not known. It may be the simulator's own filling of that disk, and may be older than 0.8.0.

**Fix.** None yet.

**Test.** `scripts/simulate 382 --open-files` at `e1e766c0`. A seed tells its story only while the code stays the same.

**Found by.** The simulator.
