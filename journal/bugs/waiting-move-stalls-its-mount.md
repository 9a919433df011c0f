# A move that waited for a count held up its whole mount

**Showed.** While `mv` on a mount moved 336,000 names below a quota, an unrelated `cat` there took 3.4 s, and not 20 ms.

**Cause.** One lock kept all paths still while a folder was renamed. Since [a large tree is judged whole](folder-quota-can-be-passed.md), that rename can wait for a count.

**Fix.** Each folder has a lock, and a request takes those on its path (`paths.rs`). The kernel itself still locks the two parents against new lookups, and holds back other moves between folders, as it does on any filesystem.

With several moves at once, `link` then got `ESTALE`, since it worked out its paths before it had their locks. So did the removal of an open file. Both now lock first.

**Cost.** A lock for each folder of a request's path.

**Test.** `mount::slow_moves::a_move_that_waits_holds_up_no_call_outside_its_tree`, and `mount::moved_folders::no_call_fails_while_its_own_mount_moves_the_folders_above_it`.

**Found by.** An independent test of the fixes to quotas.
