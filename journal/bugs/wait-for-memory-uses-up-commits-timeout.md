# A commit's wait for memory uses up its timeout (open)

**Showed.** A datanode restarted after a transaction had stored its bytes. The commit then waited 15 s for the coordinator's memory, with `--timeout 10s`. It was aborted with "too few datanodes are in service", though all were. With enough memory it committed.

**Cause.** By reading, `send_commit` sets its deadline before the request, and the wait does not renew it. So it gives up at the first `NeedCopies`.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/wait-for-memory-uses-up-commits-timeout).

**Found by.** An independent test of transactions.
