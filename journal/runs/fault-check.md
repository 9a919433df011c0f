# Runs of the fault check

[The promises](../../docs/internals/fault-check.md) say what the check does. [The first checks](../fault-check.md) and [blind spots](../blind-spots.md) have
the bugs that it found, and further runs.

## After quotas, revocation, backups and the compressed store

An independent checker ran these on `de1ec20` with the changes of `1d99658` and `89c2d12`, built with the profile `quick`, and without the Python client.
No kind of fault was left out for want of a tool or a right. The machine was shared, with a load of 10 to 180 on 32 cores, and the long run went on beside the short ones.
**Every promise held in each, and no other run was made.**

| arguments to `verify/faults/run` | minutes of faults | faults | interludes and closing scenes | transactions | jobs |
|---|---|---|---|---|---|
| `--minutes 2 --seed 6003 --only "full disk: namenode" --only "full disk: coordinator" --only "cut one link: coordinator" --only "kill: namenode"` | 2.0 | 28 | none | 12,138 | 205 |
| `--minutes 3 --seed 6002 --racks` | 2.5 | 27 | 5 | 15,638 | 222 |
| `--minutes 4 --seed 6002 --racks` | 3.9 | 38 | 6 | 43,733 | 499 |
| `--minutes 15 --seed 7001` | 14.5 | 91 | 12 | 135,017 | 1,786 |

Seeds 6002 and 6003 [had once failed](../fault-check.md#the-last-check). The length of 6002's old runs was not recorded. Three minutes dealt too few faults, so it was run for four,
which dealt as many as had the run that failed. Seed 6003 saw about half the transactions of its old runs, since the machine was so busy.

The longest gap in the probe's writes was 16.1 s, amid several faults at once, in both runs of 6002. After any healing it wrote within 0.95 s.
The second format, and the mends from the review of backups and imports, came after this build. The load makes no backup, import or upgrade, revokes nobody, and sets no quota.

## With ordinary users

These runs were on one shared machine, without the Python client, and before the faults of sick machines were added. **Every promise held in each.**

| | `a2f79f6` | `73afcc2`, with racks |
|---|---|---|
| seed | 5010 | 5012 |
| minutes from the first fault to the last | 14.8 | 15.1 |
| faults, and [interludes](../../docs/internals/fault-check.md#interludes) | 126, and 9 | 118, and 8 |
| transactions | 137,346 | 130,440 |
| jobs that count words | 1,705 | 1,633 |
| pipelines with `data`, `outputs` and `after` | 282 | 271 |
| of them, resumed | 115 | 103 |
| answers judged against modes and owners | 5,654 | 5,786 |

A later program, `068220f`, held every promise for 3.6 minutes, with sick machines too.

The promise `conflicts` was added later. With it, `ef39a37` held every promise for 3 minutes (seed 5020, 27 faults, a build for debugging).

## An earlier version, for longer and on separate machines

This was the program at `ef8a573`, with the harness of `9240db0`. All its clients were the administrator, and it had no interludes.

| | one machine | 13 virtual machines |
|---|---|---|
| seed | 4301 | 4302; 4302 to 4304 for the faults, and four more by hand |
| minutes from the first fault to the last | 59.5, of an hour's load | 30.0 |
| faults | 705 | 131, of which 47 power cuts and 37 partitions |
| transactions | 388,535 | 345,180 |
| of them, through mounts | 93,143 | 48,670 |
| through Python | 67,067 | 70,229 |
| patching tables and ledgers | 90,448 | 85,605 |
| reads of ledgers | 532,330 | 648,386 |
| creates in floods, besides | 1,582,444 | none |
| races between mounts | 3,662 | 2,093 |
| jobs that count words | 4,520 | 2,376 |
| **verdict** | **every promise held** | **no promise was found broken, but the record has a gap and does not pass as it stands** |

**The gap.** We copied that record off its machine in two parts, and lost the 5 s between them, long after the last fault. They held
the last full reading of 5 folders of 380, so nothing shows that the last writes to those five survived. Without it the check cannot order
those writes, and makes 8 complaints, all about them. Put in the order of their acknowledgments, they explain every read, and no
complaint is left. The run was not repeated. [More](../fault-check.md#a-record-with-a-gap).

**One flaw that no rule covers.** Once in the hour, a client that woke from 30 s of pause amid failovers lost its open transaction to
`unavailable`, with the message that the cluster's answer made no sense. Nothing of it showed. [The cause was not known then](../fault-check.md#an-answer-that-made-no-sense); it has since been found and mended.

The same program failed none of 100,000 new seeds in [the simulator](../simulator.md#the-long-run), which misses
9 of its 58 planted bugs.

On separate machines faults came one at a time, and power cuts dropped all that had not been synced. Overlapping faults,
aimed ones, floods, corrupt bytes and killed mounts ran only on one machine. Two planned losses of a namenode's disk were left out, because
the cluster was not yet whole after the fault before. The audits fell behind there, so most folders were read in full only at the end.

The longest gap between two writes of a probe that tries every 40 ms, so about 0.1 s means none. The one machine was shared,
with a load of 35 to 155 on 32 cores when we looked.

| fault | one machine, s | separate machines, s |
|---|---|---|
| the coordinator killed, or any one node's power cut | 0.22 | 0.77 |
| a namenode or the coordinator paused, or cut off both ways or one | 1.03 | 0.93 |
| a namenode's disk old, empty or full | 0.20 | 0.18 |
| a namenode that catches up in fits and starts; and under a flood | 0.70; 2.11 | 0.40; not run |
| **a namenode's disk slow**, or frozen for 5 s | **5.27** | **6.58** |
| packets lost or delayed | 2.84 | 1.15 |
| a datanode's disk old, empty or full; links cut between workers; a clock jump | 0.32 | 0.19 |
| power cut on all nodes, for about 1 s | 4.32 | 2.11 |
| arbiter and namenode together, or a partition with no side that may go on | until healed | until healed |
| from any healing to the next write | 3.55 | 0.68 |

Each is the worst of a few tries. On one machine the power cut includes mounting every node's disk again.

The rows for a slow disk and for lost packets are from before [sick namenodes](../sick-namenodes.md) were evicted promptly. Since then, on one
shared machine, the worst of one to six tries:

| one sick machine | longest gap, s |
|---|---|
| a namenode's or the coordinator's disk slow, or frozen for 16 s | 0.59 |
| the coordinator losing 2 to 30% of its packets | 0.81 |
| a namenode or the coordinator losing power, with no reset sent | 0.76 |
| a namenode or the coordinator ten times slower | 0.30 |
| the coordinator cut off from the datanodes only | 0.13 |
| a datanode with a hung disk, no power, or ten times slower | 0.25 |

With two namenodes of three sick at once, writes may wait until one recovers.

## After format 2 and the reviews' mends

At 4aebccc, `verify/faults/run --minutes 7 --seed 7102` held all 23 promises through 47 faults, on a machine that was also running the suite. No kind of fault was skipped. It had no Python client, and its load
makes no backup, import, upgrade, revocation or quota. All eight acceptance checks passed at 932298f, which has the same Rust code.
