# Comparing two snapshots

**Problem.** A backup every five minutes cannot walk ten million files, and nor can a user who wants to know what a mistake removed.

## Which inodes changed

| option | why, or why not |
|---|---|
| Walk both | Its cost follows the namespace. It stays as `--full`, which checks the quick way and serves older formats. |
| Read the decided log | The log is cut within minutes, and snapshots last for days. |
| A position of the last change in each folder, raised up to the root | Every commit would write the root's row. |
| An index of all changes by position | A row for each file of each commit, for the sake of a rare question. |
| **The store's index of superseded versions, and a mark for what that lacks** | Chosen. Pruning has that index already, and the earlier snapshot keeps the versions. |

Every change rewrites an inode's row of activity, but most files have no such row until their first change, which therefore supersedes nothing. That one leaves a mark in `FirstChange`.
Rewriting the inode's own row would have needed no new table, but that row is validated, so it would have made readers conflict.

The draft kept marks until the oldest pin had passed them. A mount makes a file and then writes it, so one old snapshot would have kept a mark for every file ever written since. Now a mark goes as soon as the newest
pin before it does not show its inode. The draft also marked only in commits, and so would have missed a folder that upkeep had first given a row. Both were found by reading.

## From an inode to its names

A folder knows its parent, and a file that was moved or linked has its homes. Any other file now names the folder that it was made in. The coordinator climbs from each changed inode, and answers with numbers only.
The client lists those folders in both snapshots. So no name is shown but by an ordinary listing, and the rights are those of `--at` with no new rule. Any user does learn the numbers, and so how much has changed.

The price is that a changed folder's names are all listed. One change in a folder of a million names costs two million names. An index of added names would mend that, and would cost every creation a row.

## Figures

A development build on one machine, at a load of 40 to 60 on 32 cores, so only the ratios mean much. Empty files, 200 to a folder, changed at random. The two methods ran in turn, and printed the same lines.

| files | changed | quick | `--full` |
|---|---|---|---|
| 100,000 | 10 | 35, 41, 42 ms | 2.3, 1.7, 3.0 s |
| 100,000 | 998 | 403, 428, 355 ms | 3.1, 2.6, 1.9 s |
| 2,000,000 | 10 | 75, 49, 33 ms | 59, 51 s |

Time ran out before 1,000 changes among two million, and ten million files were not tried.

The sequencer's time for a commit, from `commit_cost 3` and `commit_cost 4` in turn on that machine, in microseconds. Format 4 has other changes too, so this bounds nothing exactly.

| | format 3 | format 4 |
|---|---|---|
| create, one folder | 6.1, 6.4, 5.9 | 6.3, 7.0, 6.8 |
| create, 512 folders | 13.8, 8.1, 7.6 | 8.9, 7.8, 8.6 |
| rename, one folder | 10.2, 9.8, 9.1 | 8.5, 10.7, 8.0 |
| create with one block | 22.0, 19.2, 17.8 | 20.1, 21.4 |

A creation may cost half a microsecond more, or a tenth, since the sequencer encodes its row again. The rest is within the noise. What the new field adds to the store was not measured.

## Checks

The namespace's random tests compare the answer with a walk, between every named snapshot and every later pin, beside pruning, upkeep, failovers and the collection of marks.
A test of the program compares both methods with a plain walk over 40 snapshots of random changes, across an upgrade and a failover.
