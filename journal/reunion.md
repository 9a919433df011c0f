# One tree from two

`abba8b6` (500 fixes) and `53304d3` (quotas, upgrades, an audit log, a new layout) diverged at `e9bd3a6`. Neither opened the other's cluster.

| way | conflicts | outcome |
|---|---|---|
| `git merge` | 928 hunks, and 59 stranded files | not used |
| putting the fixes into the other layout and words, item by item | 287 hunks, and 165 items that both changed and that merged with no marker | used |

`store`, `replica`, `block-manager` and `mount` came from `abba8b6` whole. Its bytes are format 1. Left out, and still in `53304d3`: backup and restore, packed rows,
catching up by file, its mount, its wait for full disks, and its direct writes. The `merge-*.md` files say what was decided in each group of crates. This one has the rest.

## The simulator's first run on the merged tree

32 of its 36 tests passed.

| test | cause | what was done |
|---|---|---|
| `a_namenode_is_admitted_again_only_once_its_disk_is_quick`, seed 6 | A fault of `abba8b6` that the new timing drew. One quick write, which a disk of up to 10 s gives 1 time in 40, ended the trials of a slow disk. | Fixed: three in a row end them. |
| `a_namenode_that_stays_away_does_not_open_the_reserve_of_a_full_one`, seed 2 | A fault of `abba8b6`. A commit waits up to 20 s for room. A client with a shorter timeout repeated it, and the repeat was told "conflict", so it tried eight times and ended with the wrong error. | Fixed: the repeat gets the first one's refusal. |
| `writes_wait_out_a_shortage_and_take_effect_once` | It asserts `53304d3`'s wait for full disks. The interface says that a command is refused at once. | Replaced by `writes_that_a_shortage_refused_change_nothing_and_can_be_made_afterwards`. |
| `53304d3`'s form of `a_task_is_not_blamed_for_full_datanodes` | Both lines had a test of that name. This form keeps the disks full for 200 s. Under `abba8b6`'s doubling waits the job did not end within the harness's 300 s. | `abba8b6`'s form is kept. |

## Snakemake stored what a rule had not changed

A rule that ended in `chmod -R g+w results` made the overlay copy up every file there. The plugin took the new mode for a change, and stored the snapshot's old bytes over
a sibling's output. It also took a file for unchanged by others if its size and time were equal, and only warned of a clash.

- **A change of mode alone is stored as a `chmod`.**
- **Files are compared by version.** `stat --json` gives it, and `own_data` gives the snapshot's as an extended attribute. Comparing bytes needs no new interface, but reads every old output back. Plain `data` tells no version, since its nodes are shared among all versions with the same bytes.
- **A clash fails the rule**. A first form looked for clashes before it stored anything, so that the logs could commit. Its `stat` of a folder that a sibling was also making lost conflicts, and 2 of 12 rules ran twice. The look now follows `mkdir -p`. Failing at every clash would break the many workflows whose rules each run `samtools faidx` on one reference, so equal bytes are no clash.

## Timed beside both parents

Each pair ran alternately on a quiet 32-core machine, after one untimed round, as release builds.

| `bench night --troubled --seed 4417`, seconds | runs | median | core-seconds of the whole run, median |
|---|---|---|---|
| `53304d3` | 11.77, 11.89, 10.56, 10.84, 11.25 | 11.25 | 374 |
| the merge, `d3780de` | 10.81, 11.97, 10.59, 10.40, 11.55 | 10.81 | 372 |

The difference is within the noise. It is not quite like for like: the merge's tasks run the small `pactfs-bench`, where those of `53304d3` ran the whole program. The tasks' own CPU time was
92 core-seconds against 104 (medians), so the nodes use about 10 more than those of `53304d3` did.

A release build took 531 s there, and 586 s for `53304d3`, most of it on one core. `abba8b6` takes 130 s. So `scripts/demo` builds the profile `quick`, and only packages and benchmarks pay for the last 4%.

## Checks from outside

These ran once each, on a `quick` build of the tree just after the merge (`9ac2a94c`), before the mount and the staleness of jobs were rewritten. Builds ran beside them, for a
load of 35 to 50 on 32 cores, so the times are no benchmarks.

| check | result |
|---|---|
| `failover` | passed; the longest stall was 0.64 s, with the coordinator paused |
| `jobs`, `pipelines`, `tools`, `transactions` | passed |
| `reclaim` | passed; 337 MiB fell to 48 MiB within 30 s |
| `storm` | passed; 6,000 commits across a failover took 0.82 s |
| `export-keeps-swapped-files`, `snakemake-chmod-undoes-other-rule` | both bugs are gone |
| the 162 reproductions of earlier bugs | 158 passed, and the other four follow |

| reproduction | result | cause |
|---|---|---|
| `pyarrow-publishes-half-a-file` | fails | It asserts [withdrawn behaviour](python-without-guesses.md#tests-of-withdrawn-behaviour). |
| `fsspec-commit-publishes-half-a-file`, `python-run-commits-without-a-file` | cannot tell | The same: their controls leave a file open, which a commit now refuses. |
| `one-user-fills-a-nodes-memory` | cannot tell | It offers `pactfs/4` to `pactfs/9` in the handshake, and the protocol is now named `pactfs-format/2`. A copy that offers that name passes: 48 connections took the coordinator to 1,053 MiB, and its limit is 2,048 MiB of growth. |

The 13 reproductions that use Python first ran before the wheel was built, and could not import it. Their results are those of a second run, with fsspec 2027.1.0.

## Installing outside the checkout

From a clone of `9ac2a94c`, `scripts/package` took 12 minutes under that load. About 8 of those were the last step of the release build, on one core.

| installed by | then ran, from another folder |
|---|---|
| `apt install` of the .deb | a troubled night at a scale of 0.25, with all 40 outputs right; the k-mer and variant examples that the package holds |
| `pip install` of the wheel | the Python guide's job, read back through fsspec |
| `cargo install --git file://…` | the same night, with all 40 outputs right. It shared the clone's build folder, so it compiled nothing anew. |
| `pip install git+file://…` | the Python guide's job |

The systemd units were not started. Reading the packages found three faults. No page said how to install from a git URL, and `cargo install` ignores the repository's
`.cargo/config.toml`, which saves each command 50 ms, so the documented command sets that variable. The .deb's description named a mount helper that the merge left out. The Snakemake
and Spark packages still called themselves 0.1.0.

## The quick tier

At first `scripts/test-quick` ran every unit test. The simulator's scripts are unit tests too, and one of them had not ended after about three minutes, when the run was stopped.
Without the simulator, 270 tests take 16 s. Building them took 2 minutes more, with the dependencies built already.
