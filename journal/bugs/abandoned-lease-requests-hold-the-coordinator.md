# Requests for a lease kept the coordinator busy long after their sender had gone

**Showed.** A user asked 90,000 times for the lease on a file that she could write, and gave up. Three of the coordinator's processors were still busy half a minute later, and an administrator's request for that lease got no answer in 15 s. Commits to another file waited 0.2 s at most. An independent review found it.

**Cause.** Each request that leaves a file's queue wakes all the others, and their number had no bound but that on a user's memory.

**Fix.** A user has at most 1,024 such requests under way. Any more are told to come back, as in overload.

**Test.** `only_so_many_of_a_users_requests_wait_for_leases`, in `crates/meta/namenode/tests/service.rs`. Without the fix nothing is refused, and its first form was still waiting when it was stopped.

**Cost.** A user's mounts wait for at most 1,024 leases at a time. Leases that are held do not count.

**Attempt to break it.** An independent review had one user's two mounts map 1,300 files. It stopped the mount that held the leases for 6 s, while 1,300 threads stored through the other. All waited, and went on within 0.6 s of its return. Every `msync` succeeded, and every file had both stores.
The refusals were not counted. By reading, the client sends a refused request again until its `--timeout`, and the mount then goes on as it does whenever no lease can be had, with `ESTALE` for what is stored. The test passed three times on two processors, and its sessions last 600 s.

**Found by.** An independent review; see [security-fixes](../reviews/security-fixes.md).
