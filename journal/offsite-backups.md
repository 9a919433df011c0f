# Backups outside the cluster

## The problem

A fire, or a bug that spoils every copy, lost everything. A tool such as restic can read the mount, but it sees each file at another moment, so it may save half of a job's output.
It also finds changes by size and time, and walks every name to do so.

## The design

A point is one snapshot. Blocks never change and their ids are never used again, so a range of a block that the last point has is not sent again, and nothing is hashed to find that out.
[The format](../docs/internals/backup-format.md) has the details.

| question | chosen | rejected |
|---|---|---|
| How are a point's names stored? | Copy-on-write B+ trees, so every point stands alone, and shares its unchanged pages. | A chain of deltas needs compaction before anything is pruned. A whole list each time costs the whole namespace. |
| How do `create` and `prune` keep out of each other's way? | A catalog that changes by compare-and-swap. | A lock must be broken after a kill, and its holder may be only paused. |
| How is a rolled-back or foreign cluster noticed? | A folder that each run makes in the cluster after its snapshot. | Positions are used again after a rollback. |
| How are large files uploaded? | Packs of 16 MiB, each by one request. | Multipart uploads leave parts behind when killed, and have limits of their own. |
| How does a restore appear whole? | It builds a draft, and renames it. | One transaction cannot hold a large tree. |

The rejected options were reasoned about, and not built. The price of knowing bytes by their block is that a file which is written again with the same bytes is sent again.

## Finding what has changed

The first version compared the whole snapshot with the last point's names. It now asks the cluster, as `snapshot diff` does. The comparison remains as the fallback, and as a daily check.
Before each point, 1,000 files at random places were replaced by 4 KiB. The others were clones of 100 bytes, 1,000 to a folder. The build's profile was `quick`, and other work kept the 32 cores at a load of 30 to 65.

| files | asking, three points | asking and then comparing, one point | the point that added the files |
|---|---|---|---|
| 110,000 | 0.51, 0.55, 0.49 s | 1.6 s | 3.4 s for 110,000 |
| 1,010,000 | 1.8, 1.5, 2.1 s | 11.6 s | 40 s for 900,000 |
| 4,010,000 | 1.8, 1.9, 1.9 s | 17.9 s | 104 s for 3,000,000 |

