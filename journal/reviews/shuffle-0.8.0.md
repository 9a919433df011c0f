# An independent review of the shuffle and the scheduler in 0.8.0

It read [pushing and background saving](../crossing-once.md), and [lending, backups and the quicker start and publication](../start-and-tail.md). It found no wrong answer and no leak between users.

## Found and mended

**Pushes on their way to one worker had no bound.** A home refuses a push only once it has all of it, and every holder could send it 16 MiB at once. That would be 8 GiB from 500 holders.
Now at most four holders for each home are told to push, and each keeps a push within its share of a home's room. A larger piece is left to be fetched. The bound assumes that workers have about the same memory.

This is 1.2 GB from 40 workers with `--memory 256MiB`, one run each. The other workers took about 100 MiB.

| shuffle | the largest worker's peak before the reduces: before | after |
|---|---|---|
| one reduce | 501 MiB | 99 MiB |
| 40 reduces, and one key | 538 MiB | 102 MiB |

`few_holders_push_to_a_lone_home` holds the number of holders. The size of a push has only that measurement.

**A test of shedding failed once,** and not because of these changes. [A snapshot could keep a file that was removed just before](../bugs/snapshot-keeps-a-file-removed-just-before.md).

## What held

- **Pushed runs.** A piece is found by its job, partition, map, length and fingerprint, and a reduce looks up only those in its routes. A push needs a worker's certificate and the job's secret.
- **Saving before the seal.** The save reads the marker that the seal renames, and the seal lists the folder of records. A listing is validated for the whole folder, whatever its limit, so one of the two conflicts.
- **Faults.** 24 jobs of 150 MB ran on five workers, which is enough to be pushed, while workers, schedulers and coordinators were killed or paused. In 13, each attempt printed different lines, and six had a map of 32 s.
  Every output had each map's lines once, all from one attempt. This was before the two mends, and did not count the pushes or the saves.
- **Lending.** With a delay on loopback, a worker of 4 slots ran at most 8 tasks. It ran 5 when its memory or its GPUs sufficed for 5, and no two shared a GPU.
- **Planning.** The guessed plan is kept only if the pinned input equals the guess, so it is the plan that would have been made.
- **Publication.** Only its commit waits for the check of links, and it is dropped uncommitted if that fails.

## Altered tests

The test of a run too large for its worker now shows the opposite, as the design does, and checks the whole output where it had counted lines. The grid's test uses fewer bytes for the same shapes, and gained a check of the threshold.
The scheduler's test of interleavings ignores `Order::Push`, and treats a save before the seal like one after it. The simulator covers both.

## Not reached

The fault check, a save that meets full datanodes, backups on a real cluster, and what the smaller pushes cost at full size.
