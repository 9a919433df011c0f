# A hung disk stopped its machine's sound ones

**Showed.** With one disk of eight hung, and files read that were not cached, every write in the cluster failed.

**Cause.** Reads from the page cache ran on four threads that all disks shared. `RWF_NOWAIT` starts readahead on a miss, and sleeps once the device's queue is full. A hit could wait too, to note the time of access.

**Fix.** Each disk's tasks have two threads of their own. Files are opened with `O_NOATIME`. A read from the cache that does not return counts as the disk being busy, so the disk is named. A connection's writer, which is still shared, reads only what it has just found cached. [The options](../waits.md#a-hung-disk).

**Cost.** Two threads for each disk, and a hop between threads for each request to a process with several. That was not measured.

**Test.** `a_task_that_is_stuck_in_a_system_call_holds_up_no_other_part_and_not_the_end_of_its_own` and `a_read_from_the_cache_writes_no_time_to_the_disk`, in `host`. They were written with the fix and not run without it. The reproduction, with a real hung device, failed before and passes.

**Found by.** An independent test of blocks and datanodes.
