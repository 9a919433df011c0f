# `cp -p` on a mount opened a file to the wrong group

**Showed.** A user was in `lab` and `patients`. After `cp -p` of a file with mode 640 and group `patients`, the copy had mode 640 and group `lab`, whose members could read it.

**Cause.** The mount showed every group that the machine did not know as the caller's own, and a transaction's mount did so for all groups. So `cp` saw no group to preserve.

**Fix.** No two groups share a number. A user namespace has only one, so there a file of any but the user's first group shows no group rights beyond everybody's.
A copy of a file of the first group into a set-group-id folder still takes that folder's group there. A job's `data` folder is unchanged, which leaves [Snakemake's case](snakemake-copy-loses-its-group.md) open.

**Test.** `a_copy_that_preserves_the_mode_opens_the_file_to_no_other_group`, and those in `mount/src/groups.rs`.

**Cost.** One request when a mount starts, for the user's first group.

**Found by.** An independent review of the mount.
