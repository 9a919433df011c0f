# Two appends to a missing file conflict (open)

**Showed.** In a fault run of three minutes, 14 transactions that only appended or wrote lost a conflict. Each appended to a file that no acknowledged commit had yet made. Nothing is lost.

**Cause.** Such an append makes the file, which counts as having found its name free.

**Fix.** None has been tried. The later commit would have to append to the earlier one's file, as makers of missing parents are merged.

**Test.** `bugs/open/first-appends-conflict`. The fault check passes over just this case, by `may_make_list`.

**Found by.** The fault check, once it [judged appenders' conflicts](../reviews/strict-checks.md).
