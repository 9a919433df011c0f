# An independent review of the namenodes' fixes

## Tried, on real processes and the real store

- All 19 reproductions. `restored-live-backup-gives-wrong-answers` exited 1 until [damaged-namenode-is-admitted](../bugs/damaged-namenode-is-admitted.md) was fixed, and the others 0.
  The two that edit the store's file exit 2 if they find nothing to edit, so they did not pass vacuously. `second-failover-kills-long-transaction` did: its commit came before the second failover.
- Twelve kinds of damage to a killed namenode's files, and more to a running one's: cut, padded, zeroed, shredded, removed, and swapped for copies.
- Folders of `e9bd3a6`. A namenode's was refused and unchanged, also without its store or its log, and so was a datanode's that held blocks. One that has lost its `owner` file gets
  a new one before it is refused. A datanode that had never stored a block started.
- First starts, a replaced disk and an added namenode, each killed midway several times, and cold starts.
- The runbooks for a lost disk, for writes that wait, for one namenode left, for commits that no namenode can supply, and for adding a namenode.
- The model with a namenode declared lost: its two mutants, its random runs and its exhaustive search. All give what `model/README.md` says.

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
