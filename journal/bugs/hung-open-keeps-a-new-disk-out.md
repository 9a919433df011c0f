# A disk that hung as it was opened kept its replacement from being served

**Showed.** With a FIFO in place of a folder's `owner`, a new disk at that path was never served.

**Cause.** The task of that path waited for the opening without end.

**Fix.** It also watches whether the path still leads to the same folder.

**Cost.** The hung thread stays. If even a `stat` of the folder hangs, the process must still be restarted.

**Test.** `a_disk_that_hangs_as_it_is_opened_is_swapped_without_a_restart`.

**Found by.** [Reading](../reviews/blocks-leads.md), and then a trial.
