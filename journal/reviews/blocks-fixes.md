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
