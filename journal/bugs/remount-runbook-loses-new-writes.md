# The runbook for an unmounted disk threw away what had been written since

**Showed.** Two datanodes took acknowledged writes on empty folders. The runbook had the operator restart each on its real disk,
and those writes were gone.

**Cause.** The runbook overlooked that the empty folder is a working disk too. A datanode cannot refuse it, since a replaced disk
is empty as well.

**Fix.** The runbook drains each such datanode first.

**Test.** `disks_that_were_not_mounted_are_put_back_as_the_runbook_says`, in `crates/app/cli/tests/program/datanode_disks.rs`, runs
the runbook's own commands. It failed on the old runbook, but only because that shows none. The reproduction then passed.

**Cost.** The procedure takes as long as the drains.

**Attempt to break it.** An independent review reran the reproduction, which passed. It followed the runbook for two datanodes in
different racks, under load and with a transaction open, and lost nothing.

**Found by.** The independent reviews of `e9bd3a6`.