The cost levels off once each change has a folder and a page of its own. No comparison found a change that the cluster had left out. Ten million files were tried [later](#on-a-quiet-machine).
New names are saved at only 22,000 to 33,000 a second, since a round's steps run one after another. At that rate the first point of a billion files takes ten hours, besides its bytes.

Asking needs the last point's snapshot, which holds removed files' space until the next point. It expires after a week, so that a backup which has stopped does not fill the disks.

## What reviews found

| found | now |
|---|---|
| Folders' quotas were set after the tree was published, so a kill between the two lost them unseen. | They are set by the transaction that publishes. |
| A restore that was run again took a point that had been made meanwhile, which may hold the very damage. | The draft remembers its point. |
| Missing folders above a restored file were made with mode 755, which could disclose it. | They get their saved owners and modes. |
| A point that held an abandoned draft of `/` could not be restored whole. | That draft is left out. |
| Without a key, one manifest copied over another passed `verify`. | A manifest's id must match its name. |
| A stale listing could have shown `prune` an old catalog. | It reads the catalog again before it deletes. No test provokes this. |
| A server that ignores `If-None-Match` would break the compare-and-swap. | The first `create` tries to overwrite the label. No such server was tried. |

## S3

`scripts/test-s3` uses SeaweedFS 4.18. A bucket over its quota answers 500, and not with a code of its own, so every error but a few known refusals is a wait and an alert.
The script takes three minutes, most of them waiting for the server or for the alert about slowness, and so is not in the suite.

## Beside restic

`verify/peers/compare-backups` ran both alternately: restic 0.14.0 on the mount, and a `quick` build. The tree had 1 GiB of noise in four files and 2,000 files of 8 KiB, of which 100 then changed.
Both encrypted, and wrote to a local folder. Each restored tree was compared with the original. Other work kept the machine at a load of over 100, so only the large ratios mean much. There were two runs of each, and not three.

| seconds | first | later | restore |
|---|---|---|---|
| pactfs | 1.7, 2.9 | 0.16, 0.26 | 4.3, 5.1 |
| restic | 16.9, 9.6 | 7.1, 3.6 | 64, 37 |

One run with 20,000 small files and 1,000 changes, at a load of 20 to 35, gave 1.5, 0.23 and 5.2 s for pactfs. restic took 58 and 29 s, and its restore was stopped by a time limit, while making about 150 files a second.
Much of restic's time is the mount's cost for each file, so this is no measure of restic on a local disk.

## Beside a night

`bench night --scale 0.5 --seed 8263` ran alternately without and with `create --every 5s`, to a folder on the same disk, at a load of 80 to 120 from other work.

| | seconds | commit p99, ms |
|---|---|---|
| without | 9.5, 9.1, 14.1 | 61, 78, 131 |
| with | 8.3, 16.2, 13.5 | 76, 417, 108 |

The median rose by 42%, but the runs of one side differ by more than that. **So the aim of at most a tenth is not shown**, and needs [a quiet machine](#on-a-quiet-machine).
The command used 28 to 40 CPU-seconds to send about 3 GiB of text, the night's input included. That is nearly as much as the night's tasks used. It was not profiled, but each block is decompressed and compressed again.

## On a quiet machine

These runs are of `c2530dfc`, profile `quick`, on a virtual machine of 32 AMD EPYC cores that ran nothing else. Every target was an encrypted folder on the cluster's one disk.

### A night

Each run had a new cluster from `cluster up --datanodes 8 --workers 4`. `bench night --cluster` ran alternately without and with `create --every 5s`, which started before the input was made. All outputs were right.

| seed | backup | seconds | commit p99, ms | the machine's CPU-seconds during the night | MiB sent by the workers | MiB sent by the command | its CPU-seconds |
|---|---|---|---|---|---|---|---|
| 8263 | without | 11.15 | 139 | 254 | | | |
| 8263 | with | 15.03 | 321 | 298 | 5,389 | 2,280 | 22.3 |
| 8264 | without | 10.06 | 37 | 242 | | | |
| 8264 | with | 12.70 | 49 | 300 | 5,389 | 1,608 | 17.3 |
| 8265 | without | 10.05 | 39 | 243 | | | |
| 8265 | with | 13.92 | 192 | 310 | 5,389 | 1,359 | 13.2 |

The last three columns run until the first point that ended after the benchmark. It removes its files as it ends, so some output was never sent. The targets held 2.9 to 3.4 GiB.

**The median rose by 38%, so the aim of at most a tenth is missed here.** The input is made in five seconds, so the workers sent all of it during the night's first 6 to 11 s.
The machine used 17 to 28% more CPU, yet fewer of its cores were busy: 20 to 24, against 23 to 24. So the night also waited, probably for the disk that it shared with the target. That was not measured.

One more pair, of seed 8263 and on another such machine, used `--start-at` to begin after the input had been sent. It took 9.88 s without and 9.12 s with, and commit p99 was 49 and 44 ms.
Only 221 MiB were sent during that night, and the other 2,056 MiB just after it, for 21 CPU-seconds in all. One pair does not show that the aim is met, and there was no time for more.

A point with nothing to send cost the command 0.01 to 0.02 CPU-seconds, and text cost it 9 to 11 a GiB. So a point every five minutes costs about what its new bytes do.
By calculation, a night's 2.2 GiB of output cost 9% of the night's own 245 CPU-seconds, besides the datanodes' reading. No run had points five minutes apart.

### Beside restic

`verify/peers/compare-backups 3`, with restic 0.14.0. Every restored tree matched the original.

| seconds | first | later | restore |
|---|---|---|---|
| pactfs | 0.73, 0.82, 0.85 | 0.09, 0.10, 0.10 | 1.76, 1.92, 1.96 |
| restic | 9.36, 9.01, 7.45 | 5.50, 5.63, 4.75 | 32.2, 28.6, 28.0 |
| ratio of the medians | 11 | 55 | 15 |

### Ten million files

A default cluster got a folder of 1,000 files of 100 bytes, which `cp -r` cloned, 20 folders at a time. A first try with 100 at a time was refused as too large for a transaction.
Before each point, 1,000 files at random places were replaced by 4 KiB of noise. Each point sent exactly those bytes. After each that only asked, one changed file was restored and compared.

| files | asking, three points | asking and then comparing, one point | the point that added the files |
|---|---|---|---|
| 1,000,000 | 1.08, 1.09, 0.97 s | 5.2 s | 18 s for 1,000,000 |
| 10,000,000 | 1.55, 1.57, 1.67 s | 41 s | 247 s for 9,000,000 |
