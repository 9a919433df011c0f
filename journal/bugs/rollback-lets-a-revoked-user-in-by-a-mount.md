# During a rollback, a revoked user could read through a mount for all users

**Showed.** While a rollback was pending, a user's own key was refused, but her account read her private files on an `--all-users` mount.

**Cause.** The namenodes looked only at the caller's key, and took her rights from the older rows.

**Fix.** Each query, and each request of a transaction, is checked by the user whose rights it has.

**Test.** `a_rollback_revives_no_revoked_key`. It now has her account in the older rows, and stores a file before the restore, so that the alarm does not rest on a report.

**Found by.** An independent test of the core.
