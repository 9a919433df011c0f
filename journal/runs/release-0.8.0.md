# 0.8.0 on a quiet machine

Each series had a fresh virtual machine that ran nothing else: 32 AMD EPYC cores, 128 GiB, Linux 6.18, and ext4 on one virtual disk. Hosts are shared, so compare figures only within a series.
Builds were of the profile `quick`, which uses about 4% more CPU than a release. The two sides ran alternately, the older or the peer first unless a section says otherwise. Every answer was checked and right, and no run is left out. **Bold** figures miss an aim or a guard.

## Beside 0.7.0

The first series is of 0.7.0, `f73af8af`, and 0.8.0 at `e3b0942d`. Data was on the disk unless a row says otherwise. Both sides of a round had the same new seed: 239716797, 534493816, 984664217, 212167901, 69384305 and 830373980.
The processors waited for the host for 63 and 34 s in the two turns of the first round, and for 1 to 20 s in the later ones. A turn took about 100 s.

### The night

| `pactfs bench night --troubled` | 0.7.0 | 0.8.0 | medians | aim |
|---|---|---|---|---|
| seconds | 12.9, 10.4, 11.1, 14.3, 18.6, 10.1 | 10.6, 11.3, 11.9, 13.2, 19.8, 9.4 | 12.0; 11.6: **1.04 times as fast** | 1.3 |
| its tasks' CPU, s | 105, 88, 94, 84, 92, 90 | 97, 87, 85, 88, 89, 91 | 91; 88 | |
| longest write stall, s | 0.36, 0.31, 0.36, 1.15, **2.61**, 0.31 | 0.73, 1.23, 1.00, 1.85, **5.95**, 0.31 | 0.36; 1.11 | 2 |
| commit p99, ms | 243, 201, 258, 505, 1,528, 187 | 421, 263, 360, 452, 3,525, 215 | 251; 391 | |
| analysts' p99, ms | 55, 47, 50, **110**, 64, 57 | **125**, 69, 68, **152**, 82, 62 | 56; 75 | 100 |
| small jobs' p99, s | 0.38, 0.42, 0.96, 1.98, 3.49, 0.44 | 0.92, 2.30, 1.37, 3.19, **7.49**, 0.30 | 0.70; 1.84 | 5 |
| maps recomputed | 428, 168, 279, 228, 397, 307 | 467, 311, 393, 406, 317, 313 | | |

| `pactfs bench night` | 0.7.0 | 0.8.0 | medians | aim |
|---|---|---|---|---|
| seconds | 12.6, 13.2, 13.1 | 11.7, 11.0, 7.7 | 13.1; 11.0 | |
| with `--bare` | | 4.74, 4.39, 4.14 | 4.39 | |
| its tasks' CPU, s | 92, 77, 77 | 73, 70, 70 | 77; 70 | |
| longest write stall, s | 1.56, 1.11, 1.03 | 0.95, 0.74, 0.12 | 1.11; 0.74 | 2 |
| commit p99, ms | **507**, 236, **257** | **283**, 177, 55 | 257; 177 | 250 |
| analysts' p99, ms | 32, 17, 17 | 29, 27, 20 | 17; 27 | 100 |
| small jobs' p99, s | 1.64, 1.52, 1.59 | 1.05, 1.05, 0.35 | 1.59; 1.05 | 5 |
| µs of the scheduler for each task | 637, 572, 575 | 298, 270, 267 | 575; 270 | 100, at full size |
| of the coordinator | 2,349, 2,368, 2,245 | 1,456, 1,356, 1,159 | 2,349; 1,356 | |
| of the sequencer, on the clock | 308, 209, 194 | 132, 139, 174 | 209; 139 | |
| calls for each task to the coordinator | not counted | 1.19, 1.17, 1.15 | **1.17** | 1 |
| of those, the scheduler's | | 0.19, 0.18, 0.17 | | |
| to members, to locate bytes | | 1.02, 1.10, 1.01 | **1.02** | 0.5 |
| and the scheduler's to them | | 0.05, 0.06, 0.06 | | |
| to the scheduler, with heartbeats | | 0.84, 0.85, 0.86 | 0.85 | 1.2 |
| messages of orders from it | | 0.49, 0.49, 0.54 | | |

