# Two workers on one machine gave two users the same account

**Showed.** With the same `--task-accounts`, as the unit gives them, one user's task joined another's transaction and read her private file.

**Cause.** Each worker kept its own table, and began at the first id.

**Fix.** One table for the machine, `/var/lib/pactfs-accounts`, which workers change under a lock. A name keeps its id for good. A lock on
each entry keeps a namesake from another cluster out of an account that a running worker uses.

**Test.** `another_worker_or_a_new_scratch_disk_hands_on_no_account` and `namesakes_in_two_running_clusters_get_different_accounts`, both
seen to fail without the fix. The reproduction now exits 0.

**Cost.** A worker with accounts must be able to write to `/var/lib`. The table in its scratch folder is no longer read. Namesakes in two
clusters that share a range, and run one after the other, share an id.

**Attempt to break it.** An independent review reran the reproduction, and found that [a restart could hand on a namesake's
account](namesake-takes-over-an-account.md). That is fixed. Three fault checks side by side had also used up their fixed range, so each now
draws its own.

**Found by.** The independent reviews of `e9bd3a6`.
