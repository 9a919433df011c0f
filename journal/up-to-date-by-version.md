# "Up to date" by version

## The problem

Up to 0.7.0 a job was up to date while nobody *else* had changed what it read. That was decided by comparing values, and then excusing the job's own changes.
A value misses a change that was set back, and each excuse needed its own record: of modes, of counts of links, of rights in snapshots, and of what lay behind a name that the job had made.
Ten open bugs came from that code, three of them wrong answers, and most had come with the fix for another.

## The options

| option | verdict |
|---|---|
| Record more values, such as the counts that each task saw | It ends one bug of the ten, and makes every task's record larger |
| Versions, compared with each task's own snapshot | It looks the most exact, but is wrong. `setup` writes a file, somebody overwrites it, and a map reads it: no version is newer than the map's snapshot, and yet a fresh run differs |
| **Versions, compared with the job's snapshot** | Chosen. A task records no version and no attribute at all. The cost is that a change between the job's start and a task's first read outdates the job needlessly |
| A file's ctime in place of its version | It needs no new operation, but rests on a clock |
| Asking by inode, as an administrator | It needs no paths, but a forged record could then watch anybody's files |

`Op::ExpectUnchangedSince` looks at when the store last wrote a name's row, and the rows of its inode, its extended attributes and its activity.
A deleted row has no version, so two things still go by value: a missing name and the names in a listing. That is sound, since the value is all that the task saw.
For the same reason, removing the last extended attribute now rewrites the inode's row.

Resuming was left alone, since it has to excuse the job's own changes. So the fold stays, and it is also what tells that a job changed what it read.
The one change is that rights in a named snapshot no longer bar resuming, as other rights never did.

## What it gained

- The three wrong answers end, two of them by "cannot tell". So do the two wrong answers about older records.
- A task no longer sends a row of attributes for each file and folder that it looked at, nor makes five more operations for each path that it reads with `--at`.
- Ending a job no longer reads the attributes of all its paths twice.

## What it costs

Five bugs in which a job was needlessly stale are not mended. They are now the rule, and it covers more jobs: any that writes outside its output through a mount, keeps a counter, or hard-links what it read.
I considered excusing the lookup that the kernel makes before it creates a file. But the second run of such a job finds the file, and would not be excused, so the verdict would depend on which run it was.

Until format 8 is in force the record cannot hold its position, so it is stored as incomplete, which 0.7.0 understands too.
