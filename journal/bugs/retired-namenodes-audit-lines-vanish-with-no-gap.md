# A retired namenode's lines left the audit log with no gap

**Showed.** After the coordinator was replaced as the runbook says, `pactfs audit` had neither a line nor a `GAP` for a read that it had served.

**Cause.** The command asks the present namenodes, and nothing recorded that one had left. The runbook had its log copied after the retirement, when it is no longer asked.

**Fix.** From format 7 the commit that drops a namenode records its name and the time, and `pactfs audit` shows a gap up to then. The runbook copies the log first. Nothing is known of those that were retired in an earlier format.

**Test.** `the_audit_log_has_a_gap_for_a_namenode_that_has_been_retired`.

**Found by.** An independent test of the core.
