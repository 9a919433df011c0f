# Compaction moved old data onto one machine

**Showed.** A file was on two machines, of which one filled up. `wait-safe` passed. Compaction then rewrote the file onto two disks of the other, and freed the rest. That machine was taken, and the file was lost.

**Cause.** The new block was judged like a client's, which settles for the datanodes that have room.

**Fix.** It must have as many copies as each block that it replaces, on as many machines and racks. That is checked before the gathering, and again at the swap.

**Test.** `compaction_gives_up_no_copy_on_a_machine_that_is_full` failed without the fix. Both reproductions now exit 0.

**Cost.** A file stays fragmented while the datanodes that would keep its spread are full or down, which for one that is down lasts until it is written off.

**Attempt to break it.** An independent tester reran one reproduction, and truncated files while the only datanode of a second rack was full or down, with 2 copies and, when full, with 3. Compaction waited, and went on across both racks once that datanode was back with room; appended files were still compacted. Nothing was found.

**Found by.** Two independent testers, of the core and of the operator's tools. The second called it `compaction-gathers-old-data-on-one-machine`.
