# A rule's output of a corrected input passes for up to date (open)

**Showed.** An input was corrected while its rule ran. The output had the old content and a later time, so no run made it again. A local disk does the same.

**Cause.** A rule has snapshot isolation, so its reads are not validated.

**Fix.** Its receipt has the versions of its declared inputs. If one has changed, the executor [runs it again](../snakemake.md#inputs-that-change) before it reports success. The older output is visible until then. Undeclared inputs and the contents of folders are still not checked.

**Cost.** Three runs of `pactfs batch` for each job that has inputs. A rule whose input changes during three runs in a row fails.

**Test.** `test_a_rule_whose_input_changed_while_it_ran_runs_again` and the test after it, which failed before.

**Still open.** That is so for a file in an input folder, and for an undeclared one. [A script](../../bugs/open/rule-commits-stale-reads) shows it.

**Found by.** An independent test of the Snakemake plugin.
