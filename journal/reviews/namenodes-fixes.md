# An independent review of the namenodes' fixes

## Tried, on real processes and the real store

- All 19 reproductions. `restored-live-backup-gives-wrong-answers` exited 1 until [damaged-namenode-is-admitted](../bugs/damaged-namenode-is-admitted.md) was fixed, and the others 0.
  The two that edit the store's file exit 2 if they find nothing to edit, so they did not pass vacuously. `second-failover-kills-long-transaction` did: its commit came before the second failover.
- Twelve kinds of damage to a killed namenode's files, and more to a running one's: cut, padded, zeroed, shredded, removed, and swapped for copies.
- Folders of `e9bd3a6`. A namenode's was refused and unchanged, also without its store or its log, and so was a datanode's that held blocks. One that has lost its `owner` file gets
  a new one before it is refused. A datanode that had never stored a block started.
- First starts, a replaced disk and an added namenode, each killed midway several times, and cold starts.
- The runbooks for a lost disk, for writes that wait, for one namenode left, for commits that no namenode can supply, and for adding a namenode.
- The model with a namenode declared lost: its two mutants, its random runs and its exhaustive search. All give what `verify/model/README.md` says.

## Found

Fixed: [foreign-store-joins-beside-own-log](../bugs/foreign-store-joins-beside-own-log.md), [swapped-namenode-files-pass-wait-safe](../bugs/swapped-namenode-files-pass-wait-safe.md),
[checkpoint-passes-for-removed-store](../bugs/checkpoint-passes-for-removed-store.md), [short-store-stops-every-start](../bugs/short-store-stops-every-start.md),
[scrub-misses-or-forgets-damage](../bugs/scrub-misses-or-forgets-damage.md) and [damaged-namenode-is-admitted](../bugs/damaged-namenode-is-admitted.md). The runbook did not say how to bring back a log
that was set aside. The planted bug that skips catching up no longer applied; only its context was changed.

Fixed since: [older-backups-overtake-newer-namenode](../bugs/older-backups-overtake-newer-namenode.md).

## Changes to existing tests

| change | verdict |
|---|---|
| `one_full_namenode_beside_an_absent_one_is_no_lack_of_space` replaced | As strict. The old one demanded that writes use the reserve of one of only two members, which is the bug. The new one keeps its seeds and still fails on any refused write, over 12 s instead of 5, and also requires that they waited. `an_evicted_namenode_with_a_full_disk_lends_no_room` adds that removals go on. |
| `stores_agree` and the nemesis read the new answer to `CompareReplicas` | Stricter, since damage now fails them too. |
| Marks in tests and in the simulator's check of decisions have an origin | As strict. |
| The model allows more losses beside a declaration | Stricter. |
| The mutant `safe_without_namenodes` | It still removes the whole check. |
| redb is built without its debug assertions | Accepted. They read the whole file into the cache, and so hid every page that is only on the disk. Releases never had them. |

## Not tried

Real loss of power, hung or full disks beyond the reproductions, stores larger than memory, five namenodes, and the runbook for removing one.

The last two have been tried since, on a local cluster, and not independently. Of five namenodes, one to four were stopped in turn, three at once, and one with the arbiter; one disk was
emptied, and then four; and cold starts lacked one, and two, with and without a declaration. Three were then removed one after another, and one added. Every acknowledged file was read back, and `fsck`
passed. No step failed, but two sentences of the runbook held only for three namenodes.

## A second review, of the fixes that followed

**Tried.** All 19 reproductions, which exited 0. `verify/faults/run --harsh` from seed 2901 (43 faults) before this review's fixes, and from 2902 (36 faults, on namenodes) with most of them: every promise held.
Namenodes that lagged, rotted or were rebuilt, first starts, and the runbook for a store that fills its disk; each fix's own file says how. The set-ups in the documents, the fault rigs and the
reproductions were read, and each starts enough datanodes before it needs a view.

**Found and fixed.** [full-disk-deletes-what-was-set-aside](../bugs/full-disk-deletes-what-was-set-aside.md), [namenodes-told-of-no-datanodes-ask-none](../bugs/namenodes-told-of-no-datanodes-ask-none.md),
[slow-namenode-is-admitted-while-idle](../bugs/slow-namenode-is-admitted-while-idle.md) and [silent-namenode-delays-writes-after-full-disks](../bugs/silent-namenode-delays-writes-after-full-disks.md).
The first start was not in the model. It now is, with two mutants and random runs; three exhaustive searches of it were stopped unfinished. Fixed later: [undecided-commit-is-cut-after-restores](../bugs/undecided-commit-is-cut-after-restores.md).

