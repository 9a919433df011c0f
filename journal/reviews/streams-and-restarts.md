# Streamed blocks, and attempts that last through a restart

An independent test of a 0.3.0 build from before 7d16166e, e1b534b2 and 5adc170f, which changed the write path again.
It ran 53 probes, most of them once, each on a local cluster of its own on tmpfs: 20 on streams with 64 MiB blocks, and 33 on workers.
None lost confirmed data, gave a wrong byte, committed a task twice or hung.

## Found in that build

1. **An outage of the datanodes threw tasks away.** With none for 50 s, a task that ran `pactfs cat`, `get`, `cat --at` or `run --mount` was cut short after 30 s, and ran again. Nine other kinds of task lasted.
2. **A restarted datanode did not count its unfinished copies.** With `--capacity 100MiB` it held 64, 128 and 209 MiB over two restarts. Without restarts it stayed at 64.
3. **`admin drain-worker` did not wait for runs to be saved.** Killing the drained worker made a young reduce on another worker run again. One that was 40 s old went on.
4. **A killed writer's unfinished copies stayed** on all three datanodes 85 s later. 5adc170f is meant to free them, and was not tried.
5. A worker that was stopped for good left its tasks' working folders.
6. Just after a new cluster's `cluster up`, `drain-worker` was refused until "`upgrade finalize`".
7. After a start that failed and a good one 40 s later, `job logs` called attempts "interrupted" that were running, and that then committed.

As the runbook says, `wait-safe` does not count a block that is still filling. It passed between the wipes of all three holders, 1.3 s in all, and the `put` failed.

## Held

- **Streams:** a restart of the whole cluster mid-block; random kills and pauses, with sizes at the edges of parts, stretches and blocks; holders that were drained, paused, full, damaged or all lost;
  overwriting, truncating and reading back through a mount; 100 files written in turn; `outputs` rewritten after a restart; outages of 50 s under a task's stdout and an idle mount.
- **Workers:** 39 starts that were stopped within 0.3 s; 25 restarts under a job of 212 tasks, which took 212 attempts; restarts with no scheduler, no namenode, a full disk, fewer slots, a replaced program file or task accounts;
  a cancel while the worker was away; a drain through failovers; 13 kinds of task through four kinds of outage of the namenodes. No task's process or mount outlasted a stop.

## Not tried

Power cuts, real disks, partitions, Python, 0.2.0 beside this build, systemd and cgroups, a task's mount under task accounts, and any wait of more than 90 s.
