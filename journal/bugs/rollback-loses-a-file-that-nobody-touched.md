# A rollback loses a file that nobody touched (open)

**Open.** `bugs/open/rollback-loses-a-file-that-nobody-touched` shows it.

**Showed.** A table is written in 2,000 places and a log is appended to. The namenodes' disks are copied at once, and nobody touches either file again. After a rollback to those copies both are unreadable,
and accepting it deletes the only blocks that have their bytes.

**Cause.** Compaction and folding gather such files into new blocks, and free the old ones. A new block does not say which ranges of which blocks it replaces, so older rows cannot take it up as they do a copy that has moved.
It hits files that awaited rewriting when the disks were copied. `admin backup` is safe, since it pins its blocks.

**Tried.** No fix was built. The first option was run, with a named snapshot in place of new code. The others were only worked out.

| option | result |
|---|---|
| Keep replaced blocks for a time | While they were kept both files came back whole, at 4.6 MB pinned for 4.4 MB of files. Once they were let go both were lost as before. The cluster cannot know how old a copy of its disks may be, so this only moves the loss, and doubles the room of each rewritten file meanwhile. |
| Keep the new blocks at `accept-rollback` | Nothing could read them. Only the lost rows said what they hold. |
| Work the rewriting out again from the older rows | Where a run is cut depends on timing, and a block's checksum covers no range of it. A wrong guess would give a file another's bytes. |
| Store with each gathered block the ranges that it replaces | This would mend it. It needs a new record on datanodes that survives repair and coding, chains of such records for a block that is rewritten again, and a way to repoint extents, patches and snapshots' rows, which never change today. It was too large to build and test safely in the time. |

**So far.** `accept-rollback` names these files before anything is given up, so the operator can still look for a newer disk.

**Found by.** An independent test of the operator's tools.
