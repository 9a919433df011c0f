# A task's `cp -p` published a file to the wrong group

**Showed.** A file of mode 640 and group `patients`, copied from `data` or the mount to the `outputs`, could be read by the submitter's first group.

**Cause.** `data` showed one group, with the true group's rights. From the mount, the account could not give the true group to a local file. Outputs were all stored with the first group.

**Fix.** `data` shows only what everybody may do. A task's account is in the submitter's groups, by stand-ins, and an output keeps such a group. See [the rules for copies](../closed-copies.md).

**Cost.** A copy from `data` is closed to the original's group too.

**Test.** `a_tasks_copy_among_its_outputs_is_open_to_no_other_group`, which failed before.

**Found by.** An independent test of rights.
