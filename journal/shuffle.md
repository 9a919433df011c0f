# The shuffle: in the filesystem, or on the workers

## The problem

The first version stored each map's sorted *run* in the filesystem, with two copies, as the content of its "won" record. That is
simple and cannot lose anything. But the night is bound by the disk and the CPU, and those copies were about 29% of the bytes that
datanodes wrote and synced (table below), for data that is read once, seconds later.

A run that stays with its worker costs none of that, but dies with the worker. Hadoop and Spark then run the map again, and assume
that it has no effects and prints the same. We may assume neither. A map is a transaction that has committed, perhaps with changes
anywhere, and it may print the time or a random number. If some reduces read its first output and others its second, the job
publishes an answer that no run of it could have given.

Both shuffles are in commits 008064f to 63c473b, where `PACTFS_SHUFFLE=filesystem|workers` on the scheduler chooses between them.
**The workers won** on a quiet machine, by 12.7, 12.0 and 11.6 s against 13.8, 13.3 and 14.0 s ([the-night.md](the-night.md)), and the switch
is gone. The filesystem path stays, as the fallback.

## Staying exact

These were weighed by reasoning; only the last was built.

| option | why not, or why |
|---|---|
| The spec declares its maps deterministic | A wrong declaration gives a wrong answer, silently and only after a fault. |
| Fail the job if a recomputation differs | A job would fail because a worker died. |
| Commit no reduce until all have their input | A job with more reduces than slots would hold all of their transactions open. |
| Redo the reduces whenever a recomputation differs | Right, if they can be redone. But it may happen at every loss, without end. |
| **Watch what tasks do, check a fingerprint, and fall back once** | Below. |

- The worker sees whether a task used its transaction. A map that did, even to read, saves its run in the filesystem as before. So
  does one that took over 30 s or printed over 128 MiB (limits chosen, not measured). Any other *shelves* its run: in memory up to
  32 MiB a slot, then in unsynced, checksummed files. Its "won" note holds the run's fingerprint.
- A lost run is recomputed in a transaction that is never committed, with the winner's `PACTFS_ATTEMPT`. If the fingerprint
  matches, nothing else changes.
- If it differs or fails twice, the job *falls back*. One commit renames the folder of "won" records, which fences every attempt in
  flight at no cost to attempts, since their commits walk through that folder anyway. Then the shelved maps' wins and the reduces'
  wins and parts are removed, and those tasks run again with every run saved. Removal is part of taking up a job, so any scheduler
  completes it, and no transaction grows with the job.
- That would be wrong if a committed reduce had changed anything but its part, and nobody knows beforehand whether one will. So a reduce
  that has used its transaction asks the holders to save all of the job's runs, and only then commits. Falling back needs a run that
  is not saved, and reads the note that saving writes, so only one of the two can happen.
- A run that is lost a second time is saved when recomputed. We meant that for workers that cannot reach each other, and it was
  far too slow a way out: see [cut-links.md](cut-links.md).

Where runs are is stored nowhere: workers say so when they enrol, so a new scheduler or a worker's pause loses none. When a holder is
lost, its jobs go back to their map stage at once, ahead of their users' other jobs. Reduces that have their input carry on. Those
still waiting are stopped, or they would wait for a paused holder in the very places that the recomputations need.

## Numbers

Nights at scale 0.3: 1,806 tasks, 503 MiB shuffled, before blocks were compressed. **The machine was shared, with a load of 65 to 135
on 32 cores, so the seconds cannot tell the two apart.** Bytes and counts are reliable, and CPU times roughly so. Datanodes' figures
run from submission to the end of the check. Each cell is filesystem, then workers.

| night, seed | seconds | datanodes wrote, MiB | datanodes' CPU, s | maps recomputed | their commands' CPU, s |
|---|---|---|---|---|---|
| quiet 2 | 14.3, 13.5 | 3916, 2692 | 26.0, 19.7 | | |
| quiet 3 | 18.4, 10.9 | 4084, 2712 | 33.7, 17.4 | | |
| troubled 1 | 20.5, 30.4 | not taken | not taken | 58 | not taken |
| troubled 2 | 10.7, 13.2 | 3930, 2837 | 24.6, 21.4 | 160 | 3.2 |
| troubled 3 | 10.9, 16.0 | 3952, 2890 | 19.4, 24.2 | 131 | 2.5 |
| troubled 4 | 10.0, 13.2 | 4427, 2792 | 25.6, 20.9 | 57 | 1.0 |
| troubled 5 | 10.0, 12.8 | 3889, 2902 | 22.9, 22.1 | 74 | 1.3 |
| troubled 6 | 10.2, 16.9 | 3923, 2888 | 24.5, 20.6 | 91 | 1.5 |
| troubled 7 | 16.5, 18.2 | 4039, 2957 | 26.3, 23.9 | 66 | 1.3 |
| troubled 2 again | 21.9, 16.9 | 4102, 2897 | 29.3, 21.5 | 157 | 2.5 |
| troubled 6 again | 18.2, 17.8 | 4058, 2912 | 25.2, 23.4 | 86 | 1.4 |
| troubled 8 | 20.7, 15.4 | 4075, 2927 | 30.0, 24.2 | 103 | 2.3 |

The workers' shuffle lost the first seven troubled pairs, which looked like a stall after the kill. We read three timelines and found
none: recomputation starts at once, and reduces follow it. One more run of seed 3, unpaired, took 10.0 s instead of 16.0, and the next three
pairs went the other way. The choice needs a quiet machine.

**What the kill at 70% costs.** 57 to 160 maps, which is 3 to 9% of the tasks but only 1 to 4% of the time that attempts ran, and about
1 to 2.4 s from first to last here. No recomputation differed. We expected worse, from counting tasks; but the maps that shuffle are among
the night's shortest, and the small jobs have ended by then.

**A second copy in another worker's memory** would save at most that 1 to 4%, on a night with a kill. Every night would pay for sending all
runs once more, and hold twice the memory. Reasoned, not measured: a gain too small for the code. The scheduler already allows a run
several holders, should that change.

**Finishing reduces sooner.** In six runs, 17%, 22%, 28%, 30%, 43% and 69% of the lost runs belonged to jobs that had begun to reduce.
Putting reduces first could spare at most those, so about 1% of the night; the rest belong to jobs still mapping, which fair shares
keep open side by side. A model of other orders agrees: [scheduling.md](scheduling.md).

## How we know that it is right

`crates/app/cli/tests/program/jobs/lost_runs.rs` kills or pauses the holder of all of a job's runs when two of its four reduces have
committed. Its maps print random numbers, fail when recomputed, or write files; its reduces write files; the scheduler dies before and
after the commit that falls back; a reduce from before it wakes and tries to commit. We then broke five things in turn, and a
test failed for each: not comparing fingerprints, keeping the reduces' wins, letting a reduce commit without having the runs saved,
shelving the run of a map that used its transaction, and not renaming the folder.

The test of the waking reduce hung at first, by its own fault: pausing a worker leaves its commands running, and one of them took the
waypoint meant for another worker. It now waits for that reduce to commit first.

Asking "was the transaction used?" after the commands end is not enough: a killed process's last request may still lie in the socket.
So the question and the refusal of later requests are one step (`Sharing::close`). We found that by reading, and no test forces it.

## Known gaps

- Falling back redoes all of a job's shelved maps, not only the lost ones. The surviving holders could save theirs first.
- A map that only reads the filesystem, such as a reference genome, could be shelved but is not.
- Shelves' files are bounded only by the worker's disk. A full one interrupts the map, which is tried again.
