# Independent tests of 0.6.0, and of its fixes

Three independent tests of `2005ecfe` found 34 bugs: 9 in the core, 12 in the operator's tools, and 13 in jobs, scripts and clients.
Under checkers of their own, 57 minutes of faults on the core and about 640 faults under 2,000 jobs lost no confirmed commit and published no wrong byte.
Each area's fixes then had a test of their own, and so did the first mends of those. [The bugs](../bugs/README.md) has the finds. What is open is in [the README](../../README.md#open-bugs).

| fixes | finds, and about how many the fixes had caused, in each round |
|---|---|
| namenodes, keys and quotas | 4 (2), 4 (3) |
| the mount | 11 (8), 8 (4) |
| jobs and scripts | 10 (5), 9 (5) |
| backups, copies and blocks | 8 (5), 5 (0) |
| Python, Snakemake and Spark | 11 (9), 13 (9) |
| the last mends of the mount and the namenodes | 4 (2) |

So again most finds came from fixes, and a mend bred nearly as many as the fix that it mended. These were undone, and their bugs are listed again:

- on the mount, [merging stores](../merged-stores.md), giving up a failed close beside an idle writer, converted locks, and readers beside an append after an overwrite
- refusing Snakemake rules that change hard links
- freeing an exclusive step's cores before its last process has ended
- sparing a killed `--afresh`'s draft
- taking only signed revocations during a rollback

One was kept with its cost: an unlock now fails if another client has replaced a log that was written under it, since the mount cannot tell that from a ledger.

## Claims that no fix is possible

Each was given to an independent reader to refute. The records have the details.

| verdict | bugs |
|---|---|
| upheld | a `flock` on a folder, an append's position, a read into a mapping, Arrow's destructor, a shared `PyFileSystem`, a copy of another's folder in Snakemake, a wide flood of the audit log |
| upheld while arbiters have no disks | an interrupted retirement |
| refuted by a prototype | a close beneath an open writer, `os._exit`, `cp -a` onto a hard link, a killed step's last writes, `..` after a missing folder, links in `data` |
| refuted in part, or by argument | stores to an outdated mapping, a revoked user's descriptor, a failed close beside another writer, a rollback of commits with no blocks, pinned removals, old records of jobs, an old client's pruning, uneven machines |

## Checks that are weaker, or missing

- The model of reads lets another's link make a job stale, but never demands it. With 8,000 seeds it flags four, which one reading takes for false alarms.
- `a_first_site_path_outdates_only…` makes `/out` first, which hides [an open bug](../bugs/old-job-is-stale-beside-a-newer-output.md) that has its own script.
- Nothing checks that a drain of coded blocks names its snapshots, or that remade parents take coding which was set since a snapshot.
- `full_namenodes_shed_none_if_no_rows_would_be_enough` may now pass by the rule of size alone.
- The mount's model still excuses [one open bug](../bugs/append-after-overwrite-fails-readers.md) by name.

These were never seen to fail without their fixes: the unit tests of the last room, of a backup's label and of attributes in records of reads; the tests of slow moves, of J24, of an unanswered revocation,
of pruning an older release's backups and of copies that cannot move aside; and the two of first appends that expect conflicts.

## The night

`pactfs bench night --troubled`, built with the profile `quick`, ran alternately on an idle machine of 32 cores. All 40 outputs were right in every run.

| program | seconds | median | longest write stall, s |
|---|---|---|---|
| `caa620de` | 10.7, 10.8, 12.0, 9.7, 11.4 | 10.8 | 0.31, 0.65, 0.79, 0.35, 0.66 |
| `ac9b14b6` | 15.7, 9.7, 15.3, 14.1, 11.9 | 14.1 | 1.43, 0.33, 1.21, 1.15, 1.01 |

That is 31% slower, where [0.6.0](fixes-for-0.6.0.md#the-night) was 18%, with 5% more CPU. The slow runs are those with the long stalls. The cause has not been measured.
Two new costs are likely parts of it: a commit of blocks [waits for a datanode's fsync](../bugs/last-blocks-are-deleted-after-a-rollback.md), and a task that dirties a page waits for `syncfs`.

`verify/upgrade` passed from `2005ecfe` to a debug build of `b747e913`.

## Leads with no script

- If a ledger's folder is swapped and the old ledger removed, an unlock succeeds and only `close` fails. Seen once.
- A chain's first job goes stale once if a later job hard-links its reference. `job resume` accepts a new name behind a folder that a task replaced with a link.
- Beside a user who has filled very small namenodes, over half of a busy user's overwrites were refused.
- On a slow link a commit's mark shares the connection of the same client's upload, and waited a second for it.
- Cutting files to one byte hides what snapshots keep from its owner's bound, perhaps until compaction.
- A cold start does not wait for a silent datanode that its old rows call draining. A passing read error while the audit log is thinned may turn a segment into a gap.
- `cp --at` of a tree with two copies gives two in its own folder with four, where 0.6.0 gave four.
- Spark's dynamic overwrite drops a partition's own group and copies.
