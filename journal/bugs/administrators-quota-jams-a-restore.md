# The administrator's quota kept a restore from finishing

**Showed.** The administrator owned as many files as their quota allowed. After a restore of the metadata, `admin restore --finish` was refused for that quota, with `--force` too. `quota set` and `rm` waited for the restore, so the cluster stayed read-only. `admin accept-rollback --yes` did the same.

**Cause.** Both commits make a folder that notes the schedulers' new term. They run as the caller, and only nodes were exempt from quotas. By reading, 20,000 named snapshots refused `--finish` too.

**Fix.** Those two commits pass the quotas and the bound on snapshots. What they make still counts. No folder's quota can cover it.

**Test.** `no_quota_keeps_a_restore_from_finishing_or_a_rollback_from_being_accepted`.

**Found by.** An independent test of the operator's tools.
