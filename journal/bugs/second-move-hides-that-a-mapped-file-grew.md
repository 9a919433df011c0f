# A mapping of a file that grew and then changed got `SIGBUS`

**Showed.** A program read a new header through its mapping, and died at the page that this named. That took 2 of 120 runs on a busy machine.

**Cause.** A `READ` waited for the kernel to get the new size only if the node's last move had made it larger. A second move, of the same size, could come before the kernel had the first one's.

**Fix.** The node remembers that it has grown until the kernel has shed all of its moves. In 480 runs none died, though 97 met that case.

**Cost.** None beyond the wait that was meant.

**Test.** `mount::like_a_disk::a_mapping_that_shows_a_new_versions_bytes_has_its_size`, which failed as above.

**Found by.** The tests, on a busy machine.
