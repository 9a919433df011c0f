# Compacting sparse files

**The problem.** After 250,000 small writes with gaps between them, a file could no longer be copied, replaced or truncated. One commit may
copy about 98,000 extents and replace 200,000, and compaction could not join extents across a hole. Our tests of compaction only appended
to files or patched dense ones.

**The options.** Raising the limits only moves the cliff, and every commit waits for that work. Truncating in the background would not help
`cp`. So compaction now fills holes of up to 4 KiB with zeros, which compress to almost nothing.

**The catch.** Validation notices a truncate by counting the stored bytes in a range that was read. Zeros with an old version could make up for
bytes that a truncate had removed, and hide a conflict; a test shows it. So at first filled extents counted as newly written, which cost
[needless conflicts](bugs/filled-holes-make-false-conflict.md). Holes are filled only in files of more than 32,768 extents.

**Known gap.** A file with 100,000 pieces that are each more than 4 KiB apart still cannot be copied in one step, nor one with 200,000 truncated in one.
It can be read, removed, and truncated in stages.

## Filling without conflicts

Zeros can hide a removal in two ways: they may take the place of the removed bytes, or be counted in their stead.

| option | why, or why not |
|---|---|
| Record each file's last truncation | It takes a new format, and a truncation far away would still cost a reader of filled holes a conflict. |
| Check only that the last stored byte of a range is still there | It is exact for truncations. This was our wrong guess: a punch removes bytes from the middle. |
| Give the zeros the position of the file's last change | A file that is never left alone would never be filled. |
| **Date each hole by the row after it, and count against the snapshot** | Chosen. It is exact, and no stored byte changes its form. |

- **The date.** Every row has the position at which it was written. An extent that follows a truncation is new anyway, and a punch now rewrites the next row within 4 KiB. That position becomes the zeros' version,
  so they hide no removal even if compaction is wrong about which transactions are open.
- **The count.** Where a range had holes and a row has been rewritten since the snapshot, only the bytes that the snapshot stored are counted. If that snapshot has been pruned, the count falls short, which is a conflict.
- **Waiting.** A hole that is newer than some open transaction is left, and its file stays in the queue. We used to reject this, since the file could not be copied meanwhile. Copies and truncations of any size have been built since.
  What still waits for the filling is one transaction that overwrites more than 200,000 extents.

## The changed tests

Judged by a reader who did not write the change. `a_read_conflicts_exactly_if_it_would_now_read_differently` runs its 200 seeds as before, with the same draws and the same assertion. Only its new
mode, which fills holes, excuses a conflict, and only with a punch or truncation of the range that was read. `comparing_many_rows_may_take_longer_than_the_timeout` used to get ten tries, and now gets one. Both are as strict.
