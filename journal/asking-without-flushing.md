# Asking a disk for lost writes without flushing it

**The problem.** A scratch disk can lose a write long after `write` has returned, and the file then [reads as zeros](bugs/scratch-write-error-publishes-zeros.md). So each attempt that had written a file called `syncfs`
before it committed. That also writes every other task's temporary files, most of which would have been removed unwritten.

It was measured with a prototype, on a quarter of a troubled night and a simulated disk of 200 MB/s. These are medians of five runs. They were not taken again with the final code.

| | `syncfs` | a probe |
|---|---|---|
| seconds | 8.20 | 7.61 |
| MB written | 1,471 | 1,086 |
| longest stall of a write, s | 1.47 | 0.44 |
| analysts' p99, ms | 242 | 44 |

## Options

| option | result |
|---|---|
| One shared `syncfs` each 250 ms | It saved under half of the extra bytes. One flush writes everybody's files. |
| No `syncfs` if all of the attempt's dirty pages were dropped unwritten | The same. |
| **A probe:** `fsync` on an empty overlay that is mounted `volatile` | It writes nothing, takes under 10 µs, and fails once the filesystem beneath has failed any writeback. |

A page that is still dirty cannot have been lost, so the probe keeps the same promise. `no_disk_is_flushed_to_look_for_lost_writes` counts the flushes.

## What it took beyond the prototype

- **A failed probe stays failed,** so the next attempt makes a new one. The kernel refuses that while the disk has a loss that nobody has been told of, so one `syncfs` comes first. That also ended [the blame for older losses](bugs/script-fails-for-a-write-lost-before-it-began.md).
- **The disk of `TMPDIR` gets its probe from the supervisor,** since an overlay can be made only of mounts in its maker's namespace. The layers are removed as soon as it is mounted, and it goes on working. An idle supervisor exits after 10 s, so no disk stays busy.
- **Linux 5.10 accepts `volatile` and never reports.** The mount also asks for `userxattr`, which came with the report in 5.11. This is reasoned from the kernel's history: no old kernel was tried.
- **A filesystem that has been shut down fails no writeback.** So an attempt that wrote also makes a file with no name there, and falls back to `syncfs` if it cannot.
- **With no right to mount there is no probe.** The tasks of a worker that is not root still use `syncfs`. Its scripts get a probe from their supervisor's user namespace.

Only ext4 and tmpfs were tried.

## Asking before each commit

An ordinary script commits as it goes, and was asked only at its end. If its worker died first, [the next run built on zeros](bugs/lost-workers-script-keeps-zeros.md). Now the run's client asks before every commit.
Where a disk has no probe, that is a `syncfs` for each commit. It is slow beside large temporary files, and was not timed. We chose that over committing unchecked.

## A third disk is still not asked

[A command can pick a scratch folder of its own](bugs/work-commits-zeros-that-a-third-disk-lost.md). None of these was built.

| option | why not |
|---|---|
| Make the other local disks read-only | It breaks `export TMPDIR=/scratch/$USER`, and `/tmp` and local home folders wherever the worker has a disk of its own. |
| Probe every disk | One failing datanode's disk would fail every script on its machine, and no disk could be unmounted while a task runs. |
| Learn by `fanotify` which mounts were written to | It breaks nothing, and is the best of these. But it needs root and a namespace, and misses containers, whose mounts are copies. |
