# Going back, and losing the site

An independent test of the three ways back, on the real programs, from the user documents and the runbooks. It ran on one machine, with debug builds from about `1bbcd158` and `f4038e0a`.
No trial lost confirmed data that a runbook promises to keep.

Trees were compared through a mount and `ls -lR`: bytes, holes, modes, owners, both times, extended attributes, links, numbers of copies and coding.
The test tree had sparse files of up to 1 TiB, edited clones, set-id modes, odd names, times before 1970, a FIFO, and owners who were over their quotas.

## Found in `backup`

| find | state |
|---|---|
| A whole restore that is given up leaves its draft, as the runbook's step 3 can. Later points held that draft, passed `verify`, and could not be restored whole. | Mended, and tried again. |
| An interrupted restore that was run again after a newer point discarded its draft, and restored the newer point. | Mended, and tried again. |
| Restoring `/home/ada/run` made the missing `/home/ada` with mode 755, so another user could read what had been private. | Mended, and tried again. |
| Without a key, one point's file copied over another's passed `verify`, and `--point` gave the other's bytes. | Mended, and tried again. |
| Two names of one symbolic link come back as two links. | Documented. |
| A target on the cluster's own mount is accepted, and `status` shows it as a backup. | Documented. |

## Found elsewhere

None of these loses a live file.

- **A namenode on its disk from before a restore is not always ignored.** When all three started and one had such a disk, there was no coordinator until it was emptied, as `status` advised. Stopping it did not help within 5 s.
  It gave the others' "batches" as 115,165,570,963,718, which is no count.
- **`admin restore --finish --force` deletes a snapshot whose blocks are on datanodes that are only down.** The command warns of it. The runbook's row for lost files does not.
- **Shedding is slower than a very fast schedule.** With a snapshot every 2 s and full disks, nine of ten writes in 22 s were refused while 590 MiB of 700 were pinned.
- After the races below, `prune --keep 1` left 390 MB for a point of 8 MB. Whole packs stay by design, but that cause was not checked.
- `snapshot diff` does not list a file whose count of links alone has changed. `cp --at -r` drops a folder's coding, as well as its extended attributes.

## What held

| destroyed | trial |
|---|---|
| all namenodes | The runbook twice on one cluster, with a job running, `admin restore` killed seven times, and a revoked key. The tree and quotas were equal. Unfinished jobs failed, later ones were unknown, and both ran again rightly. |
| | Blocks coded, decoded and drained since the backup, with two of 16 datanodes down. Files whose only datanodes were down became whole after `--force`, when those returned. |
| | Three restores from two backups in turn, and then an old disk put back, which had the last write. |
| | A mount and workers left running. New opens showed the restored bytes, and writes to undone files gave `ESTALE`, as did an `fsync` of writes from before. An old descriptor still read what the kernel had cached. |
| the site | The runbook, with creates and restores killed at random. Three points were equal to their trees, but for the symbolic link above. |
| | 75 s of two creates and a prune, with 241 of them killed, beside transactions, renames, jobs and killed nodes. All 44 restored points had whole transactions and jobs, and every commit that was confirmed before them. |
| | 60,000 files, with the create killed 16 times and the restore 11 times. Two restores at once, with a namenode and a datanode killed. |
| | Each object of a target flipped, cut, emptied, removed or swapped, with and without a key. Only the swap above gave other bytes. |
| | Wrong keys, foreign folders, a target that was full or unmounted, and paths that were too long. A restore from blocks of 32 MiB into a cluster with 64 KiB. |
| | A cluster that was restored, or whose every disk was rolled back: `create` refused, and `--afresh` gave the right bytes. |
| a file | The runbook, and `cp -a` from `/.snapshots`, which gave an equal tree. Nine kinds of change there gave `EROFS`. A name that was used again showed the new snapshot. |
| | An open file outlived its snapshot and three namenodes' restarts. Closing a file or folder closed it in `/.snapshots` at once. Schedules went on through those restarts and `admin restore`. |
| | `snapshot diff` on 225 pairs after 325 random changes agreed with `--full`, and with the mount but for counts of links. Shedding spared the snapshots that were made by hand. |

## Once points used `snapshot diff`

The runbook for the site, the races (58 restored points) and the rollbacks held again, and so did `snapshot diff` on 282 more pairs.
After 687 random changes, 68 points were each restored into another cluster and compared, without counts of links. The only difference was the number of copies that one symbolic link reported, which has no blocks.
The damaged, full and absent targets, and the coded files, were not tried again.

## Not tried

S3, the systemd units, a cluster from `init`, batch scripts through a restore, a lost block during `create`, power loss on the target, more than 60,000 files, and any speed.
