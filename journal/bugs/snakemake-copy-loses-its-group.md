# In a Snakemake rule, `cp -p` does not keep the group

**Showed.** A copy of a file of mode 640 has that mode, but the submitter's usual group, whose members can then read it.

**Cause.** An overlay in a user namespace can change only files whose owner and group are mapped there, so the snapshot shows all as the task's own. `cp -p` then has no group to keep.

**Fix.** None. `cp -p` copies no extended attribute, so its result cannot be told from a file that the rule wrote.

**Left to try.** An independent test refuted the claim that no rule can decide it. `cp -p` reads its source's `system.posix_acl_access` and `cp` does not, though nobody has checked that this reaches the worker. A copy that is no declared output keeps its source's time. And the leak can be closed without deciding, by withholding group rights from a copy of another group's file, as `take_after` does. Showing true groups takes a mapping that only root can make.

**Test.** `test_a_copy_by_cp_p_keeps_its_group`.

**Found by.** Reading, while [its family](snakemake-rule-changes-files-group.md) was mended.

**Other ways.** An independent test showed the same for a file that is renamed and then replaced by `sed -i`, or copied back to its old name. The second is fixed, since the renamed file still names its origin. After the first, the overlay ends as it would after a copy.

**Ended in 0.8.0.** Rules run on [a mount of their transaction](../snakemake.md#a-mount-in-place-of-the-overlay), and the overlay is gone.
