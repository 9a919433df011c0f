# `wait-safe` passed over a datanode whose disk was dead

**Showed.** Every read and write gave EIO, but the idle process went on reporting. `wait-safe` passed, the operator replaced
another disk, and data was lost.

**Cause.** Reports and inventories came from memory alone.

**Fix.** Every 5 s a datanode writes and syncs a small file, and stops if that fails for any reason but a shortage. A survey also
orders a probe of each datanode, and waits for it: the same write, and then a reading of every segment's table and last chunk.

**Test.** `an_idle_disk_that_is_dead_halts_the_store_and_a_full_one_does_not`, in `crates/data/datanode/tests/datanode/store.rs`, calls
a function that the old code lacks, so it was not seen to fail. `wait_safe_notices_an_emptied_folder` and
`wait_safe_notices_segments_that_were_cut_short`, in `crates/app/cli/tests/program/datanode_disks.rs`, go through the same probe, and
failed without the fix. The reproduction then passed.

**Cost.** Orders and reports each have a new field. An idle disk gets two fsyncs every 5 s, so it never spins down. Each
`wait-safe` reads about 100 KiB for each segment.

**Attempt to break it.** An independent review reran the reproduction, which passed. With the probe's errors ignored, the store's
test failed. With an idle datanode's filesystem frozen, `wait-safe` waited and named it.

**Found by.** The independent reviews of `e9bd3a6`.
