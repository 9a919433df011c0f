# A commit's wait for memory used up its timeout

**Showed.** A datanode restarted after a transaction had stored its bytes. The commit then waited 15 s for the coordinator's memory, with `--timeout 10s`. It was aborted with "too few datanodes are in service", though all were. With enough memory it committed.

**Cause.** `send_commit` set its deadline before the request, and the wait did not renew it. So it gave up at the first `NeedCopies`.

**Fix.** Only the time that is spent on making copies counts, so no wait of any kind at the coordinator does.

**Test.** `a_commit_that_has_waited_past_its_timeout_still_renews_its_receipts`.

**Found by.** An independent test of transactions.
