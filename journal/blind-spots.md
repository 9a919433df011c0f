# What the fault check could not see

**The problem.** The commit protocol had held through hours of faults, and yet ordinary use showed wrong answers with no fault at all.
The check judged its record strictly, but the record held only one kind of use.

## Why each kind of bug was missed, and what looks for it now

| kind of bug | why it was missed | what looks for it now |
|---|---|---|
| One user removes or reads another's files, directly or in a snapshot. | Every client was the administrator, who passes every check of rights. | Clients are ordinary users. Three of them try one another's trees while the modes change, and a model of POSIX judges each answer, refusals included. |
| `job wait` answers for another user's job. | There was one user, and no name was used twice. | Each pipeline has a namesake, which belongs to another user and fails. |
| Output is cut short, since a child was still writing. | We wrote the tasks' commands, and wrote them to end when their shell did. | Tasks use `tee >(...)` and background children, and every byte that they leave is compared. |
| `/dev/stdin` fails under an account. | Tasks ran as root, as their worker did. | Workers have `--task-accounts`. |
| Datanodes follow a deposed coordinator. | The load never stopped, and a report with news in it finds the new coordinator. Every cut was also healed before a write was demanded. | The load stops. The coordinator is cut from its peers, and a write must succeed while that lasts. |
| The runbook for replacing a disk loses data. | The harness waited for a clean `fsck` before the next loss, which no operator does. All files had three copies. | It replaces all eight disks as fast as `wait-safe` allows, and a file with two copies must survive. |
| A client stays stuck after a cut heals. | Cuts lasted 8 s at most, only the probe's writes were timed, and there were no racks. | A busy client is cut from datanodes for up to 58 s, and its own next write is timed. `--racks` adds racks. |

The new promises of jobs got checks at the same time. [docs/internals/fault-check.md](../docs/internals/fault-check.md) lists them all.

## Choices

**Accounts or mounts.** Where only root may open `/dev/fuse`, a task under an account cannot use `mount = true`. Giving every worker accounts would have
dropped the jobs that mount, and a flag would have left one or the other out of every run. So two workers have accounts and little memory, two have
neither limit, and a stage that mounts asks for more memory than the first two have.

**Interludes have a deck of their own.** Adding them to the list of faults would have changed what every old seed does.

**Cores are counted in `/proc`.** The scheduler's own figures would agree with the scheduler.

## That the new checks can fail

Each rule has a hand-made record in `verify/faults/tests/test_users.py` that breaks it. These bugs were also planted in the program. Several shared one build, since each shows in its own way.

| planted bug | reported as |
|---|---|
| 15. A snapshot keeps its old rights | **missed at first**; then `rights`, 10 times in 0.7 minutes |
| 16. Removal checks only the top folder | `rights`, 18 times |
| 17. Children are not waited for | `outputs`, 18 times in jobs and 14 under `pactfs run` |
| 18. `data` shows the newest files | `data`, 38 times |
| 19. Reads through `data` are forgotten | `resume`: 12 stale jobs joined, and 4 resumed |
| 20. Memory is not enforced | `limits`, 5 times |
| 21. Workers overfill | `limits`, 5 times |
| Datanodes' reports are answered unconfirmed | `progress`: no write in 120 s |
| `wait-safe` returns at once (a script around the program) | **missed at first**; then `fsck` found 940 blocks missing, and the file with two copies was lost |
| `wait-safe` trusts old reports and unchecked disks | **missed**, in 1.5 minutes, before there was a file with two copies. Only the simulator is known to find these. |

- Number 15 was missed because modes were drawn at random, and in 45 rounds none closed a file that had been open. Now two changes in three close it to some.
- An operator who never waits lost nothing at first. There is little data, so three copies are made again within a second, and `drain` waits by itself.
  Now the datanodes come one after another, most interludes have no drains, and there is the file with two copies.
- **The cut of a client showed nothing without racks**, even on the program at `4ea1618`, which has the bug: it wrote again within 0.6 s of cuts of 28 and 58 s. With
  racks, and one rack left in reach, the same program took 48.7 s. Those trials used this rig and a busy client, without the rest of the load.
- The census of cores saw nothing at all in its first runs, and passed: it looked in the wrong folder. A run in which it sees no task now fails.

## What it found

| finding | cause | outcome |
|---|---|---|
| The command of `pactfs run --mount` got `EIO` on a healthy cluster, twice in 6 minutes (seed 5003). | A transaction that can no longer commit is now ended early, and its calls failed before the command had been signalled. | Mended in the program, by `c01135d`. |
| The scheduler had three ways beyond a worker's slots, of which the documents gave one. | Found by reading, while writing the check. | `25223a9` bounds and documents them. The check had held the program to the old page, and had not failed. It now holds it to the new one. |
| `reclaim` failed: two datanodes kept over 2 MiB (seed 5003). | 172 small files were still live. An ended job keeps a file about what it read for 30 days, and each such block keeps a segment's table on the disk. | The new workload was wrong, since `reclaim` supposes that every file has been removed. It now replaces each such job with `--again`, which leaves no file. The limit is the same. |

## Runs

The machine had 32 cores and was shared, with a load of 45 to 170 when we looked.

| program | seed | minutes of faults | faults | interludes | transactions | pipelines | verdict |
|---|---|---|---|---|---|---|---|
| `1aa2e7b` | 5003 | 6.0 | 68 | 3 | 56,826 | 128 | `waits` and `reclaim` broken, as above |
| `1aa2e7b` | 5004 | 1 | | none | | 23 | `waits` broken once more; no file was left |
| `a2f79f6` | 5010 | 14.8 | 126 | 9 | 137,346 | 282 | every promise held |
| `a2f79f6`, with racks | 5011 | 7.4 | 84 | 5 | 72,873 | 162 | every promise held |
| `73afcc2`, with racks | 5012 | 15.1 | 118 | 8 | 130,440 | 271 | every promise held |
| `068220f`, with racks and sick machines | 5013 | 3.6 | 33 | 2 | 28,459 | 57 | every promise held |

Five short runs of earlier builds broke no promise. The two runs of `scripts/test` also passed at `73afcc2` when confined to two cores.
No run here had the Python client, and none was on separate machines.

## What changed in the old workload

No limit, seed or order of faults changed. These things did:

- The clients, mounts and jobs use an ordinary user's key, and two workers run tasks under accounts.
- Stages that mount run on two workers of the four, where task accounts cannot mount.
- The new jobs share the 16 slots with the old ones.
- In a run of three minutes or more, the interludes take part of the time, so there are fewer faults in a minute.
