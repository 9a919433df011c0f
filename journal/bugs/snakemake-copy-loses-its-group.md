# In a Snakemake rule, `cp -p` does not keep the group (open)

**Showed.** A copy of a file of mode 640 has that mode, but the submitter's usual group, whose members can then read it.

**Cause.** An overlay in a user namespace can change only files whose owner and group are mapped there, so the snapshot shows all as the task's own. `cp -p` then has no group to keep.

**Fix.** None. `cp -p` copies no extended attribute, so its result cannot be told from a file that the rule wrote.

**Why no rule can decide it.** `cp cohort out` and `cp -p cohort out` differ only in the time that they leave, and Snakemake then touches the output. On a disk the first has your group. Failing both would refuse every copy of a group's file, and showing true groups takes a mapping that only root can make.

**Test.** `test_a_copy_by_cp_p_keeps_its_group`, which is expected to fail.

**Found by.** Reading, while [its family](snakemake-rule-changes-files-group.md) was mended.

**Other ways.** An independent test showed the same for a file that is renamed and then replaced by `sed -i`, or copied back to its old name. The second is fixed, since the renamed file still names its origin. After the first, the overlay ends as it would after a copy.
