# `make` and `tar -g` missed a write that committed after they had run

**Showed.** The new bytes appeared with times from before those runs.

**Cause.** A layer's times were those of its last `write`.

**Fix.** They are taken as the commit is sent. If that takes over 10 ms, the longest tick of a disk's clock, a second commit sets them again. We kept the writer's clock: with the coordinator's, `echo > a; touch b` could make `b` the older.

**Cost.** A second commit after each slow one. If the mount dies between the two, or the first was in doubt, the earlier time stays. [A transaction's mount is not mended](transactions-writes-have-early-times.md).

**Test.** `mount::whole_changes::a_write_has_the_time_of_its_commit_unless_its_program_chose_one`.

**Found by.** An independent test of the mount.
