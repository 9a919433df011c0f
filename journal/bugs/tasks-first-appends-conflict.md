# A task that appends to a missing file can lose a conflict (open)

**Showed.** A task appended to a file that did not exist, and another client made it first. The task was run again. Nothing is lost.

**Cause.** A task commits a record of what it wrote, which names the file that it made. So its file cannot be [merged](first-appends-conflict.md) with another, or that record would be false.

**Fix.** None has been tried. The job's staleness would have to follow merged files, as it does merged folders.

**Test.** [A script](../../bugs/open/tasks-first-appends-conflict).

**Found by.** Reading, while the same was fixed for other transactions.
