# `user sync` needed `--force` for ever once a primary group was gone

**Showed.** The directory dropped the primary group of 3 users in 14. `user sync` refused, and said to give `--force`. That run passed, but every later one was refused again, so cron revoked no more leavers.

**Cause.** [The guard against outages](sync-during-an-outage-takes-everybodys-groups.md) keeps a first group that has lost its name, and did so under `--force` too. The next run found it missing again.

**Fix.** With `--force` those users get the group's number, as they did before the guard.

**Cost.** None.

**Test.** `one_forced_run_settles_that_a_primary_group_is_gone`, which failed before.

**Found by.** An independent test of the fixes to rights.
