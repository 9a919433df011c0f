# A rule that was run again overwrote a rival's file

**Showed.** A rule and a colleague made one folder with different modes, and the same file in it. The rule ran again, over their file. So it did if a rival committed just after the check for clashes.

**Cause.** Two unlike new folders were excused, and nothing was checked once a commit had lost.

**Fix.** Such a folder is a clash. After a lost commit the worker [compares the paths again](../snakemake.md#when-a-rule-may-run-again), with digests that it took beforehand.

**Cost.** Each such task pins a snapshot during its commit, and reads back up to 128 small files. The new operation `ListChanges` is of format 9. A task that changed over 4,096 paths fails at any conflict.

**Test.** `test_a_rule_fails_if_a_path_that_it_wrote_leads_to_anothers_work`, which failed before. So did `test_a_rival_that_commits_between_the_check_and_the_commit_is_judged_alike`.

**Found by.** An independent test of the Snakemake plugin.
