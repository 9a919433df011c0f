# Two transactions that each counted two links removed both

**Showed.** Each removed its own name only if the file had another. Both committed, and the file was gone.

**Cause.** Counts of links were exempt from validation, which no document said.

**Fix.** A count [rests on facts](../validated-fields.md) that the commit validates: the file gains no name, loses none, and no folder above one moves or goes.

**Cost.** The kernel is told a count at each lookup, so two transactions' mounts that link or unlink the same file conflict.

**Test.** `fields::of_two_that_count_two_links_and_remove_one_each_the_later_conflicts`, in the namespace.

**Found by.** An independent test of transactions, on `caa620de`.
