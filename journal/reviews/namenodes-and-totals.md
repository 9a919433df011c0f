# Changing namenodes, catching up, and folders' totals

An independent tester used a development build of 0.4.0, on local clusters on one busy machine. **No confirmed data was lost, and no read or total was wrong.** Two commands said that nothing had changed when something had.

## What was found

| find | how to see it |
|---|---|
| `node join` and `node retire` can exit 1, which means that nothing changed, after a step has committed. A cold start then waits for a newcomer that its administrator believes was never added. | Kill both arbiters, run `node retire nn3`, and kill the namenodes while it waits. After a restart nn3 is no member, and `status` says that it is being retired. `see_through` passes on a later request's error as it is. |
| `import` and `cp -r --at`, refused by a folder's quota, say "Nothing was changed". They leave a draft that can fill that quota, and do not name it. | Copy 6,000 files of 100 bytes into a folder that may hold 300 KiB. The drafts kept 2,928 and 3,072 files. |
| If every node of a local cluster is killed during a join, it can wait for a newcomer that `cluster start` does not know. The join cannot be run again, since there is no coordinator. | Starting the newcomer by hand, from the file that the join wrote, mended it each of seven times. |

The first now exits 3, and the second names its draft. Each has a test. The third is left, and the runbook gives the way out.

## What held

In the first four rows three writers appended with the first client file, and a fresh reader looked for each confirmed line of one. All files were checked at the end. Every run ended with `fsck`.

| trial | how much |
|---|---|
| Joins and retirements, until no first namenode was left. Faults: the coordinator killed or paused, all nodes killed, both arbiters killed, the command killed, a disk emptied. Retired namenodes came back, and other nodes got their first files back. | 3 runs, 35 changes, 28 with a fault, 6,938 appends |
| A datanode, an arbiter, the scheduler and the worker were paused or dead while all three namenodes were replaced. A mount and `batch` were paused. Then only the three retired ones ran, and they neither answered nor committed. | 2 runs |
| Catching up by the log, with 50,000 files, under kills and pauses | 6 rounds |
| Catching up by a checkpoint, with about 185,000 files, from an empty or old disk. The source, the receiver, both or all namenodes were killed. The receiver then became coordinator, and served a listing of 5,000 files, a snapshot of them, and `du`. | 19 rounds, 19 kills during the copy |
| One disk was emptied, or put back to before every change, beside two namenodes that had been retired dead. The three did not serve. | 3 runs |
| `du`, `du --at` and `quota list` against `ls -lR`. Four racing writers renamed, cloned, truncated, linked and removed files and trees, and set further quotas. About half of the rounds had a failover. In 20, a tree of 18,000 files was moved in meanwhile. | 114 rounds, 11,400 transactions |
| A limit refused `mv`, `cp`, `ln`, and growth through a link elsewhere. Of 200 writes that raced across a failover, the 10 that fitted committed. Totals stayed right through open files moved or removed on a mount, a replacing job, and a restore. | 1 run |

The first trial of catching up never fetched a checkpoint, since the log still reached back to the start. It took five or six copies of 45,000 files to change that.

## Not tried

Partitions, power cuts that drop unsynced writes, full disks, several machines, upgraded clusters, users other than the administrator, and `du` while a count is certain to be running.
The transaction that was held open through a whole replacement had expired, so its check for conflicts was not reached.
