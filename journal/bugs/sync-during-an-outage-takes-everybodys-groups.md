# `user sync` took everybody's groups during an outage

**Showed.** With the directory down, it gave each user a number for a first group, and exited 0.

**Cause.** Its guard counted only revocations.

**Fix.** It also refuses if over a tenth of the users, and at least two, are in groups that the machine no longer knows. Below that, a first group that has only lost its name is kept, [until a run with `--force`](sync-needs-force-for-ever.md).

**Cost.** Removing or renaming a large group takes `--force`.

**Test.** `a_directory_that_has_lost_its_groups_changes_nothing`, which failed before.

**Found by.** An independent test of rights.
