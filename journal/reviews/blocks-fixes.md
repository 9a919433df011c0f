# An independent review of the fixes to blocks

Do the fixes for spread, probes, rot, ids and slow links hold, and are the tests that they changed as strict?

## What was tried

All 21 reproductions were rerun, and passed. Every change was read.

The datanode runbooks were followed twice on real processes, with three racks of two datanodes, 2 copies and 64 MiB blocks. Meanwhile
clients wrote large and small files, one read, and one transaction stayed open. The steps were: replace a disk, with and without a
drain; restart each rack, one of them for 36 s; put back two disks that were not mounted; retire a datanode; forget a wiped one; and twice
wipe a whole rack after `wait-safe`. The second run also added a datanode and rebalanced, and killed the coordinator during a drain.
No write or read failed, every acknowledged file read back whole, and `fsck` was clean.

## What was found, and fixed

| bug | |
|---|---|
| [one-slow-link-holds-up-clients](../bugs/one-slow-link-holds-up-clients.md) | new, from the fixes for slow links |
| [rot-in-one-part-is-never-mended](../bugs/rot-in-one-part-is-never-mended.md) | left over |
| [block-ids-repeat-with-the-clock](../bugs/block-ids-repeat-with-the-clock.md) | left over |
| [fsck-hangs-on-idle-hung-disk](../bugs/fsck-hangs-on-idle-hung-disk.md) | left over |

`fsck` can exit 0 though it lists a datanode as not read. That was left: it does so for one that is down too, and a block with no
intact copy on a datanode that was read counts as missing.

## Tests that had changed

| test | verdict |
|---|---|
| the keeper's `a_corrupt_copy_is_replaced_but_the_last_two_are_kept…` | As strict. It still demands the exact copies and figures, and the old rule destroyed good chunks. |
| the keeper's scripted datanode | As strict. It only answers the new probe. |
| the mutants `repair_stops_at_two` and `trim_one_too_many` | The same mistakes, in the new code. |
| the mutant `safe_on_old_reports` | The same mistake. It also takes out the probe, which would otherwise force a fresh report. |
| the planted bugs 6 and 7 | The same mistakes. Only their context changed. |

## What was not tried

Real disks that hang in reads, the speed of fast links with the smaller kernel queue, and a run of the simulator against each mutant.

# A second independent review: rot, old folders and task accounts

## What was tried

All 21 reproductions for blocks, four for task accounts, and the two that had been open for rot and shared memory were rerun, and passed. Each fix's own file says how it was attacked.

The datanode runbooks were followed once more, with three racks of two datanodes, 2 copies and 64 MiB blocks, under the same kinds of load. The steps were: replace a disk, with and without a
drain; drain a datanode whose large copies were all damaged; restart each rack, one for 36 s; put back a disk that was not mounted; damage every large copy on every datanode, and kill the coordinator;
wipe a rack; rebalance; retire a datanode; and forget a wiped one. No write or read failed, all 258 files that were kept read back whole, and the last `fsck` was clean. No datanode was added.

## What was found, and fixed

| bug | |
|---|---|
| [tidying-removes-others-folders](../bugs/tidying-removes-others-folders.md) | new, from the fix for shared memory |
| [hung-mount-stops-tidying](../bugs/hung-mount-stops-tidying.md) | the same |
| [task-accounts-are-used-up](../bugs/task-accounts-are-used-up.md) | new, from the fix for namesakes |
| [second-fsck-finds-the-same-copy](../bugs/second-fsck-finds-the-same-copy.md) | new, from the fix for rot |
| [young-namenode-folder-is-misread](../bugs/young-namenode-folder-is-misread.md) | new, from a change of the rows' format |
| [mixed-workers-show-commands](../bugs/mixed-workers-show-commands.md) | left over |

