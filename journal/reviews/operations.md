# What goes wrong where the operational features meet?

This is an independent review of what came after `90bbd2f`: backups, revocation and warrants, quotas, the audit log, formats, catching up by copying the store's file, `mount --all-users`, and `import`,
`export` and `cp --at`. They were written at the same time, so we looked hardest at the places where two of them meet. We read the code, and then tried it on real processes.

We found no lost data. We found two wrong answers, a way past a folder's permissions, a way to exhaust the coordinator's memory and two ways past the audit log. All are mended but one of the last two.
Nearly every one lay between two features, each of which was right by its own tests.

## Found and mended

Each has a test. All but the last were seen to fail on the program from before the mend; the last we saw by hand.

**`export` left old bytes, and called them unchanged.** Times keep no history, so a file that has been written since a snapshot shows its newest time, less a second. Two snapshots therefore show the same
time. With a file overwritten in place on each of three days, `export --at .backup-monday` and then `--at .backup-tuesday` into one folder printed "1 unchanged" and left Monday's bytes. Such a time is now marked as a guess,
and never makes a file count as unchanged. Backups also keep their files' times now, as named snapshots do. That costs what a named snapshot costs, a small row for each file that is moved, removed or first changed, and we did not measure it.

**`cp --at -r` mixed two snapshots, and exited 0.** Each of its requests finds the snapshot by name. When `latest` was deleted and made again meanwhile, the copy had 149 new files and 1 old one. It now checks before
publishing that the name still means the same snapshot. Backups are not listed among snapshots, so one that is deleted and made again under its name during the copy is not noticed.

**An administrator's `import` could be made to link a closed file into a user's folder.** Hard links are made last, and by path. The owner of the destination could meanwhile replace the first name with a symbolic link to
a readable file in a closed folder, and then read that through the second name. Every other step had its `Expect`. This one now checks the first name's folder and file too.

**One query made the coordinator use 1,774 MiB.** A read through a short link takes a few bytes on the wire, and its resolved path of 4 KiB in the audit trace. Answers were bounded, and the trace was not. A request's steps
now stop at 16 MiB of reads and refusals.

**`cp --at` hid its source from the audit log.** A link was resolved in the snapshot by another transaction, whose trace was thrown away. So `audit --path` did not find the copy. The line now has the real path.

**A leaver could not be revoked again after a restore.** The key of someone who was added after the backup works once the nodes have restarted, and the runbook says to repeat the revocation. But `user revoke`
answered "there is no user called that". It now takes `--force`, and its refusal says so. We kept the refusal, since it is what catches a mistyped name.

**`cp --at` could not read a backup**, which is the first thing that an administrator would try for a removed tree. It shared a check with `snapshot create` and `delete`.

**After `user set` took a group away, every `open` on that user's mount failed with `EIO`** until the next renewal, up to 2 s later. The session had been ended, as it must be. Changes began again in a new one, but
the transaction that only reads did not. It does now.

**A tree whose sparse files add up to more than 64 bits stopped `cp --at`**, in a build that checks for overflow.

## Tried and held

One script ran all of the following together on a cluster of 3 namenodes, 5 datanodes and 2 workers, four times, for 240 s in all. It recorded every request and answer, and checked them against a model. It is not in the repository.
The first run was before the mends, the second and third after most of them, and the fourth after all. The last two also filled the log, so that emptied namenodes fetched a checkpoint 14 times while backups were being made.

Meanwhile the coordinator was killed 28 times and paused 5 times, a namenode's disk was emptied 25 times, and other nodes were killed 20 times.

| what ran | how much | what was checked |
|---|---|---|
| Six clients of two users wrote, cloned, appended and removed, against a user's and a group's quota. | 41,918 commits, and 16,688 refusals | Usage was never seen over a quota, and at the end it equalled the sum of the files. Every byte matched the model. No removal was refused. |
| Two users were added and revoked over and over, with a transaction open, requests under way, and for one of them a job. | 208 revocations, and 11,582 later requests | None of those requests succeeded. The open transaction never committed, nothing appeared or was published afterwards, and no old key worked beside the new one. |
| `import`, `export` and `cp --at` were killed with SIGKILL and run again. The original was overwritten in small pieces and removed, and the snapshot deleted, also during the copy. | 82 kills, and 67 trees compared | Each tree was absent or whole, with its bytes, modes, times and counts of links. |
| A job with `keep_going` failed, and was resumed under a new warrant. | 175 jobs | Each published, with every task's file. |
| Backups were made and deleted without a pause. | 122 | Each passed `backup check`. None of these was restored. |
| The audit log was compared with the files whose creation was acknowledged. | 16,898 | Each had a line, or lay in a gap that the log reported. Two thirds were in gaps, with so many namenodes' disks emptied. |

After each run `fsck` was healthy, the name-replicas agreed, and no node had stopped by itself.

By hand, these held as well:

- A restore brought back the backup's quotas, usage and revocations, and enforced them. The audit log showed the gap.
- `cp --at` was refused by a quota, and a backup was refused to a user. Three files of the largest size did not upset usage, `quota list` or `du`.
- On a mount for all users, another account could not read, link, move or truncate a private file, also while its owner held unflushed writes. The mount's own key could do nothing.
- On that mount, a write past a quota failed at `fsync` and `close`, and could not be read back. An open file could be removed while over quota. A revoked user's open file could no longer be read.

## Left as it is

The worst come first.

1. **Any user can flood the audit log, and read unrecorded meanwhile.** Four `pactfs batch` processes read a 4 KiB path through a link, and wrote 242 MB of log in 4 s. Of 40 reads of another file by the same user in that time,
   22 had no line. The log did show gaps, as it promises. A mend needs a share of the buffer for each user, with that user's reads waiting when it is used up. That gives up "no read waits for the log", and the flood could still push old records out.
   It needs measuring against the read benchmarks, for which there was no time. The documents now say so.
2. **A restore during a pending upgrade finalizes it.** Empty namenodes make a filesystem in their newest format, and within seconds the datanodes mark their folders with it. No data is lost, but the way back is, just when a bad
   upgrade is the likeliest reason for the restore. A coordinator makes its filesystem before it has heard any datanode, so there is no small mend. Both runbooks now say to start the empty namenodes on the old release.
3. **Any user, even a revoked one, can block a restore** by making a file in the empty filesystem, which knows no revocations. The restore is then refused until that file is removed. The runbook says to stop users' work first.
4. **One user's tree can stop an administrator's `export`**, if renames have made it deeper than a path can name. A huge sparse file would be written out as zeros.
5. **A quota's refusal is reported as a conflict if a failover loses it.** The script's check that nothing conflicts failed for this 13 times, each while a namenode was being killed or paused. Nothing was changed, and a retry is answered rightly.
6. **A refusal on the way through a link is logged under the link's path**, so `audit --path` of the closed folder does not find it.
7. From reading only: a file that is removed while a backup is being written shows the time of its creation there, which is not marked as a guess. And a large read outside any transaction may still fail with `expired` in the 2 s after its user has left a group.

We did not try partitions, power cuts, full disks or a revoked node under load. We read the code that copies the store's file, but not the packing of rows, and of the mount's own writes we tried only what is listed above.
