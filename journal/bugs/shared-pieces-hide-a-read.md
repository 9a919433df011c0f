# A script's read of a large file could leave no audit line

**Showed.** One user's script read a private file of 6 MiB. Another user's script then opened it with `O_RDWR` on the same worker, and read all of it. The audit log had no line for the second user. It was never released.

**Cause.** A read is logged when its bytes are located. An open does that only if it is read-only, and every read was answered from the pieces that the first script had fetched.

**Fix.** A pin uses no shared piece until a namenode has located bytes for it.

**Test.** `a_scripts_read_is_in_the_audit_log_even_if_another_users_script_has_fetched_the_bytes`, which failed without the fix.

**Cost.** The first read of such a descriptor goes to the cluster.

**Found by.** An independent review; see [leases-0.8.0](../reviews/leases-0.8.0.md).
