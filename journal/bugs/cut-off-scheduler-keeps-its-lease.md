# A scheduler that was cut off from only the workers, or only the datanodes, kept its lease

**Showed.** No job ran while the cut lasted, though the standby reached everything. Cut off from the workers, it also gave up every running script.

**Cause.** A standby challenged only a holder that did not answer it.

**Fix.** A standby that workers have asked for 10 s to enrol them challenges the holder. Each scheduler dials a live datanode every 5 s, and a holder that fails three times in a row stops answering its standby. A standby that fails too leaves it alone.

**Test.** `so_does_one_that_is_cut_off_from_only_the_workers_or_only_the_datanodes`, in the simulator.

**Cost.** Each scheduler fetches the list of datanodes, and makes one connection, every 5 s.

**Found by.** An independent test with partitions.