That `fsck` may exit 0 with a datanode not read is sound. It promises to fail if anything is lost, and it counts no copy that it did not read. With one of two holders paused it exited 0, named
that one and called every block under-replicated. With the other's copies damaged too, it exited 1. Whether a disk may be taken is for `wait-safe` to say.

## Tests that had changed

| test | verdict |
|---|---|
| the keeper's `a_corrupt_copy_is_replaced_but…` | As strict. It demands exact figures, and that all three copies stay. |
| the keeper's scripted datanode | Stricter. It has chunks, and a fetch succeeds only if its sources have all of them. |
| `tickets.rs` | As strict. It flips the same bit of the same 15 lines, which are now longer. |
| the ranges in `jobs/rights.rs` | As strict. Only the numbers differ. |
| the range in `mount/transaction.rs` | As strict, by reading. It could not be run: it skips itself where, as here, only root may open `/dev/fuse`. |
| the ranges in `verify/faults/outside/rig.py` | As strict, and nothing is drawn from the seed. A short run started 95 jobs under them. It gave no verdict, since it was cut short and had a Python package of another commit. |
| two slots in `jobs/accounts.rs` | As strict. No older test there runs two tasks at once, and the new ones need a free slot to mean anything. |
| the mutant `missing_copies_stay_listed` | The same mistake, and it applies. The simulator was not run against it. |
| the test in place of `unprivileged-worker-shows-commands` | As strict. The prying task gets its chance while the other is held, on two workers, and must prove that it read `/proc`. |

## What was not tried

More than 3,200 corrupt copies, POSIX queues, and the whole suite as a root that may not mount, where all its workers would take turns.

# A third independent review: slow links, and duplicates on full datanodes

The six new tests of slow links were read for assumptions about time, and passed in each of 14 runs on a very busy machine, six of them on 2 cores. No older test had changed.
Each fix's own file says how it was attacked.

| bug | |
|---|---|
| [large-read-never-ends-on-slow-link](../bugs/large-read-never-ends-on-slow-link.md) | new, from the fix for long reads; fixed |
| [chain-of-duplicates-never-ends](../bugs/chain-of-duplicates-never-ends.md) | new, from the fix for duplicates; fixed |
| [waiting-block-has-no-time-left](../bugs/waiting-block-has-no-time-left.md) | made likelier by the fix for small blocks; fixed |
| [put-fails-on-a-very-slow-link](../bugs/put-fails-on-a-very-slow-link.md) | left over; fixed later |

Not tried: the mount, Python, links with a long round trip, and jobs on real processes.

# A fourth independent review: the runbooks again, and what "safe" rests on

## What was tried

The keeper's placement, verdicts, repair, spread, surveys, forgetting, inventory and `fsck` were read, and so were the datanode's store, fetches and reports, and the client's uploads and reads. All 21 reproductions for blocks were rerun, and passed.

The datanode runbooks were followed on real processes for 7 and for 6 minutes, in order and then shuffled, with three racks, some machines of two datanodes, 2 copies and 64 MiB blocks. Meanwhile clients wrote large and
small files, one read, and one kept a transaction open for up to 150 s at a time. The steps were: replace a disk, with and without a drain; empty one under a running datanode; restart each rack, one for 34 s; wipe a rack after `wait-safe`;
start two datanodes in different racks without their disks, and put those back; add a datanode and rebalance; retire one, and damage the copies on one, each while the coordinator was killed; forget a wiped one; put back an old disk; and swap two
disks, which both datanodes refused. Of about 3,500 writes one failed, before its commit, when both disks of its block were taken at once. No read failed or gave wrong bytes, the 311 files that each run kept read back whole, and the last `fsck` was clean.

Slow links were tried with the kernel limiting all of a client's traffic, from 8 to 375 KB/s, with packets lost. Through a relay of 60 KB/s, a put took no longer when the coordinator was killed meanwhile, and a drain of 6 MiB took 107 s.

## What was found, and fixed

The first four came from reading, and were then shown with the keeper's scripted datanodes. No run of the runbooks met them.