The quiet night ran straight after the troubled one, and 0.7.0's took longer than its troubled one. So these nights probably waited for the disk, which [is throttled after a burst](../../docs/benchmarks.md#the-machines). We did not measure the disk meanwhile.
**0.8.0's troubled night had a longer stall than 0.7.0's in five pairs of six, and slower analysts in all six.**

### Other benchmarks

| `pactfs bench` | 0.7.0 | 0.8.0 | medians | aim |
|---|---|---|---|---|
| `meta`: thousands of creates a second | 54.8, 58.6, 58.0 | 60.9, 59.5, 64.9 | 58.0; 60.9 | |
| renames | 44.6, 45.9, 51.5 | 51.6, 48.9, 52.0 | 45.9; 51.6 | |
| stats | 223, 242, 249 | 189, 205, 248 | 242; 205 | |
| a lone create, µs | 1,453, 1,267, 1,156 | 1,368, 1,268, 1,130 | 1,267; 1,268 | |
| a lone stat, µs | 288, 266, 248 | 280, 291, 301 | 266; 291 | |
| `storm`, s | 1.56, 1.54, 1.46 | 1.62, 1.44, 1.48 | 1.54; 1.48 | |
| its commit p99, ms | 83, 80, 90 | 88, 95, 92 | | |
| its longest stall, s | 0.21, 0.20, 0.19 | 0.19, 0.20, 0.19 | | |
| `swarm`: µs of the sequencer for each task, on the clock | it has no `swarm` | 47.0, 44.2, 43.8 | **44** | 30 |
| of the coordinator | | 575, 517, 514 | 517 | |
| tasks a second | | 6,565, 7,674, 7,749 | 7,674 | |
| `sort`, of text in 1 MiB blocks, s | 3.98, 3.92, 3.70 | 3.89, 3.83, 2.68 | 3.92; 3.83 | |

