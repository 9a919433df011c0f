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

These had a release build, on a second machine, with `verify/peers/compare --block-kib 65536`. `docs/benchmarks.md` at `f73af8af` shows every timed run, and the `lone-streams` of that machine.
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

## Half an hour of overload, in two halves

On a third machine, a cluster of 3 namenodes and 8 datanodes on one disk met `bench overload meta`, `blocks` and `lists` in turn, again and again. A pass has five steps, from saturation to 64 times those callers.
The load pauses for 5 s before the last step, and for the checks. We waited 20 s after a pass that failed. The range below is over all steps of the passes that ended well.

| | first cluster, `--step-time 10` | second, `--step-time 15` |
|---|---|---|
| seconds; passes | 971; 14 | 926; 11 |
| changes of view; peers logged as silent | **0; 0** | **0; 0** |
| passes refused because the namenodes' disk was too full | 1 | 5 |
| creates in the first pass; in later ones, thousands a second | 85 to 106; 22 to 53 | 90 to 117; 23 to 56 |
| listings, thousands a second | 21 to 28 | 23 to 27 |
| writes of 1 MiB a second | 108 to 649 | 195 to 458 |
| other users' p99 in a pass's worst step, ms | 52 to 268 | 39 to 177 |

**No healthy namenode was evicted.** The passes that ended well also saw no datanode suspected, and no call given up. Three things were not good, and we looked into none of them.

- **The shared disk filled**, and changes were refused for up to a few minutes. They were accepted again with no help. We suppose that replaced blocks were written faster than they were reclaimed. We did not record the disk's size.
- **Creates ran at under half their first rate in most later steps.** Each pass leaves millions of removed files to reclaim, and by then the disk may have spent its burst.
- **Other users' p99 passed its goal of 100 ms** in some step of every pass of `blocks` and `lists`.

## A thousand datanodes and a thousand workers

Each is one run of `verify/crowd --nodes 1000 --slots 2`, with a release build. Two slots keep it within the kernel's default of 32,768 process ids, so **24,000 long tasks were not tried**.
Both passed: every output was right, no attempt was lost, and no worker was suspected.

| | plain, on a disk | `--night`, on tmpfs |
|---|---|---|
| transactions open when the coordinator was killed | 2,000 | 2,000 |
| until a write succeeded, s | 0.38 | 1.24 |
| from then until the end, s | 2.7 | 8.0, with the checks |
| longest write stall; analysts' p99; small jobs' p99, s | | **4.2; 0.73; 10.6** |
| the coordinator's cores: idle; with every slot busy | 0.28; 0.60 | 0.27; 1.20 |
| most MiB in a datanode; worker; namenode; scheduler | 23; 26; 258; 351 | not kept |

The night breaks three guards there. The 2,000 nodes share 32 cores with the benchmark, and small jobs find every slot held until the gate opens. We did not profile it.
