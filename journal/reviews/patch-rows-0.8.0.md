# An independent review of patch rows, prepared commits and file maps

It covers [patch rows](../patch-rows.md), their folding, the work that a commit does before the sequencer, and [file maps](../file-maps.md).
It found no lost update, wrong answer or leak. It found two waits without a bound and one way to use up the namenodes' reserve. All three are mended.

## What was found

Each has a test that failed before its fix.

| bug | fix | test |
|---|---|---|
| A commit to a file with two million writes in patches waits for folding, and folding stops at the namenodes' reserve. The commit then waited for ever, with no message. | It is refused with "the namenodes' disks are too full". | `a_commit_does_not_wait_for_a_fold_that_has_no_room` |
| A fold that gathers waited without a limit for datanodes to take its order. A repair competes for the same room, and can last hours. No later round of folding began meanwhile, for any file. | After 30 s the fold writes extents instead. | `dense_patches_are_folded_even_if_no_datanode_has_room_to_gather_them` |
| A truncation was always admitted as freeing rows. But on a patched file it adds one, which stays while folding has no room. | It may use half of the reserve, like any removal that frees nothing. Emptying or removing the file still works beyond that. | `truncations_of_patched_files_may_use_only_half_of_the_reserve` |

The second test gives the datanodes no room at all. We did not measure how long a real repair holds a fold up.

## What held

| question | how it was checked |
|---|---|
| Does every reader see patches? | All that read a file's bytes go through `ReadView::extents`. On a real cluster, `cat`, snapshots, clones, the mount, a link through the gateway, `export`, backup and restore matched a plain copy of a file that was patched, cut and lengthened. `du` was exact, and `fsck` clean. |
| Can a lost update or a stale read commit? | Ten clients raised counters for 200 s, some with transactions open for over 10 s, while five others edited files at random. There were nine kills and pauses, aimed mostly at the coordinator. All 1,957 commits were counted once, and 27,300 short reads at old snapshots were right. The four random tests of patches also passed 1,500 seeds each, where they usually run 60. |
| Is an unpinned plan safe? | By reading. Whatever supersedes an extent of a patched file changes the base's id, so the step is refused. |
| May a commit trust what was validated ahead? | By reading. Each shortcut rests on a slot of the table of recent writes, which only rises, and which one reign owns. A change that is taken back leaves the row cache, and nothing reads patches while it may be taken back. |
| Can a map show overwritten bytes? | By reading. A ticket ends at the snapshot's size, truncations and holes are in its bitmap, and one id never names two bases in a reign. Gateways and joined processes are refused maps. |

## Changed tests

None is weaker for the code that remains.

- The refusal of 200,000 extents is tested in format 7, and a new test has the same overwrite succeed in format 8.
- `others_commits_pass_a_users_queue_of_long_ones` still makes the sequencer scan, and keeps its bound.
- The tests of the elevator, the extent cache and the invalidation log went with their code.

## Not reached

- Coded files with patches, folders' quotas and the S3 API were read, and not run. Nor was a real upgrade from format 7.
- The first read of a file with a million writes in patches took 0.26 s, and the next two 0.10 s each, probably while each namenode built its index.
  An index holds about eleven million writes, and a snapshot keeps its patches for good. So random reads over more than that may pay this each time. That was not measured.
- `FileBase::has_older_permissions` is used only by a test. It belongs to the rule that file maps rejected as leaky, and should go.
