# `cp -p` on a mount opened a file to the wrong group

**Showed.** A user was in `lab` and `patients`. After `cp -p` of a file with mode 640 and group `patients`, the copy had mode 640 and group `lab`, whose members could read it.

**Cause.** The mount showed every group that the machine did not know as the caller's own, and a transaction's mount did so for all groups. So `cp` saw no group to preserve.

**Fix.** No two groups share a number. A user namespace has only one, so there a file of any but the user's first group shows no group rights beyond everybody's.
A copy into a set-group-id folder takes that folder's group there, so a `chmod` that opens a private file of another group gives it only what everybody gets. See [the rules for copies](../closed-copies.md).

**Test.** `a_copy_that_preserves_the_mode_opens_the_file_to_no_other_group`, `a_mount_that_hides_groups_and_acls_gives_a_copys_rights_to_neither`, which failed before, and those in `mount/src/groups.rs`.

**Cost.** One request when a mount starts, for the user's first group. In a user namespace such a private file can be opened to its group only by `pactfs chmod`.

**Found by.** An independent review of the mount.
