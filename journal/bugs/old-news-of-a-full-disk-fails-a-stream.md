# A write failed for want of room that had just been found again

**Showed.** In the simulator, one of five datanodes was full for under half a second. Just afterwards three others were killed, and written off at once. A task's stream failed with "fewer than 2 datanodes have room".

**Cause.** The coordinator refused a new ticket on the full one's last report.

**Fix.** A writer that has lost a datanode asks again for 5 s before it believes that. An independent test then showed that a stream's next stretch, and any new write, still believed old news.
So every writer now asks again for 2 s, or a quarter of its timeout. A client that goes on being refused waits only once.

**Cost.** Such a writer hears of truly full disks 5 s later, and any other 2 s later.

**Test.** `a_stream_survives_a_fault_at_any_point_of_a_block`. At `c6eb6141` its seed 88 fails, and passes with only this change. On other commits that seed may tell another story. `a_write_finds_room_that_was_made_a_moment_ago` has the other writers.

**Found by.** The simulator.
