# A user who had lost the right to write a file was still given its lease

**Showed.** A user held a file's lease and asked for it again in another session. The file was then closed to her, and she got the second lease all the same. Each holds up the owner's writes for 20 s, and she may have 20,000 sessions. An independent review found it.

**Cause.** The right was checked when the request arrived, and not when it came to the head of the queue.

**Fix.** The file's own mode is checked again, by its inode, as the lease is given. A request that has waited also looks its path up again, in case a folder has been closed.

**Test.** `a_lease_is_not_given_to_one_who_lost_her_right_while_she_waited`, in `crates/app/cli/tests/program/hostile/leases.rs`. It failed without the fix.
`one_who_loses_the_right_to_write_while_he_waits_gets_no_lease`, in the namenode's `service.rs`, moves the file into a closed folder. An earlier form, which changed the file's mode, was seen to fail.

**Cost.** One more lookup for a lease that was waited for.

**Attempt to break it.** Another independent review found the same bug, and added the second look at the path. An independent review found no way to a lease without the right. But [the queue itself was too long](abandoned-lease-requests-hold-the-coordinator.md).

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md) and [security-fixes](../reviews/security-fixes.md).
