# Are the tests that 0.9.0 changed as strict?

An independent check, which wrote none of them, read each change from `f104fcbf` to `dd5c1893`, and the tests that 0.8.0 had weakened. Its runs were at a load of 70 to 190 on 32 cores.
**Four changes were weaker than they had to be, and are tightened.** The tightening has had no independent check, and no planted bug was run against it.

## Weaker

| test | how | now |
|---|---|---|
| `what_a_users_tasks_print_cannot_use_up_the_reserve` | 0.8.0 gave 7,200 attempts 100 s. Its replacement was stricter about one stall, but let one attempt a minute pass. | Each 500 attempts have a minute. They took at most 2.4 s, in 8 runs. **It still allows about 15 minutes in all.** The old limit failed at a load of 205. To be as strict it would have to time the same job on roomy disks, beside this one. |
| Eight tests of lost writes, in `mount::{losses,under_locks,durability}` | The write past the quota may now fail at once, but any error passed. | It must succeed or give `EDQUOT`. Timing decides which, so no one run is sure to test a loss that only `close` tells of. |
| `verify/mount-model`, a reader's `ESTALE` | It was also allowed after a rewrite by the reader's own mount. And a reader that might break off was no longer mapped. | Only another mount's rewrite allows it, and that reader is mapped again. 30 runs of 30 s held, on 24 seeds. A reader that a writer may pass is still only read. |
| The fault check's `apart`, for mounted transactions | Appends conflict again, but any conflict on the log passed. | Only one over its size does. With `--fast-paths`, seed 1 held, and 7 of 17 transactions lost such a conflict. An error names one conflict, so those 7 could hide another. |

## Following a deliberate change

| test | change |
|---|---|
| `mount::transaction::an_append_has_a_position_…`, and the deleted `a_size_is_validated_unless_…` | Appends conflict again, and glimpses are gone. Each case must now conflict. |
| `followers::they_keep_their_version_…`, `losses::a_reader_keeps_its_version_…` | A reader that cannot keep its version gets `ESTALE`. The first no longer tests its own mount's overwrite, which `like_a_disk` does. **The second no longer maps that reader**, and we found no test of what its mapping gets. |
| The mount's model lets a reader show its own mount's rewrite | A disk does. The model only allows it, and `like_a_disk.py` demands it. |
| `like_a_disk.py` has a kept descriptor read before it writes | A write over a change that its reads hid is refused. |
| `a_lease_holds_back_all_commits_but_its_mounts_…` | A script's own commands take their turn, which a new test checks. |
| Two of `script_terminals` | Atomic work is waited for, and an allocation that exits 5 has failed. The first has two more cases. |
| `new_folders_merge_unless_their_modes_differ`, and the gateway's copy in parts | One names a clash. The other compares the whole ACL, which now travels. |
| Python's `expect_loss`, and one exit code | A dropped file fails the program. Three expected failures became tests, one of them only from Python 3.12. |
| `a_big_tree_is_cloned_whole_…` | A move writes one more row, of 23 bytes, whatever the tree's size. |
| The record of format 8 lacks `Op` and `SizeUse` | Only messages held them, and 0.9.0 does not speak format 8. |
| The simulator's permits for scattered writes | Two seeds in three have 1 or 3, which is harsher. It draws no new number. |

## As strict

- The three tests that use `RigWithRoom` assert the same. Without root they are now skipped, which fails in CI.
- `a_task_under_an_account_of_its_own_has_its_mount` is stricter. The site path's test makes its decoy another way.
- Python's tests of caches and permissions, Snakemake's moved fixtures, the gateway's rig, the wiretap, the newest format in the fault check and the scheduler's tests, and new fields in literals.
- The drill of a rollback only gained a check. That excuses a client that reaches no coordinator, which none of 190 seeds needed. It is also excused once the newer disks are back, where its comment's reason is doubtful.
- No planted bug was changed or deleted.

## What 0.8.0 had weakened

| test | verdict |
|---|---|
| A read after a lock's holder has closed (`940fc16c`) | **Restored.** It failed once in 31 runs, and now passed 300 in a row. |
| A user who fills the namenodes (`780dd793`) | **Still weaker.** The old test failed 12 runs of 48, on [an open bug](../bugs/reserve-open-for-a-second.md), which must be mended first. |
| A crowd's busiest machine (`1ac245a4`) | **Restored with paused holders:** 2.75 times the file, where 30 seeds sent at most 2.26. The other old limits, 1.75 and 1.5, fail 2 and 3 seeds of 30, at up to 1.90 and 1.68. Both are now 2.25, from 3, which catches twice the usual share. Connections are back at 24 and 26, and at 44 for a coded file, which took up to 40. The limits were set from those measurements, and the tests were not built again with them. |
| The gateway's memory | **Tightened.** It now also runs with a datanode paused, which passed 30 times in a row, and took 37 to 46 MiB of its 64. A datanode that is only slow is not tried. |
| Two appenders and an opener, side by side | **Both tests are restored**, and passed 30 times in a row. |
| `lock_beside_reader`, and planted bug 27 | **Still weaker.** The old race cannot return, since a lock now brings along the readers of its version. It would take a new planted bug to show that this one can fail. |
| Snakemake's `chmod` of a removed file | **Tested again**, 30 times in a row. The rule now fails as on a disk, and the file stays away. We did not judge the other four. |
| Clones' pause (`36003f51`) | The old range could never run: it took the logarithm of 0. |
| Clones' batches of 32 rows | **Still weaker:** that mode never has tiny batches. It would take a time limit that grows with the rows to do. Not run. |
| "Up to date" (`2d96ff3e`) | It follows the rule for each job, but **still has force in half as many.** It would take more jobs that do not look, in a mode of their own so that old seeds keep their workload. Not run. |
| A large layout's calls (`2b7e9efa`) | As strict: the counts are exact, and one call has moved to a member. |
| The gateway's counter (`61017d1b`) and audit log (`8dc4554d`) | As strict. One waits after its work. The other demands the same three lines, which a gap cannot stand for. |
| `bfcac5e1`, `92052652` | They changed the product, and no test's assertion. |
