# 0.4.0 beside its peers, under long overload, and with 2,000 nodes

Packed rows, folders' totals and coding had not been timed on a night, and most ratios to the peers were of older programs. This is `315db454`, on fresh virtual machines with 32 AMD EPYC cores that ran nothing else.
The seed was 5113, and every answer was checked. **No change was made for speed.** A first attempt built no `pactfs-bench`, and kept no figure. `verify/peers/compare` had the same mistake, now mended.

## Beside earlier versions

These ran in turn on one machine and its disk, with no whole-program optimisation in any. The processors waited at most 5 s for the host in a turn.

| | `abba8b6` | 0.3.0 | `315db454` |
|---|---|---|---|
| troubled night, s | 11.63, 10.75, 11.14 | 9.36, 9.14, 9.81 | 9.59, 10.00, 9.96 |
| its tasks' CPU, s | 98, 89, 92 | 87, 86, 90 | 90, 93, 92 |
| longest write stall, s | 0.62, 0.62, 0.61 | 0.29, 0.29, 0.29 | 0.29, 0.30, 0.28 |
| commit p99, ms | 503, 519, 500 | 189, 195, 196 | 186, 183, 182 |
| analysts' p99, ms | 28, 26, 21 | 31, 36, 37 | **53, 46, 50** |
| small jobs' p99, s | 0.25, 0.22, 0.24 | 0.32, 0.27, 0.38 | 0.27, 0.41, 0.37 |
| the scheduler's µs a task | 553, 531, 548 | 508, 490, 519 | **573, 583, 583** |
| quiet night, s | | | 8.35, 8.28, 8.18 |
| creates, thousands a second | | 70.8, 70.8, 66.4 | 73.3, 65.0, 71.3 |
| renames | | 58.9, 55.2, 54.0 | 56.0, 53.4, 54.7 |
| stats | | 265, 298, 267 | 272, 236, 256 |

**The night is 1.12 times as fast as `abba8b6`, against an aim of 1.7.** It was slower than 0.3.0 in each pair, by 2, 9 and 1%, though the ranges overlap. [An earlier 0.4.0](quiet-machine.md) had been level or faster, so a few percent may have been lost since.
Renames are level in `bench meta`, whose namespace is small. These runs say nothing of the lower rate among millions of files.

In a profile of one whole troubled run, input and checks included, namenodes and arbiters had about 6% of the samples. So packed rows and totals cannot be costing the night much CPU. The rest is flat:

| share | what |
|---|---|
| 8% | waking and switching threads |
| 7%; 5% | copying memory in our processes; in the kernel |
| 7% | finding repeated lines, sorting and merging |
| 4% | the cipher |
| 3.5% | ext4 looking for a free inode, in `recently_deleted` and near it |

As far as we know ext4 makes that last search only when it has no journal, so we left it. [As before](../cpu-of-a-night.md), the limit is CPU, and no one small change would save more than a few percent.

## Beside the peers

These had a release build, on a second machine, with `verify/peers/compare --block-kib 65536`. [The benchmarks](../../docs/benchmarks.md#this-version) show every timed run, and the `lone-streams` of that machine.
Spark's trials of the night took 14.8 s with its own code, 21.3 through `pipe` and 12.3 with two tasks a core. The bare night of those jobs took 4.75 s. Its trials of the sort took 2.43, 4.73 and 2.41 s.
`meta` beside HDFS was stopped by our time limit after one pair.

| `pipelines --scale 0.2` | 0.3.0, profile `quick` | `315db454` |
|---|---|---|
| s | 17.11, 15.69, 14.99 | 17.49, 14.99, 15.29 |
| on local files | 15.03, 14.15, 13.03 | 15.07, 13.98, 13.45 |
| CPU in all; in tasks, s | 307, 297, 284; 267, 259, 248 | 313, 291, 291; 273, 255, 255 |

The two are level. The processors waited 341 s for the host during those six runs, and 39 s during the nights beside Spark. None of these was profiled, so the causes below are from earlier profiles or from arithmetic.

| miss | what limits it |
|---|---|
| the night, 2.0 times Spark | the bare night is itself only 2.6 times as fast as Spark, so 3 needs cheaper tasks too |
| real programs, 1.09 times local files | 12% of the CPU is spent outside the tasks |
| writing, 0.82 of HDFS on tmpfs | probably [the cost of three hops](../cost-of-a-hop.md#what-is-left), each with a cipher and a digest, which HDFS does not have |
| writing, 59% of the disk | not CPU, since tmpfs takes four times as much. Direct writes were never built; we did not show that they would cure it |
| reading, 0.7 to 0.83 of HDFS; the sort, 1.2 times Spark | not known. Each read of 2 GiB lasts only 0.3 s |
| Python reads at a quarter of the speed of `cat` | not known |
