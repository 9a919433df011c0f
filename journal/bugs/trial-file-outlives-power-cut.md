# A datanode that had been sick kept 1 MiB of its disk for good after a power cut

**Showed.** The simulator's seed 600495 ended with "dn2's copies take 24576 bytes, and its files 1007616".

**Cause.** A sick datanode times its disk by writing the file `trial`, syncing it and removing it. The removal is not synced, so a power cut brought
the file back. Only the next trial would have removed it, and the datanode was well again. No space of any block was lost, and never more than this one file.

**Fix.** A datanode removes that file when it starts. The file `probe` needs no such care, since it is replaced every five seconds.

**Test.** `datanode/tests/datanode/leftovers.rs`, which failed without the fix. With the fix the seed told the same story, up to the check that had failed, and passed.

**Cost.** None.

**Attempt to break it.** An independent review put a file called `trial` in a killed datanode's folder, and the next start removed it. A folder of
that name did not stop the start. It cut no power.

**Found by.** The simulator.
