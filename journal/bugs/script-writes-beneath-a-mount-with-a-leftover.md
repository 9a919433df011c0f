# A script wrote beneath a mount whose folder had a leftover

**Showed.** One file in the worker's bare folder lifted [its cover](script-writes-beneath-the-users-mount.md), and a result went there.

**Cause.** Only empty folders were covered, so that a user could not hide what the supervisor needs.

**Fix.** Any folder is covered but those few: `/proc`, `/sys`, `/dev`, `/etc`, `/run/lock`, the worker's own and the site path.

**Cost.** A worker's own folder is closed to a script if its submitter has pactfs mounted at that path.

**Test.** `a_script_writes_nothing_beneath_its_submitters_mount`.

**Found by.** An independent test of the fixes to batch scripts.
