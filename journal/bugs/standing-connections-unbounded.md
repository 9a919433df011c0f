# Workers' standing connections could swamp a machine with many disks

**Showed.** By arithmetic, 1,000 workers held 36,000 descriptors and 1.1 GB at a machine with 36 disks.

**Cause.** Each worker kept a connection to each disk, up to 1,024, whatever its own limit on open files.

**Fix.** A worker keeps at most four to one machine, and by default uses at most a quarter of its own limit.

**Cost.** The first read from a machine's other disks needs a handshake. That was not measured.

**Test.** `a_machine_with_many_disks_gets_only_a_few_standing_connections`, which was not run without the fix. The bound by open files has no test.

**Found by.** An independent review of the night's changes.
