# A reserve on the namenodes' disks

**The problem.** A removal is a commit, and a commit needs room in two namenodes' logs. So a user who filled their disks, most quickly with
notes of 256 KiB, left nobody a way to free them. Our tests of full disks filled them from outside, and freed them from outside too.

**The design.** Each disk has a reserve of 1 GiB, or a quarter if that is less. Within it only removals, truncates, and the schedulers' and workers'
own records commit. Notes from users and tasks are limited to 4 KiB. Quotas would be fairer, but would not protect the disk from the sum of all users.

Four things made it more than a comparison with `statvfs`.

- **Whose disk?** Going by the coordinator's own would stop the cluster when one machine's disk is filled by something else, which it used to survive.
<<<<<<< aside
  So the coordinator asks every member, and goes by the second roomiest of those that answer.
||||||| base
  So the coordinator asks every member, and goes by the second roomiest, or by the roomiest [while one is silent](fault-check.md#the-last-check).
=======
  So the coordinator asks every member, and goes by the second roomiest, and [counts on none that is away](bugs/unequal-namenode-disks-stop-all-commits.md).
>>>>>>> fixes
- **The database never shrinks**, so after a removal the disk looks as full as before. redb counts its free pages only by walking the file. The engine
  therefore keeps one number: how far its keys and values are below their peak.
- **A removal takes room before it gives any**, since old versions are kept for snapshots. Taking a removed tree apart goes on only while half of the reserve is left.
- **The log kept 64 MiB just in case.** It now keeps at most a quarter of what is free.

The first version charged nothing for taking trees apart, and left the log alone. On filesystems of 128 MiB it took 30 MiB of notes and let them be removed, but
then took only 7 MiB more, for good. We changed both at once, so we do not know which mattered more.

**Jobs were a way round it.** At first all of a scheduler's commits were exempt. An [independent review](reviews/hostile-and-careless-users.md) filled disks of
128 MiB with one job whose attempts failed with 8 KiB on stderr, after which no scheduler answered. New jobs and timelines are now written under a name that is not exempt.

**Taking a tree apart could use up the reserve for good.** The test that fills the disks and removes it all failed once in five runs of the whole suite, and then in
4 of 36 runs that were starved of processor. A flush that came while old versions were still kept grew the database by 20 to 33 MiB, where 18 had been allowed. That left too
little truly free for any commit, and the file never shrinks. We had charged 8 KiB for each row, and let a whole round of 1,024 start on any room at all.

| change | starved runs that failed |
|---|---|
| none | 4 of 36 |
| a round is cut to the room that is left | 3 of 48, and 10 of 72 |
| that, and a row costs 4 KiB, with each KiB of a note counted as one more row | 0 of 72 |

Those runs waited 70 s for the room, where the test waits 120. In the last of them the second fullest database reached 99 MiB, and writes stopped from 102 on, so the margin is thin on so small a disk.
The coordinator releases a round's charge at its own flush, though another member may not have flushed yet. That may be why followers grew most, and we have not changed it.

<<<<<<< aside
**That test was slow because room came back only at a flush**, every 5 s, and each round of upkeep waits for the room of the one before. A namenode with less than 16 MiB
beyond its reserve now flushes each second. On a busy machine the test took 66 s before, in one run, and 18 s after, in three. Six at a time on two cores, 54 runs of 54 passed,
in 22 to 38 s.

## A shortage is a fault

At first a write that found no room failed at once with `no_space`. The [fault check](fault-check.md#the-last-check) disagreed: when two of three namenodes' disks were full for a second
or two, 22 calls on mounts got `ENOSPC`. The simulator had shown the same of datanodes, where a second without room counted as a task's own failure. We had taken
"full" for a state that lasts until an operator acts, and our own tests of full disks expected the error. But a disk is often filled by something that goes away, and one refused commit costs a task hours of work.

So the coordinator now answers "no room yet" and leaves the transaction open, and the client asks again until its timeout. Only then is it `no_space`. A limit that
is the caller's own, such as the size of a transaction, still fails at once. The price is that on a cluster which is really full each write takes 30 s to fail.

- **A waiting transaction could pin what is removed to make room for it.** One that consists of a single request therefore takes a new snapshot at each try.
  A longer one keeps its snapshot, and can wait in vain for that reason.
- **A task that fills the cluster must not be tried for an hour.** An attempt that had stored nothing cannot be the cause, and counts as an ordinary interruption. One that had stored
  something counts towards a limit of five. On datanodes of 96 MiB, a task that printed 1 GiB failed after five attempts and 160 s, and said why.
  Such a task keeps the cluster full while it waits, so others that write meanwhile wait too, and may lose an attempt.
- **Our first mend was wrong.** `9a005d0` went by the roomiest namenode while any was silent, so with one down for long the fuller of the others could use up its reserve.
  Now the fuller one may be overdrawn by 4 MiB, once, and after that writes wait.
- **Timelines dropped their lines at the first refusal**, which made the fault check miscount a job's conflicts. The scheduler now keeps 1 MiB of them for each job until there is room.

`sim/src/scripts/full_disks.rs` has the tests. Four of the five new ones failed with the mends taken out, and the fifth checks that a lasting shortage is still refused.

**Known gaps.** Sessions, outcomes and the resuming and retiring of jobs are not charged, so a user who makes them without pause can still eat into the reserve until they are
forgotten. And one user can still use up all the room outside the reserve, which stops everybody's writes until his files are removed.
||||||| base
**Known gaps.** Sessions, outcomes and the resuming and retiring of jobs are not charged, so a user who makes them without pause can still eat into the reserve until they are
forgotten. And one user can still use up all the room outside the reserve, which stops everybody's writes until his files are removed.
=======
**Known gaps.** [Sessions and outcomes](bugs/renewals-fill-namenode-disks.md), and [jobs that end](bugs/resumed-jobs-use-up-reserve.md), may each take a bounded part of the reserve.
And one user can still use up all the room outside the reserve, which stops everybody's writes until his files are removed.
>>>>>>> fixes
