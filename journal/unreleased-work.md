# Work that was set aside

After `e9bd3a6` came much work on speed, on operations (quotas, an audit log, backups, rolling upgrades, `import` and `export`), on the mount, on Snakemake and Spark, and on the layout of the
crates. It failed CI on one test, and its separate commits were lost. `53304d3` holds its whole tree, with its own journal. `e783d28` returns the tree to `e9bd3a6`, since
the list of promises and the reproductions of bugs are of that commit, and no independent check has covered the new features.

## The test that failed

`a_writer_rereads_its_writes_without_committing_them_and_a_mere_reader_sees_only_commits` wanted a write to stay uncommitted while its writer read it back, in one of three tries. All three were committed.
Every check of bytes before that assertion held. At `e9bd3a6` such a read commits the writes by design, so the test is of a feature that this tree lacks, and shows no fault here.
We did not find why it failed. A likely cause is that other tests in the same process start programs, and each of those closes an inherited descriptor, which commits.

## What was carried over

We read its journal and the names of its new tests for bugs that `e9bd3a6` has too.

| bug | here |
|---|---|
| An answered put was said to be queued | [fixed](bugs/answered-put-still-queued.md) |
| Retries never refilled their budget | [fixed](bugs/expired-tickets-starve-retries.md) |
| A starved client gave up | [fixed](bugs/starved-client-gives-up.md) |
| `ls -l` hid three bits of a mode | [fixed](bugs/ls-hides-set-id-bits.md) |
| Wrong advice for a job that had only waited | [fixed](bugs/follower-advised-to-resume.md) |
| The unit `M` had two meanings | [fixed](bugs/capital-m-means-months.md) |
| The replicas' tests forgot a leader before they stopped it, so one could keep its disk locked | The harness stops it first. No assertion changed. |
| `bench pipelines` could fail its own check, since htslib 1.16 writes another index with `--write-index` when it is short of processors | It runs `samtools index`, on the cluster and on local files alike. |
| Brief shortages of room, the reserve beside an absent namenode, timelines that drop lines, a pipeline of `cat`s that hangs, a worker's memory, folders that a job listed, times in snapshots, revocation | These are among the reproduced bugs, and are dealt with under those names in [bugs/](bugs). |

These were left, as matters of speed or tuning: readers that try a copy which is known to be down, a namenode that is shunned for 5 s after an election, a datanode that is called sick for one slow fsync,
a slow worker that is trusted again too soon, small outputs that wait behind large ones, and admission's target for reads. So was a renewal that follows the lease, which matters only for leases that no site can choose.