`verify/writers` ran 6,000 transactions of 5,000 scattered writes, with seeds 387384085, 251598162 and 704919161. 0.7.0 was not run again; [it took 185 s to commit](../patch-rows.md#measurements) on a busy machine.

| | 0.8.0 | aim |
|---|---|---|
| the first half of the writes, s | 9.1, 9.1, 9.4 | |
| the replay after the coordinator was killed, and the second half, s | 10.7, 10.6, 10.5 | |
| another user's longest commit meanwhile, s | 0.25, 0.39, 0.33 | |
| all commit, s | 7.6, 7.3, 6.7 | 10 |
| another user's commits meanwhile: median; longest, ms | 6, 5, 5; 51, 67, 25 | |
| the coordinator's peak memory, MiB | 3,462, 3,390, 3,398 | |
| folding into 480 blocks, s | 24, 21, 25 | |
| its core-seconds: namenodes; datanodes | 29, 29, 29; 54, 56, 52 | |
| another user's commits during that: median; longest, ms | 2, 3, 2; 42, 40, 42 | |

### Yardsticks

`cost-per-gb --dir DISK --mib 256 --runs 1`, in core-seconds a GB of all processes. The rows over TLS had `PACTFS_LOCAL_READS=off`.

| | 0.7.0 | 0.8.0 | ratio of medians | aim | GB/s, 0.7.0 | GB/s, 0.8.0 |
|---|---|---|---|---|---|---|
| `put` over TLS | 10.87, 11.09, 10.27 | 8.06, 8.05, 8.41 | **0.74** | 0.62 | 0.80, 0.74, 0.86 | 0.92, 0.92, 0.77 |
| `put` on the datanodes' machine | 10.46, 10.42, 10.59 | 5.63, 4.42, 4.53 | 0.43 | 0.62 | 0.84, 0.90, 0.86 | 0.68, 0.91, 0.82 |
| `cat` over TLS | 2.98, 3.20, 2.73 | 2.62, 2.72, 2.82 | **0.91** | 0.8 | 4.09, 3.97, 4.28 | 3.25, 3.29, 3.02 |
| `cat` on their machine | 1.79, 1.81, 1.76 | 1.55, 0.85, 0.95 | **0.53** | 0.5 | 6.11, 5.50, 5.73 | 4.13, 9.13, 8.49 |
| a task's stdin | 2.67, 2.80, 2.59 | 1.64, 1.61, 1.50 | 0.60 | 0.8 | 4.64, 3.96, 4.52 | 6.11, 5.81, 5.82 |
| its `data` | 3.20, 3.14, 3.06 | 2.36, 2.46, 2.45 | 0.78 | 0.8 | 3.09, 3.07, 3.21 | 3.42, 3.22, 3.18 |

0.8.0's `put` held **78 to 105 MiB**, against an aim of 32, and 0.7.0's 82 to 93. Its `cat` held 45 to 49 MiB, and 0.7.0's 54 to 68. **Four `cat`s over TLS are a fifth slower than in 0.7.0**, though they use less CPU.

`lone-streams --dir /dev/shm --runs 3 --python python3`, in seconds for 256 MiB. Each figure is a round's median of three.

| | 0.7.0 | 0.8.0 | the worst of nine: 0.7.0; 0.8.0 |
|---|---|---|---|
| `put` | 0.53, 0.51, 0.52 | 0.30, 0.30, 0.31 | 0.55; 0.33 |
| with a datanode paused | 0.77, 0.73, 0.70 | 0.49, 0.56, 0.50 | 0.88; 0.62 |
| `cat` | 0.20, 0.18, 0.20 | 0.20, 0.16, 0.18 | 0.22; 0.21 |
| with a datanode paused | 0.50, 0.48, 0.50 | 0.50, 0.47, 0.46 | 0.52; 0.53 |
| writing through a mount | 0.67, 0.63, 0.71 | 0.46, 0.47, 0.45 | 0.74; 0.51 |
| reading through it | 0.27, 0.25, 0.31 | **0.41, 0.38, 0.41** | 0.37; 0.46 |
| writing from Python | 0.53, 0.49, 0.56 | 0.38, 0.37, 0.37 | 0.59; 0.58 |
| reading from it | 0.80, 0.87, 0.86 | 0.24, 0.24, 0.24 | 0.91; 0.27 |
| `put` of 4 KiB, ms | 19, 16, 18 | 21, 17, 18 | 21; 22 |
| the same beside a large one, ms | 31, 41, 29 | 32, 30, 31 | 64; 41 |

**Reading a large file through the mount takes half as long again as in 0.7.0.** [A later entry](../read-regressions.md) has the causes of this and of the slower `cat`s, and a change for this one, after which [it is still a seventh slower](#the-last-series-lone-streams-namespaces-and-a-crowd).

`idle-messages` gave 44, 44 and 43 segments a second for each node in 0.7.0, and 12, 12 and 12 in 0.8.0, whose aim is 12. Those six ran at once, each in a network of its own.

### Batch scripts beside Slurm

`verify/batch-scripts/rate PROGRAM --slurm --runs 1`, three times in the first series, with Debian 12's Slurm. pactfs ran first.

| | 0.8.0 | Slurm | aim |
|---|---|---|---|
| scripts a second | 281, 358, 336 | 107, 114, 111 | 3 times: 3.03 by medians, and **2.6**, 3.1 and 3.0 by pairs |
| submitted a second | 318, 387, 354 | 952, 1,124, 1,013 | |
| median of seven starts, ms | 34, 34, 34 | 946, 962, 945 | 50 |
| the slowest of them | 47, 198, 44 | 2,039, 2,033, 2,042 | |

## Beside 0.7.0 again: real programs, and the night on tmpfs

The second series is of 0.7.0 and 0.8.0 at `5791e067`, on another machine, with seeds 843698442, 617621264 and 207541045. Its processors waited at most 4.3 s for the host in any turn.
The first series had lacked the real programs. The nights had `TMPDIR=/dev/shm`, so that no disk limits them.

| on tmpfs | 0.7.0 | 0.8.0 | medians | aim |
|---|---|---|---|---|
| `bench night --troubled`, s | 9.29, 8.17, 8.59 | 7.06, 7.42, 7.50 | 8.59; 7.42: **1.16 times as fast** | 1.3 |
| its tasks' CPU, s | 99, 80, 84 | 75, 78, 81 | 84; 78 | |
| longest write stall, s | 0.30, 0.29, 0.30 | 0.29, 0.29, 0.27 | 0.30; 0.29 | 2 |
| commit p99, ms | 201, 200, 209 | 225, 209, 197 | 201; 209 | |
| analysts' p99, ms | 39, 46, 45 | 35, 47, 45 | 45; 45 | 100 |
| small jobs' p99, s | 0.29, 0.27, 0.22 | 0.14, 0.19, 0.18 | 0.27; 0.18 | 5 |
| maps recomputed | 236, 301, 323 | 178, 271, 406 | | |
| `bench night`, s | 7.01, 7.21, 7.49 | 5.96, 6.52, 6.17 | 7.21; 6.17: 1.17 times as fast | |
| its tasks' CPU, s | 69, 71, 73 | 59, 64, 61 | 71; 61 | |
| longest write stall, ms | 57, 46, 45 | 41, 64, 45 | 46; 45 | 2,000 |
| commit p99, ms | 30, 19, 22 | 24, 20, 20 | 22; 20 | 250 |
| analysts' p99, ms | 21, 21, 21 | 20, 20, 19 | 21; 20 | 100 |
| small jobs' p99, s | 0.24, 0.22, 0.25 | 0.15, 0.15, 0.19 | 0.24; 0.15 | 5 |
| µs of the sequencer for each task | 238, 236, 254 | 132, 164, 147 | 238; 147 | |

Every guard holds here, and 0.8.0's waits are no longer than 0.7.0's. So the first series' stalls came with the disk.

| on the disk | 0.7.0 | 0.8.0 | medians | aim |
|---|---|---|---|---|
| `bench pipelines --scale 0.2`, s | 12.16, 12.45, 13.68 | 11.97, 13.39, 11.85 | 12.45; 11.97 | |
| with `--bare` | 10.69, 10.73, 11.37 | 10.05, 11.79, 11.26 | 10.73; 11.26 | |
| the first over the second | 1.14, 1.16, 1.20 | 1.19, 1.14, 1.05 | 1.16; 1.14 | no worse |
| CPU of all processes, s | 246, 250, 261 | 230, 261, 243 | 250; 243 | |
| with `--bare` | 194, 211, 210 | 195, 227, 197 | 210; 197 | |
| the first over the second | 1.27, 1.19, 1.24 | 1.18, 1.15, 1.23 | 1.24; 1.18 | no worse |
| small jobs' p99, s | 0.64, 0.65, 0.62 | 0.48, 0.49, 0.51 | 0.64; 0.49 | 5 |

| `verify/batch-scripts/rate` | 0.7.0 | 0.8.0 | Slurm | aim |
|---|---|---|---|---|
| scripts a second | 383, 375, 378 | 397, 375, 387 | 127, 119, 125 | 3 times: 3.1 by medians, and 3.1, 3.2 and 3.1 by pairs |
| submitted a second | 416, 429, 432 | 422, 398, 399 | 1,327, 1,197, 1,262 | |
| median of seven starts, ms | 28, 29, 26 | 29, 31, 30 | 962, 955, 959 | 50 |
| the slowest of them | 243, 189, 235 | 34, 196, 243 | 2,037, 2,032, 2,033 | |

### Why the mount reads a large file more slowly

`dd bs=1M` read three cold files of 256 MiB through a mount that root had made.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| s, through Unix sockets | 0.25, 0.24, 0.24 | 0.35, 0.34, 0.33 |
| s, over TLS | 0.29, 0.26, 0.30 | 0.48, 0.51, 0.51 |
| requests from the kernel, for the three | 821 | 6,203 |

`b5f524e4` stopped widening the kernel's read-ahead to 1 MiB, since each lookup in a mapped table then fetched that much. So reads now come 128 KiB at a time, as they always did on a mount that is not root's.
On a machine whose kernel sent 0.8.0 only 826 requests for the same, it was no slower than 0.7.0.

## Beside Spark and HDFS

These ended the second series. Each is `verify/peers/compare WHAT --block-kib 65536`, with Spark 4.3.0 and Hadoop 3.5.0. The seeds were 472340432 for the first three commands, 613748173 for the next two, and 776247854 for the last.

| command | measure | pactfs | the peer | times as fast, by medians | aim |
|---|---|---|---|---|---|
| `night`, on the disk; text | s for 32 jobs of 4,968 tasks, which take 4.03 bare | 8.73, 7.63, 6.53 | Spark: 11.83, 11.86, 10.79 | **1.55** | 2.5 |
| `sort --data noise`, on tmpfs | s for 2 GB | 1.60, 1.55, 1.54 | Spark: 2.25, 2.16, 2.18 | **1.40** | 2 |
| `meta`, on tmpfs | thousands of creates a second | 80.0, 81.9, 82.2 | HDFS: 19.3, 19.0, 19.9 | **4.2** | 6 |
| | renames | 62.8, 66.3, 65.0 | 19.5, 19.2, 18.8 | 3.4 | |
| | stats | 256, 261, 260 | 142, 147, 148 | **1.8** | 4 |
| `stream`, on tmpfs; noise | MB/s written, with HDFS's AES | 2,013, 1,877, 1,804 | HDFS: 1,159, 1,342, 1,330 | **1.41** | 1.8 |
| | read | 5,488, 5,465, 5,543 | 3,482, 3,435, 3,399 | 1.60 | 1.5 |
| | written, without its AES | 1,938, 1,850, 1,949 | 2,068, 2,380, 2,417 | 0.81 | |
| | read | 4,914, 6,024, 5,369 | 6,750, 7,931, 9,115 | 0.68 | |
| `sort --data noise`, on the disk | s for 2 GB | 8.01, 2.97, 9.66 | Spark: 4.49, 3.95, 4.29 | **0.54** | 2 |
| `stream --hdfs-ciphers aes`, on the disk | MB/s written | 485, 533, 480 | HDFS: 437, 515, 533 | **0.94** | 1.8 |
| | | | the disk, over 3: 841, 844, 845 | 0.58 | |
| | read | 5,449, 4,722, 5,422 | HDFS: 3,629, 3,527, 3,698 | **1.49** | 1.5 |

Spark's fastest way was its own code: with two tasks for each core on the disk, and one on tmpfs. Its trials of `own`, `pipe` and `own-2x` took 13.8, 20.8 and 12.3 s for the night; 2.4, 4.5 and 2.6 for the sort on tmpfs; and 5.3, 6.7 and 5.0 on the disk.

**Two of our three sorts on the disk took about three times as long as the other.** Each of ours writes three copies of its input just before the clock starts, and Spark's input is written once, so the disk's throttle may be the cause.

## The mount beside GlusterFS and MooseFS

The third series is of 0.8.0 at `660685b8`, on a third machine. In its first three rounds the processors waited under 0.5 s for the host in each turn.
Each run had new servers with three copies on the disk, and `PACTFS_LOCAL_READS=off`. The peers were Debian's GlusterFS 10.3 and MooseFS 3.0.117, with their default settings: neither syncs at `close`, nor uses TLS.
The script was [the one of earlier releases](../mount-speed.md#the-versioned-mount), whose inputs are fixed, and `verify/yardsticks/delayed/run 300` made the round trip. A *cold* row begins on a new mount. The import takes 0.45 s on the local disk.

| seconds, with a round trip of 0.3 ms | GlusterFS | pactfs | times as fast, by medians | aim |
|---|---|---|---|---|
| `tar x` of 2,000 small files | 17.73, 19.09, 18.05 | 22.55, 22.04, 22.42 | 0.81 | |
| `find`, cold | 0.580, 0.607, 0.610 | 0.294, 0.293, 0.231 | 2.07 | |
| `find` with a `stat` of each file, cold | 0.632, 0.626, 0.597 | 0.506, 0.530, 0.420 | 1.24 | |
| that walk again | 0.487, 0.488, 0.469 | 0.374, 0.375, 0.315 | **1.30** | 3 |
| `git status`, straight after | 0.518, 0.511, 0.502 | 0.208, 0.210, 0.225 | **2.43** | 4 |
| `rm -r` | 5.30, 5.58, 5.40 | 8.53, 8.61, 8.04 | 0.63 | |
| copying pandas's 769 files in, by 8 threads | 2.54, 2.64, 2.62 | 3.79, 3.69, 3.69 | 0.71 | |
| `import pandas`, cold | 2.11, 2.33, 2.18 | 2.27, 2.16, 2.26 | **0.97** | 1.5 |
| again | 1.37, 1.38, 1.41 | 1.06, 0.940, 1.03 | 1.34 | |

| seconds, on plain loopback | GlusterFS | pactfs | times as fast, by medians | aim |
|---|---|---|---|---|
| `tar x` of 2,000 small files | 10.57, 10.90, 11.00 | 13.21, 11.67, 12.34 | **0.88** | 1 |
| `find`, cold | 0.333, 0.344, 0.347 | 0.155, 0.165, 0.161 | 2.14 | |
| `find` with a `stat` of each file, cold | 0.371, 0.358, 0.348 | 0.380, 0.380, 0.398 | 0.94 | 0.6 |
| that walk again | 0.289, 0.278, 0.270 | 0.320, 0.289, 0.297 | 0.94 | 0.6 |
| `git status`, straight after | 0.308, 0.295, 0.302 | 0.172, 0.162, 0.167 | 1.81 | 0.6 |
| `rm -r` | 3.52, 3.15, 3.41 | 4.21, 3.99, 4.19 | **0.81** | 1 |
| copying pandas's 769 files in, by 8 threads | 1.96, 1.89, 1.93 | 2.35, 2.22, 2.49 | 0.82 | |
| `import pandas`, cold | 1.52, 1.45, 1.37 | 1.56, 1.55, 1.71 | **0.93** | 1 |
| again | 1.05, 1.09, 1.14 | 0.960, 0.919, 0.956 | 1.14 | |
| writing 128 MiB by 8 KiB | 3.07, 2.91, 2.94 | 0.741, 0.708, 0.774 | 3.96 | |
| by 1 MiB | 0.427, 0.458, 0.471 | 0.317, 0.286, 0.272 | 1.60 | |
| reading it by 1 MiB, cold | 0.299, 0.330, 0.307 | 0.281, 0.234, 0.263 | 1.17 | |
| by 8 KiB, cold | 0.321, 0.321, 0.326 | 0.274, 0.221, 0.289 | **1.17** | 1.5 |
| by 4 KiB, cold | 0.338, 0.326, 0.329 | 0.298, 0.254, 0.286 | **1.15** | 1.5 |
| by 4 KiB, again | 0.096, 0.091, 0.094 | 0.119, 0.094, 0.093 | 1.00 | |
| 5,000 random reads of 4 KiB, cold | 1.27, 1.26, 1.29 | 1.49, 1.33, 1.39 | **0.91** | 1.5 |
| the same, half of them writes | 1.83, 1.97, 1.94 | 1.04, 0.878, 0.957 | 2.03 | 1.5 |
| loading 100,000 rows into SQLite | 3.32, 3.25, 3.29 | 1.04, 0.821, 0.912 | 3.61 | 2 |

The second table's aims are those that 0.4.0 had for its default mount. **All three aims of the first are missed.** [A busy machine had shown them met](../deferred-creates.md#reading-beside-glusterfs), with data on tmpfs; GlusterFS took 1.7 to 3 times as long there. Our second walk took only 0.15 s there, and we do not know whether the machine or a later change made it 0.37.
Beside [0.4.0's ratios](quiet-machine.md#the-mount-beside-glusterfs), from another machine, walks are far quicker. Reading by 4 KiB fell from 2.5 to 1.15, which [the narrower read-ahead](#why-the-mount-reads-a-large-file-more-slowly) may explain, and random reads from 1.4 to 0.91, for which we know no cause.

| `tar x` of those files, s | MooseFS | `pactfs run --mount`, with its start and commit | times as fast | aim |
|---|---|---|---|---|
| with a round trip of 0.3 ms | 14.61, 14.11, 14.63 | 1.60, 1.05, 1.23 | 11.9 | 2 |
| on plain loopback | 4.69, 4.49, 4.62 | 1.22, 1.08, 1.26 | 3.8 | 2 |

That is 14.7 and **9.0** times as fast as GlusterFS above, against an older aim of 10 on loopback. Each tree was compared with the original through a new mount.

### The sort on a disk, beside 0.7.0

Each of those turns began with `pactfs bench sort --incompressible --block-kib 65536`, with seeds 25061479, 695840820 and 50715894. 0.7.0 took 10.9, 10.6 and 11.1 s, and 0.8.0 took 9.4, 8.7 and 8.8.
So the slow sorts beside Spark are no fault of this release. Either takes several times what 0.8.0 does on tmpfs.

## The gateway beside MinIO and SeaweedFS

`verify/gateway/beside_peers.py` ran next in the third series, on tmpfs, with all 32 cores. The peers were conda-forge's MinIO 2025-01-20 and SeaweedFS 4.18, and pactfs ran first in each round.
**The host was busy: the processors waited 215 s for it in these 403 s.** The third round was the slowest for nearly every row, and the medians mostly leave it out.

| a second (and ms of CPU for each, over all processes) | pactfs | MinIO | SeaweedFS | times the faster | aim |
|---|---|---|---|---|---|
| GB of PUT, one stream | 0.49, 0.52, 0.46 (7,637) | 0.59, 0.59, 0.50 (4,172) | 0.23, 0.23, 0.22 (22,631) | **0.83** | 1 |
| the same, two streams | 0.91, 0.94, 0.72 (7,423) | 1.09, 1.09, 0.62 (4,303) | 0.49, 0.50, 0.40 (21,132) | **0.83** | 1 |
| the same, in parts of 8 MiB, ten at once | 0.83, 0.91, 0.76 (8,289) | 1.35, 1.31, 0.70 (4,843) | 0.58, 0.54, 0.53 (21,569) | **0.63** | 1 |
| GB of GET, one stream | 2.17, 2.56, 1.84 (1,267) | 1.11, 1.21, 0.71 (1,211) | 0.89, 0.89, 0.67 (1,919) | 1.95 | 1 |
| the same, two streams | 3.56, 3.90, 2.00 (1,471) | 2.36, 2.35, 1.25 (1,090) | 1.72, 1.56, 1.42 (1,965) | 1.51 | 1 |
| the same, in ranges of 8 MiB, ten at once | 2.60, 2.71, 2.64 (1,136) | 2.38, 2.42, 1.88 (1,378) | 2.52, 2.43, 1.75 (2,086) | 1.09 | 1 |
| GETs of 4 KiB, one connection | 1,155, 1,268, 830 (0.96) | 1,124, 1,265, 788 (1.13) | 843, 884, 559 (1.75) | **1.03** | 1.5 |
| the same, 64 connections | 12,552, 13,459, 8,766 (0.31) | 26,709, 32,162, 9,233 (0.93) | 23,507, 24,210, 7,522 (0.97) | **0.47** | 1.5 |
| pages of 1,000 keys of one folder | 326, 325, 234 (5.79) | 46, 52, 34 (148) | 279, 333, 205 (27) | **1.17** | 1.5 |
| the same, of 50 folders | 153, 143, 101 (10.99) | 45, 47, 29 (144) | 166, 183, 125 (35) | **0.86** | 1.5 |

The earlier runs gave each system 8 cores of a busy machine, which flattered ours. With 32, the peers spread small GETs and listings over more cores, at about three times our CPU or more for each.

## The last series: lone streams, namespaces and a crowd

The fourth series is of 0.7.0 and 0.8.0 at `8a1b122b`, on a fourth machine. Every turn began with `lone-streams --dir /dev/shm --runs 3`, of which we kept four rows. Each figure is a turn's median of three.
The processors waited for the host for 0.1, 0.03 and 27 s in 0.7.0's turns, and for 32, 1,404 and 14 s in 0.8.0's, which went on to the longer runs below.

| seconds for 256 MiB | 0.7.0 | 0.8.0 | medians | the worst of nine |
|---|---|---|---|---|
| `cat` | 0.236, 0.212, 0.246 | 0.181, 0.164, 0.196 | 0.236; 0.181 | 0.263; 0.197 |
| with a datanode paused | 0.550, 0.500, 0.542 | 0.500, 0.466, 0.538 | 0.542; 0.500 | 0.555; 0.539 |
| writing through a mount | 0.820, 0.676, 0.913 | 0.537, 0.515, 0.537 | 0.820; 0.537 | 1.059; 0.581 |
| reading through it | 0.319, 0.284, 0.337 | **0.368, 0.361, 0.365** | 0.319; 0.365 | 0.374; 0.465 |

**Reading a large file through the mount is still slower than in 0.7.0, in all three pairs.** It takes 1.14 times as long, where the first series had 1.5. We did not count the kernel's requests here.

### Namespaces

These are single runs of `pactfs bench namespace --one-block --files SIZES --rate-time 3 --pause 3`. The first two columns are one run on the disk, of 222 s, with seed 1906743047.
The third is a run on tmpfs, of 150 s, with seed 2552683965, so it shows nothing of a disk. There was no time for a larger size.

| millions of files | 0.2, on the disk | 2, on the disk | 4, on tmpfs | goal |
|---|---|---|---|---|
| thousands of files loaded a second | 49 | 34 | 60 | |
| the longest write meanwhile, s | 0.09 | 0.21 | 0.09 | |
| the store after loading, bytes for each file | **295** | **292** | **236** | 220 |
| peak memory, MiB | 942 | 1,837 | 1,920 | 8,192 |
| failover, s | 0.22 | 0.24 | 0.20 | no growth |
| a restart until it is a member, s | 1.4 | 1.7 | 0.85 | no growth |
| the same after a pause of 3 s | 0.75 | **9.9** | 1.6 | |
| the longest write when it was paused, s | 0.30 | 0.28 | 0.27 | |
| catching up from empty, s | **2.0** | **8.3** | 4.9 | 2 for each million |
| the longest write meanwhile, s | 0.06 | 0.22 | 0.05 | |
| a dead datanode, with 30 s of grace, s | 33 | 35 | 38 | |
| listing a folder, s | 0.011 | 0.48 | 0.021 | |
| thousands of stats a second, by rank | 243 | 217 | 202 | |
| drawn evenly | 233 | 213 | 189 | |
| thousands of creates | 64 | 56 | 68 | |
| thousands of renames | 44 | 38 | 50 | |
| thousands of commits a second during the recoveries | 26 to 32 | 25 to 33 | 36 to 38 | |

We did not find why the return after a pause took 9.9 s at 2 million. No write took over 0.07 s meanwhile.

### A crowd that did not finish

`verify/crowd --night` ran on tmpfs, with seed 1576868284. **Our limit of 170 s ended it before all 6,000 maps had reached the gate**, so no coordinator was killed, and it neither passed nor failed.
The processors waited 1,404 s for the host in that turn of 198 s. That may be the cause, but we have not ruled out a fault of this release.

Its 500 datanodes and 500 workers started in 5.7 s. Idle, the coordinator used 0.18 cores. A datanode had at most 26 MiB and a worker 32, each with 7 threads, and a namenode had at most 109 MiB.

## Not measured

- `bench namespace --one-block --files 200000,2000000 --rate-time 3 --pause 3` ran out of the series' time after 197 s, while the host was busy, and its report was lost. [The last series](#namespaces) has it.
- `verify/yardsticks/coding`, `verify/yardsticks/many-disks`, backups, and the waits under each kind of fault were not run again.
