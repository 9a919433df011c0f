# With `--max-age`, a link that another client replaces gives `ESTALE`

**Showed.** One mount replaced the link `current` by a rename, back to back. On another, with `--max-age 1s`, about 4 in 100 calls to `open`, `stat` or `readlink` through it got `ESTALE`. 0.6.0 has it too.

**Cause.** `read_link` calls `check_trusted_name` on the kernel's second try too, though that lookup asked the cluster. `link` does not. The trusted name uses up the first try, so one swap during the second is enough.

**Fix.** [Leases on folders](../folder-leases.md) have replaced `--max-age`, and `check_trusted_name` has gone with it.

**Test.** `a_link_that_another_mount_keeps_replacing_always_leads_somewhere`.

**Found by.** An independent test of the fixes to the mount's leases.
