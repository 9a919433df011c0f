# A reserve on the namenodes' disks

**The problem.** A removal is a commit, and a commit needs room in two namenodes' logs. So a user who filled their disks, most quickly with
notes of 256 KiB, left nobody a way to free them. Our tests of full disks filled them from outside, and freed them from outside too.

**The design.** Each disk has a reserve of 1 GiB, or a quarter if that is less. Within it only removals, truncates, and the schedulers' and workers'
own records commit. Notes from users and tasks are limited to 4 KiB. Quotas would be fairer, but would not protect the disk from the sum of all users.

Four things made it more than a comparison with `statvfs`.

- **Whose disk?** Going by the coordinator's own would stop the cluster when one machine's disk is filled by something else, which it used to survive.
  So the coordinator asks every member, and goes by the second roomiest, and [counts on none that is away](bugs/unequal-namenode-disks-stop-all-commits.md).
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

**Known gaps.** [Sessions and outcomes](bugs/renewals-fill-namenode-disks.md), and [jobs that end](bugs/resumed-jobs-use-up-reserve.md), may each take a bounded part of the reserve.
And one user can still use up all the room outside the reserve, which stops everybody's writes until his files are removed.
