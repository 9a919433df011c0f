# 0.4.0 on a quiet machine

Queues, the site path's namespaces and the allocator's cache had not been timed on a night. Batch scripts and the latest mount had been timed only on overloaded machines.
These runs had two fresh virtual machines with 32 AMD EPYC cores that ran nothing else, one of them for the mount. Builds were of the profile `quick`, and data was on the disk. Every answer was right, and no run is left out.

## Beside 0.3.0

The two ran alternately, 0.3.0 first, with `--seed 8263`. Each turn ran `bench night --troubled`, `bench pipelines --scale 0.2` and `bench meta`, and 0.4.0's then timed batch scripts.

| | 0.3.0, `2839c0d` | 0.4.0, `2c446e2` |
|---|---|---|
| troubled night, s | 10.69, 9.77, 10.47 | 10.16, 9.78, 9.46 |
| its tasks' CPU, s | 109, 90, 95 | 92, 91, 89 |
| longest write stall, s | 0.30, 0.30, 0.29 | 0.29, 0.29, 0.29 |
| commit p99, ms | 193, 198, 182 | 177, 190, 194 |
| analysts' p99, ms | 37.9, 38.4, 35.7 | **49.9, 41.2, 45.5** |
| small jobs' p99, s | 0.28, 0.23, 0.29 | 0.30, 0.27, 0.28 |
| maps recomputed | 440, 483, 443 | 469, 487, 482 |
| real programs, s | 13.44, 12.12, 12.57 | 13.13, 12.80, 13.27 |
| the same on local files | 10.91, 10.14, 12.70 | 10.80, 12.91, 11.15 |
| their CPU in all; in tasks, s | 262, 240, 251; 228, 208, 217 | 262, 256, 255; 224, 222, 220 |
| small jobs' p99 beside them, s | 0.59, 1.12, 0.62 | 0.57, 0.59, 0.64 |
| creates, thousands a second | 73.2, 75.3, 72.9 | 75.8, 74.7, 73.3 |
| renames | 54.1, 62.1, 60.1 | 61.0, 63.2, 60.6 |
| stats | 277, 289, 295 | 269, 283, 280 |
| a lone create, µs | 1,134, 1,315, 1,066 | 1,101, 1,037, 1,141 |
| a lone stat, µs | 276, 259, 268 | 228, 231, 232 |
| seconds that the processors waited for the host, in the whole turn | 3.0, 1.4, 9.1 | 12.2, 17.0, 1.4 |

The night is no slower. Its median is 7% lower, but lies at the edge of 0.3.0's range, so we claim no gain. 0.3.0 took [8.9 s](../identity-stages.md#the-result) on another host with another seed, so only alternate runs compare.

**Analysts' p99 is a fifth higher**, and was higher in each pair. It is under half of its limit. We have not looked for the cause, nor timed any change by itself.
The medians of the real programs and of stats are 5% and 3% worse, both within 0.3.0's range.

## Batch scripts beside Slurm

Each turn ran `verify/batch-scripts/rate PROGRAM --slurm --runs 1`.

| | `2c446e2` | Debian's Slurm |
|---|---|---|
| scripts a second | 451, 454, 420 | 125, 120, 112 |
| submitted a second | 512, 485, 489 | 1,326, 1,237, 1,168 |
| median of seven starts, ms | 26, 26, 29 | 948, 943, 955 |
| the slowest of them | 235, 292, 240 | 2,042, 2,043, 2,040 |

