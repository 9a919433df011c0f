# Review: a mounted file's growth, and naming the winner

An independent test of two commits: "Let a mount's reader meet the end of a file only between appends" and "Name the attempt that committed, even if a loser reports the win first".
It used a debug build, with each node a process on one machine. Causes are from reading the code. No older build was run.

## Found

1. **`stat` by path can miss a committed append, while a reader on that mount takes a lock.** The size also goes backwards. One mount appended 300 kB at a time, and the other looped over `stat` and over `flock`.
   17 of 12,787 calls gave less than had been confirmed before they began. None did without the lock, and `open` with `fstat` never did.
   `reload` makes the node current before the door has given it the new size. `open` waits for that, and `GETATTR` does not. Those lines are older than the commit.
2. **`sendfile` can meet the end within an append of over 1 MiB**, with nobody seeking. It sends no `GETATTR`, so it sees the size between the door's two writes. The bytes were right.
3. **`fstat` can give that size too, while another program seeks to the end.** It did 4 times in 190 appends of 1.1 MB. With two programs seeking, a call took up to 2 s.
4. **`job logs` can lack committed attempts of a job that is cancelled around a takeover.** With only schedulers paused, that befell 2 of 19 cancelled jobs, and none of 217 published ones.
   Only publishing waits for workers to hand in their lines. With workers also paused, stopped and killed, 10 of 220 published jobs lacked lines. We did not tell those faults apart.

The first is mended: the node becomes current only after its move. The same trial then gave no old size in 32,612 calls. Waiting in `GETATTR` would have rested on a clock.
The second and third are now part of [the known issue](../bugs/seek-stops-within-large-append.md). The fourth is not mended. We would not hold a job's end for a silent worker's lines, so the manual, which had promised more, now states it. Saving lines that come late would close it.

## Held

No run lost data, gave wrong bytes or zeros, hung, or showed a loser as committed.

| trial | checked |
|---|---|
| Appends of 1 kB to 2.5 MB, beside another mount's reads, `O_DIRECT`, mappings, `sendfile`, seeks, locks and dropped pages | Every byte, size and end. Files that grew by up to 300 kB at a time never ended within an append. |
| Three appenders on two mounts, with and without locks | Every confirmed record landed whole, once and in order. |
| Rewrites and truncations under `flock` and `fcntl`, and beside readers with no lock | A lock gave the newest version. Other readers kept one version. |
| Those three for 20 s, while datanodes, a namenode and an arbiter were killed or paused | The same. |
| 1,094 jobs of 16 tasks, 107 of them cancelled. Workers were paused, drained, stopped and killed, and coordinators and schedulers paused. | Timelines and outputs, against a line that each attempt appended in its transaction. Nothing committed after a cancel had returned. |
| 32 cases with attempts held just before or after their commit, and then disturbed | The winner was named, or left unnamed as [documented](../../docs/reference/task-environment.md#which-attempt-committed). |

## Not tried

Reduces, resuming, preemption, and pauses of over 6 s. Mounts for all users or of transactions, writable mappings, and killing a mount. Full disks, short memory, and the cost of fetching others' appends.
