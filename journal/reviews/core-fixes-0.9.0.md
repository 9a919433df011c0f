# An independent test of the core's fixes for 0.9.0

It read the changes to commits' waits, folding, disks, the handover and the shuffle, and then ran the real programs, on a machine whose load was 50 to 160.

## Found

All three are new: the program from before those changes passes each.

| what | state |
|---|---|
| [A nearly empty cluster shed its scheduled snapshots](../bugs/lone-datanode-sheds-scheduled-snapshots.md) | Mended |
| [One task's full scratch disk failed another user's job](../bugs/full-scratch-fails-anothers-job-over-its-quota.md) | Mended |
| [Once one job's runs have given way](../bugs/room-kept-for-tasks-fails-a-job-over-its-quota.md), its worker keeps runs on only 40% of its disk. Another user's job whose runs would fit the disk, and not her quota, then fails. | Open. A run that the filesystem refuses would have to fall back on that room. |

## Tried, and found nothing

| what | counts |
|---|---|
| A coordinator cut off from three of ten datanodes, in real network namespaces | It gave way after 20 s, for a cut both ways and one way. It stayed while it rested, and when those three were paused, were cut off from all, or flapped, and when each namenode missed two. All 1,539 puts read back, and none took 2 s. |
| Transactions with up to 15,000 scattered writes to three files, beside two mounts that lock two each | 2,226 acknowledged, each saved once. The last of three runs had 35 aborts and 4 killed coordinators. The longest commit took 3.3 s. |
| Maps with random marks, on small scratch disks, while schedulers, coordinators and workers were ended | 28 jobs, in most rounds of which output gave way. Every count and mark was right. |
| A process with three disks, which hung 3 times, were moved 4 times, and failed once | 1,420 puts and as many reads, all right. No thread was left behind. |

## The recorder and its judge

Seed 93501, with power cuts: 669 s, 104 faults, 731,843 requests and 770 jobs. No acknowledged change was lost. From about 500 s the clients had filled the rig's disks, which explains most of the verdicts. Six clients had stopped early, since a file that they drop on purpose now raises `FileLost`.

| verdict | once read |
|---|---|
| M44, once before the disks were full | A reader saw its own mount's appends where another client's then landed. It looks like [a listed bug](../bugs/closed-reader-was-shown-an-append-that-lands-elsewhere.md). With a coordinator that was paused now and then, 10 of 483 readers met it, and none of 331 on the older program. |
| M44, 12 times on full disks | Readers saw appends that were then refused. |
| M5, one reader | It did not follow others' appends for 2 s, while its own mount had some to commit. Not repeated. |
| G3, J13 | Listed bugs: a lost answer, and a job that was submitted twice. |
| B6, M3 | Of the kinds for which the judge asks more than is promised. |
| B12 | Stalls of 3.3 s with a slow coordinator, and 4.6 s with one namenode killed and one paused. One of 17 s was on full disks. |
| T15 | A `put` that was paused for 31 s committed the right bytes, perhaps because its transaction had not begun. Not looked into. |
| B13 | Five emptied ext4 disks kept 5 to 9 MB each, while the datanodes counted 8 MB in all. Not looked into. |

Not tried: standing connections, enrolments under one name, the bound on each user's snapshots, users' turns at running alone, and XFS.
