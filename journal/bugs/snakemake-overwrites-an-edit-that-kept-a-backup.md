# A rule overwrote an edit that kept a backup

**Showed.** While a rule rewrote a file, somebody ran `sed -i.bak` on it, or replaced its folder. The rule ran again in silence, and their bytes were gone.

**Cause.** Clashes were judged by inode. The rule's file lived on unchanged as the backup, so there was only an ordinary conflict.

**Fix.** [They are judged by path](../snakemake.md#when-a-rule-may-run-again): each that the task wrote must still lead to the same version.

**Cost.** Such a rule fails.

**Test.** `test_a_rule_fails_if_a_path_that_it_wrote_leads_to_anothers_work`, which failed before.

**Found by.** An independent test of the Snakemake plugin.
