# The way back to a cut commit worked only once

**Showed.** The runbook was followed twice on one cluster. The second time its `cp` overwrote a segment of the backup, and the cluster started without the commit. It takes restored namenodes twice in a cluster's life.

**Cause.** The copy's segment number is fixed, and its sums cover that. After one recovery, that namenode numbers its segments from there.

**Fix.** Open. The runbook now says to use another namenode's backup the second time, which brought the commit back in four runs of four. If none is as new, there is no way yet.
Numbering the copy by its log's epoch might mend that, and has not been tried.

**Test.** `bugs/open/second-cut-file-is-not-recovered` is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of recent fixes.
