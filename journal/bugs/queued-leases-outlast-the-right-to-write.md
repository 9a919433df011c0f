# A user who had lost the right to write a file was still given its lease

**Showed.** A user held a file's lease and asked for it again in another session. The file was then closed to her, and she got the second lease all the same. Each holds up the owner's writes for 20 s, and she may have 20,000 sessions. An independent review found it.

**Cause.** The right was checked when the request arrived, and not when it came to the head of the queue.

**Fix.** The file's own mode is checked again, by its inode, as the lease is given. Closing only a folder above it does not end requests that are waiting.

**Test.** `a_lease_is_not_given_to_one_who_lost_her_right_while_she_waited`, in `crates/cli/tests/program/hostile/leases.rs`. It failed without the fix.

**Cost.** None.

**Attempt to break it.** None yet.