Every run met [both aims](../slurm-commands.md#beside-slurm), the start by its median. Submission is still the limit. The slow group of earlier runs did not appear. We did not record which of the seven starts was the slow one.

## The mount beside GlusterFS

This is `2984695` beside Debian's GlusterFS 10.3, with [the same script as before](../mount-speed.md#the-versioned-mount) and `PACTFS_LOCAL_READS=off`. Each of three rounds ran GlusterFS, the default mount and `--max-age 1s` in turn, on new servers with three copies.
`run --mount` followed the default mount on its cluster, and its tree was then compared with the original. The processors waited at most 2.6 s for the host in any turn.

| seconds | GlusterFS | default | `--max-age 1s` | times as fast, by medians |
|---|---|---|---|---|
| tar | 11.019, 11.486, 10.620 | 13.149, 11.283, 10.262 | 12.168, 12.913, 9.370 | 0.98; 0.91 |
| find-cold | 0.366, 0.407, 0.313 | 0.547, 0.506, 0.451 | 0.201, 0.262, 0.161 | 0.72; 1.82 |
| stat-cold | 0.452, 0.402, 0.344 | 1.627, 1.638, 1.424 | 0.234, 0.270, 0.206 | 0.25; 1.72 |
| stat-warm | 0.348, 0.282, 0.268 | 1.578, 1.813, 1.343 | 0.085, 0.073, 0.074 | 0.18; 3.81 |
| git-warm | 0.356, 0.350, 0.316 | 1.159, 1.166, 0.830 | 0.068, 0.068, 0.071 | 0.30; 5.15 |
| rm | 4.387, 3.668, 3.239 | 5.846, 6.408, 4.534 | 4.133, 3.661, 3.084 | 0.63; 1.00 |
| install | 2.692, 2.128, 1.968 | 2.113, 3.289, 2.205 | 2.044, 2.053, 1.658 | 0.97; 1.04 |
| import-cold | 1.974, 1.549, 1.421 | 3.139, 3.453, 2.549 | 1.962, 1.720, 1.408 | 0.49; 0.90 |
| import-warm | 1.870, 1.220, 1.019 | 2.109, 2.736, 1.985 | 1.321, 1.090, 0.884 | 0.58; 1.12 |
| write-8k | 4.108, 3.558, 2.974 | 0.810, 0.996, 0.753 | 0.910, 0.855, 0.826 | 4.39; 4.16 |
| write-1m | 0.557, 0.702, 0.479 | 0.293, 0.352, 0.293 | 0.311, 0.284, 0.284 | 1.90; 1.96 |
| read-1m-cold | 0.420, 0.487, 0.285 | 0.149, 0.174, 0.153 | 0.177, 0.234, 0.155 | 2.75; 2.37 |
| read-8k-cold | 0.398, 0.442, 0.322 | 0.152, 0.169, 0.174 | 0.189, 0.190, 0.172 | 2.36; 2.11 |
| read-4k-cold | 0.397, 0.502, 0.328 | 0.150, 0.194, 0.158 | 0.190, 0.167, 0.168 | 2.51; 2.36 |
| read-4k-warm | 0.123, 0.124, 0.087 | 0.089, 0.121, 0.090 | 0.101, 0.090, 0.091 | 1.37; 1.35 |
| random-read-cold | 1.461, 1.742, 1.233 | 1.008, 1.331, 1.043 | 1.294, 1.212, 1.070 | 1.40; 1.21 |
| random-mixed-cold | 2.357, 2.102, 1.821 | 0.809, 0.961, 0.847 | 1.006, 0.923, 0.817 | 2.48; 2.28 |
| sqlite | 3.680, 3.363, 3.152 | 0.794, 1.078, 0.898 | 1.016, 0.858, 0.807 | 3.74; 3.92 |
| tar under `run --mount`, with its commit | | 1.817, 2.327, 1.851 | | 5.95 |

**The overloaded machine had misled us both ways.** [There](../mount-speed.md#answering-on-the-receiving-thread), small reads on the default mount were 1.1 times as fast as GlusterFS, and here they are 2.4 and 2.5: nothing was lost since 0.2.0.
But it flattered the rows that wait for queries and commits. `find` with `stat` was 0.9 there and is 0.25 here, `git status` 0.59 and 0.30, and `rm -r` 0.98 and 0.63. These stand about where 0.2.0 did.

Against 0.2.0's ratios, from another idle machine, the largest gains are `tar x` under `run --mount`, from 3.1 to 6.0, and a cold `find` with `stat` under `--max-age`, from 0.9 to 1.7. Both still miss their aims.
