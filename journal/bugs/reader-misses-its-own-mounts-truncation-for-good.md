# A reader could miss its own mount's truncation for good

**Showed.** In about one try of fifteen, a log's reader kept the old bytes after `truncate`.

**Cause.** Its own node owed a move, and forgot that if the move met a growth.

**Fix.** Readers and appenders share [one node for a mount](../one-node-for-a-mount.md) until another client changes the file.

**Cost.** A mount that reads a log takes its lease to append to it.

**Test.** `mount::like_a_disk::random_calls_on_one_mount_are_answered_as_by_a_disk`, which failed before, though not by this race.

**Found by.** An independent test of the mount.
