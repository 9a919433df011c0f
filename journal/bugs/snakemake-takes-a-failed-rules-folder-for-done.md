# Snakemake took a failed rule's folder for done

**Showed.** A rule's log lay in its `directory()` output. After it failed the folder existed, so the next run skipped the rule and gave a wrong result.

**Cause.** The executor made the log's folder, and stored the log, outside the rule's transaction.

**Fix.** It makes nothing at or below an output. Such a log, unless the job has removed it with the output, goes below `.snakemake/pactfs`, and the error says where. That covers a log which is the output, and an output in a folder of logs.

**Cost.** None.

**Test.** `test_a_failed_rules_log_does_not_make_its_output`, whose first form failed before, on the error's words. The script failed on the folder.

**Found by.** An independent test of the Snakemake plugin.