A draft of `a_namenode_keeps_commits_that_older_backups_have_run_far_past` once failed its last check. The likely cause was reproduced by hand. The store's file has two copies of the page that the test rots, and either may be the live
one. If it is hit, the store is set aside at the start, and `rows` lacks the commit until the next flush. So the wider check is right. That case does not reach the mending of a running store by a checkpoint.

| change | verdict |
|---|---|
| `status_says_when_the_datanodes_have_known_another_filesystem` empties two datanodes | As strict. It needs a second filesystem, which the bug used to make, and still demands the same advice. |
| `corrupt` in `verify/faults/rig/disk.py` skips `spare-room` | As strict. The other files keep their order and weights, so a seed draws as before. That file is all zeros, and would have taken most flips and wasted them. |
| `disks_that_something_else_has_filled_to_the_last_byte_still_take_removals` fills the disks again if it has missed the advice | This review's own change, which nobody else has checked. It demands the same advice. |

**Not tried.** Five namenodes on real processes, several machines, and filesystems without `fallocate`. The test of short segments was only read: without them there is one segment, and nothing is trimmed.

## A third review, of what had only been read

**Reproduced and fixed.** [damaged-store-without-log-is-deleted](../bugs/damaged-store-without-log-is-deleted.md), [emptied-namenode-fills-up-again](../bugs/emptied-namenode-fills-up-again.md) in four more ways,
[old-import-hides-lost-store](../bugs/old-import-hides-lost-store.md) and [submitted-jobs-use-up-reserve](../bugs/submitted-jobs-use-up-reserve.md). **Reproduced, and fixed since:** [silent-datanodes-go-unheard](../bugs/silent-datanodes-go-unheard.md).

**Did not reproduce.** `fsck` does not check the tables of names against each other, but no stale or damaged page of them passed it. The page that held a new name was put back to its former content together with its checksum,
rotted, and zeroed, under a running namenode and a stopped one. Six times of seven `fsck` exited 1. The seventh time the namenode had logged the damage at its start, and `fsck` exited 0; the name was in its store afterwards.
The scrub holds each page against its parent whatever its table, and the digests compare every row. Tables that disagree alike on all replicas would be a fault of the code, which only the tests' `recount` looks for.

**Tried after the fixes.** All 19 reproductions exited 0, and `verify/faults/run --harsh --only namenode` from seed 3701 (21 faults) kept every promise. In 51 random rounds on real processes, one namenode missed up to 12,000 folders,
had two of twelve harms done to its log and store, was left a few MiB more than a store needs, and was killed up to twice as it caught up. It rejoined each time, and `fsck` passed. In 50 it also flushed.
In the other it had lost only its store, and the room that this had taken was filled. It replayed its own log and could not flush until it was given room, as on any disk that something else has filled.
**Not tried.** Hung disks beyond the reproductions and that fault run, real loss of power, and the runbooks other than those for lost, damaged and full disks.

| change since `e9bd3a6` | verdict |
|---|---|
| `a_namenode_with_no_room_for_two_stores_gives_up_its_own_while_the_others_serve` waits for a flush, and looks at `df` | Stricter: every old step is there. Its `grep` can match a flush that failed, which the `df` then catches. That sample is taken when no checkpoint is under way, and only one small commit has followed it, so it is left as it is. |
| `open_store` in `replica/tests/harness/stallable.rs` takes a disk | It was slightly weaker. The store went from the real disk to a wrapper that dropped `write_back`, so these tests no longer ran a flush's writing in pieces. The wrapper now passes that on, and `identity`, `forget_cached` and `is_in_place`. |
| `namespace/tests/namespace/harness.rs` has `thresholds`, another type of checksum, and one more answer that cannot come | As strict. The thresholds are the usual ones unless a test sets them, and the checksums are still zero. |
| `namespace/tests/namespace/random.rs` stages before it commits, unstages after, and has the workload `Copies` | As strict. With the usual thresholds nothing is staged, so the four old workloads draw the same numbers from the same seeds. The model still judges the two that it did, and every assertion is kept. |

