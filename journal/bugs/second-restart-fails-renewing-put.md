# Two quick restarts of datanodes failed a large put at its commit

**Showed.** The datanodes restarted after a put had stored its blocks, and again while it renewed their receipts. It failed with "too few datanodes are in service", though all were live.

**Cause.** The time that renewing took counted against `--timeout`, so none was left for a second round.

**Fix.** The timeout starts afresh after each of a commit's first three renewals.

**Test.** `renewing_receipts_for_longer_than_the_timeout_leaves_time_for_another_restart` failed without the fix. The reproduction now exits 0.

**Cost.** A commit whose new receipts are never counted gives up later, by the time of three renewals.

**Attempt to break it.** An independent tester restarted two of three datanodes 1, 3, 6 and 12 times during the commit of a 300 MiB put with `--timeout 3s`, and once two namenodes as well. Each put succeeded and read back intact. With the two left dead, it failed after 4 s and published nothing.

**Found by.** An independent tester of recent fixes.