| bug | |
|---|---|
| [wait-safe-passes-draining-machine](../bugs/wait-safe-passes-draining-machine.md) | a false "safe" |
| [wait-safe-passes-open-block-on-one-machine](../bugs/wait-safe-passes-open-block-on-one-machine.md) | the same |
| [wait-safe-passes-half-repaired-block](../bugs/wait-safe-passes-half-repaired-block.md) | only with four copies or more |
| [forget-passes-unmounted-disk](../bugs/forget-passes-unmounted-disk.md) | could have led to wiping a last copy |
| [repair-fails-on-a-very-slow-link](../bugs/repair-fails-on-a-very-slow-link.md) | left over |
| [slow-read-has-no-second-try](../bugs/slow-read-has-no-second-try.md) | left over |
| [probe-ends-slow-transfer](../bugs/probe-ends-slow-transfer.md) | left over |
| [slow-put-blames-the-coordinator](../bugs/slow-put-blames-the-coordinator.md) | left over |

This review also made those fixes, and that of [put-fails-on-a-very-slow-link](../bugs/put-fails-on-a-very-slow-link.md), so it says nothing independent of them.

## What was not tried

Real disks that hang, or are unmounted: folders were renamed instead. A rebalance over a slow link. The mount, Python and jobs over a slow link. Links with a long round trip but no queue.
The speed of fast links.

# A fifth independent review: renewed tickets, slow connections and the four false "safe"s

It covers `be04203`, `1b2adc0` and `9b2e76c`. Each fix's own file says how it was attacked. All 21 reproductions for blocks and the one that had been open were rerun, and passed.
The new tests of the client, the keeper and the connections passed in each of 12 runs on 2 cores of a very busy machine.

## What was found, and fixed

| bug | |
|---|---|
| [forget-passes-drained-unmounted-disk](../bugs/forget-passes-drained-unmounted-disk.md) | left over; could have led to wiping a last copy |
| [read-of-changing-file-never-ends](../bugs/read-of-changing-file-never-ends.md) | new, from the fix for slow reads |

The runbook said that a transfer goes on while its bytes cross, and left out that a failover restarts a repair, that a broken connection restarts a copy, and that a slow transfer's
silence comes on top of `--timeout`. It now says so. Each costs time after a fault, and no answer. No attempt was made to carry a repair through a failover.

## Tests that had changed

| test | verdict |
|---|---|
| the client's scripted stage | As strict. The new delays and refusals are off unless a test sets them, and no older test does. It answers every renewal with yes, so it says nothing of the gate, which has a test of its own. |
| the keeper's rig and scripted datanode | As strict. Splitting on whitespace differs only for an empty list, and a disk is full only if a test says so. |
| `hostile/nonsense.rs` | As strict. The new request gets a good ticket half of the time, like the two others that carry one, and must be answered. No count or limit changed, though the same draws now make other requests. |

## What was not tried

The runbooks were not followed again. Nor were the mount, Python or jobs tried over a slow link, or a cut by the kernel just after a connection was slow.

# A sixth independent review: `forget` after a drain, and reads of changing files

It covers `154250a`. Each fix's own file says how it was attacked, and nothing was found.

Four runbooks were followed once on real processes, with six datanodes on one machine, no racks, 2 copies and 64 MiB blocks, while one client wrote. The steps were: replace a disk, with and without a drain; retire one of those datanodes and forget the other, wiped;
start both holders of a block without their disks, put those back, and retire one. No step needed `--force`, no write failed, all 65 files read back whole, and the last `fsck` found nothing missing.

| test that had changed | verdict |
|---|---|
| the scripted stage's `refusal_time` | As strict. It is zero unless a test sets it, which only the two new ones do, and at zero the stage does not even yield. `block_of` is the old code, moved. |
| the mutant `missing_copies_stay_listed` | The same mistake: the code that it leaves is the same as before, and it applies. The simulator was not run against it. |
