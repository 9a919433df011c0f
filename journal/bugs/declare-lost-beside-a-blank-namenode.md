# `declare-lost` was offered and taken though another namenode had started on an empty folder

**Showed.** nn3 was behind. After a power cut nn2 did not boot, and nn1 started without its disk mounted. `status` said just what it says when nn1 has its disk, and offered `declare-lost nn2`.
The view formed on nn3's old rows, and a confirmed file was gone.

**Cause.** A declaration rests on the operator's word that no other disk was lost. The namenodes could see that one was, and did not look.

**Fix.** It is refused while a running namenode has not been a member since its folder was empty or its log was set aside, unless all are blank. `status` names that namenode, and offers no declaration (`commit/declaration.rs`).
The model has the same guard. Its 600,000 random schedules with a declaration passed, and its two mutants of declarations still fail.

**Test.** `a_declaration_is_refused_beside_a_namenode_that_started_on_an_empty_folder` in `commit/tests/protocol/disks.rs`, which failed without the fix. The reproduction then exited 0.

**Cost.** It is also refused where the third namenode does hold everything, since nobody can tell. The missing one must then be started, on an empty folder if need be. A folder from a backup still cannot be seen.

**Attempt to break it.** An independent tester asked for the declaration 40 times in each case, beside a namenode whose folder, log or segments were gone, and restarted that one meanwhile. It was always refused, and nothing was lost once the missing namenode was started. With only the store gone it was taken and the file was there; with both running namenodes blank it was offered and taken, but no view formed.

**Found by.** An independent tester of the operator's tools.