## A fourth review, of the third's fixes

**Reproduced and fixed.** [silent-datanodes-go-unheard](../bugs/silent-datanodes-go-unheard.md), [short-log-speaks-for-unreadable-store](../bugs/short-log-speaks-for-unreadable-store.md),
[failed-jobs-statuses-use-up-reserve](../bugs/failed-jobs-statuses-use-up-reserve.md) and [tight-namenode-takes-needless-checkpoints](../bugs/tight-namenode-takes-needless-checkpoints.md).

[spare-room-is-given-up-in-vain](../bugs/spare-room-is-given-up-in-vain.md) was found in the logs of a test that failed, and fixed too. All 19 reproductions exited 0, before that fix and the one for statuses.

**Tests that were lacking.** A damaged source that sends batches, a restart after a store was given up, and a job's waits for its manifest and its start. All passed as the code stood.
The first and the last two failed once the code that they are for was taken out. The jobs' tests of resuming and sealing passed with no credit at all, so the two writers' records serve alike.

**Runbooks,** followed on a local cluster before these fixes. Each acknowledged file was read back after each, and `wait-safe` and `fsck` passed. No step failed.

- Writes wait: each of the three remedies after a member and the arbiter went together; a declaration after a cold start, with an arbiter down and then up; a restart after it; declaring again; withdrawing.
- Only one left: the others lost in turn and together; their disks destroyed, beside each of two survivors; and beside one that had been evicted. As the runbook says, the later commit was then gone. Nothing said so.
- The roster: a namenode and an arbiter added; the coordinator removed, twice; the view's arbiter removed; a third namenode added to two; a cold start.

**Not tried.** Several machines, real loss of power, and a store so large that its checkpoint outlasts many flushes.

| change | verdict |
|---|---|
| `replica/tests/harness/fillable.rs` passes on `is_in_place`, `identity`, `forget_cached` and `write_back` | Stricter. The defaults did nothing or said that all was well, so more of the real code now runs. It fails and hangs the same calls as before. `write_back` makes no file grow, so a full disk need not refuse it. |
| `a_first_start_does_not_wait_for_every_datanode` is replaced | This review's own change, which nobody else has checked. The old one demanded the bug. The new one still demands a filesystem without that datanode, once it has been removed. |
| `status_says_when_the_datanodes_have_known_another_filesystem` empties every datanode, and puts one back | This review's own change too. The bug made its second filesystem. It demands the same advice. |
| The test in `last_copy.rs` that ruins all three headers | This review's own change too. It demanded that those stores be deleted, which is the bug. It now demands that they stay byte for byte, and that the logs still go. |

## A fifth review, of the fourth's fixes

**Found.** [tight-namenode-waits-for-timed-flushes](../bugs/tight-namenode-waits-for-timed-flushes.md), which the fourth's fix had caused, is fixed. [tight-namenode-repeats-checkpoints](../bugs/tight-namenode-repeats-checkpoints.md) was reproduced, and is open.
The other four fixes held; each one's file says what was tried.

**First starts.** The seven reproductions that call `pactfs init` exited 0. `verify/faults/run --harsh --only namenode` from seed 4901 (3 faults, and two first starts) kept every promise. The rig of `faults/outside` brought up its cluster; no scene was run.
Whoever makes more keys than they start datanodes now waits, where two used to be enough. `init`, `status` and the deployment guide all say so.

**Not tried.** Several machines, real loss of power, and the runbooks other than that for a first start.

| change | verdict |
|---|---|
| `a_first_start_does_not_wait_for_every_datanode` is replaced | The old one was wrong: what it demanded is, to the namenodes, the very state of the bug. The new one is as strict about what can still be promised. It demands a filesystem without that datanode, and also that `status` names it first. |
| `status_says_when_the_datanodes_have_known_another_filesystem` empties every datanode, and puts one back | As strict. The same datanode, with the first filesystem's blocks, meets a second filesystem that serves, and the same advice is demanded. |
| The test in `last_copy.rs` that ruins all three headers | As strict. It compares the stores twice where it did once, and still demands that all else goes. That a store which can be read does go is held by `a_damaged_store_that_has_lost_its_log_goes_if_the_others_hold_its_commits`. |
| `replica/tests/harness` can say that a disk has little free | This review's own change. Only the new test asks for that, and the others run as they did. |
