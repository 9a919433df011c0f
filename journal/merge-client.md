# Merging the client and `transfer`

The client had 54 conflicts between `abba8b6` (the fixes) and `53304d3` (the work that was set aside). The layers are those of `53304d3`. Where both had changed one behaviour, the fixes won.

| subject | kept | removed |
|---|---|---|
| Full disks | A write fails at once, and a job's attempt is run again. A mount waits for the namenodes, by `waits_for_room`. | A second wait inside every client (`room_timeout`), and the guess at whose shortage it was. Its test, `a_shortage_is_laid_at_a_transactions_door_only_if_it_has_stored_something`, went with it. |
| Uploads | Renewed tickets, two congestion windows and the rules for slow links. Tickets still count stored bytes for quotas. | The choice of one holder that caches each part, which served direct writes. |
| Probing a datanode | The fixes' detector, which now also allows for its own process being late. | |
| Participants' memory | The pool that the worker passes in, where a long log waits. | `Options::participants_pool_bytes`. |
| Readers | One flag. The fixes' dropped the log of reads, and the other's cached locations and ended without a request. | |

The join protocol is version 3, since operations and answers have changed.

## Paths around the fixes' guards

- **Deferred steps were wrong for a final slash.** The fixes made `/d/a/` a path of its own, which cannot name a file. `NewFolders` took it for a vacant name, reported the step done, and the transaction then failed as unavailable. Such a path is now never deferred.
- **Cached reads and deferred steps are in a task's record**, since the tracker sits above both. `caching.rs` checks that with the datanodes paused.
- **The nine new operations** each have an arm in `trace`, where clippy now refuses a wildcard. The wildcards in `footprint` and `new_folders` stay: they give up a shortcut, which is safe for any operation.
- **`CloneAt` is refused to participants.** It can make a link, which the record could not follow, and it is sound only in the request that commits.
- **`may_write` named two operations**, and so missed holes. It now counts all that do not only read.
- **A job is not made stale by a change to an extended attribute**, as it is not by one to a mode. Marking such a record as partial was the other choice, but then any `cp -a` would bar resuming.
- **Write-behind** names no block before the final step, which passes the same guards as any other.
- **`export /`** includes `/.pactfs/removed`, by the function that `get -r /` uses.

## `import` and `export` compare bytes

All files of one commit have one time, so two of equal size that had swapped names passed for unchanged.

| option | verdict |
|---|---|
| Record each file's version beside its local copy | It spares the reading, but needs a side file or extended attributes, cannot see a damaged copy, and does nothing for `import`. |
| Keep a hash of each file in pactfs | The local side must still be read, and every write would have to clear the hash. |
| Compare the bytes of files whose sizes and times are equal | Chosen. It has no state that could be wrong. A second run reads both trees, unless `--trust-times` is given. That cost was not measured. |

`cp --at -r` copies every file of a draft again, since sharing blocks is cheaper than reading them. A local file also counts as changed during its import if its ctime has moved.

## A stream knows its version

A joined stream used to check, after each window, where its file's first byte lay. That cost a request, read the file's size, and missed a file that begins with a hole. A stream in the owner's own process had no check.

Only its own transaction can change what a stream sees. So each `Located` now names the inode, how many edits the transaction has made to it, and the last of those that rewrote the range. A window fails if that came after the stream's first window. Whole reads that take several rounds are checked in the same way.

A plain count of rewrites would have been less code. But it fails a program that patches bytes behind its reader, which works in `abba8b6` and gets the right answer.

Side reads and the cache do not know the count of edits. So a stream's first window is never short enough for them, unless it is the only one.
