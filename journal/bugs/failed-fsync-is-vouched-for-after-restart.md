# A namenode vouched for a record whose fsync had failed

**Showed.** One write failed on each namenode's disk. Each stopped, was started again, and acknowledged new commits. After a power cut within 5 s those were lost, and the cluster never served again.

**Cause.** After a failed fsync Linux keeps the pages in its cache, marked clean. The next process synced the segment, which wrote nothing, and read the record from that cache. The start after that found a gap, and set the whole log aside.

**Fix.** `open_durable` syncs a file and then drops its cached pages. The log, the promise and the store are opened with it.

**Cost.** A namenode that restarts reads its log from the disk, and begins with none of its store in the kernel's cache.

**Test.** `a_restart_vouches_for_no_batch_or_promise_that_only_the_cache_has`, in the replica, models that cache.

**Found by.** An independent test of the core, on `caa620de`, with ext4 on a disk that fails on demand.
