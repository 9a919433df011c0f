# A job was called up to date though somebody had removed a file between two of its tasks

**Showed.** A random comparison with fresh runs found it. `setup` read a table, somebody else removed that, and a map appended to it, which made a new
one. `job run` said that nothing had changed.

**Cause.** A file that a task had made counted as the job's own wherever the job had written, whatever had become of the one that was seen there.

**Fix.** A task's record tells writing to a file from putting one in its place. If the file that was seen is gone, and no task removed or replaced it,
somebody else did.

**Test.** `the_removal_of_what_a_task_has_read_is_not_hidden_by_a_later_task_that_appends_to_it` failed without the fix.

**Cost.** None.

**Attempt to break it.** [A second independent review](../reviews/late-fixes.md) ran five such stories by hand, and found that [a move still hid a change](later-move-hides-anothers-change.md).
Its random jobs showed that the removal of a symbolic link was still hidden. That now counts too: `nor_is_the_removal_of_a_link_that_a_task_has_read_through` failed before.

**Found by.** A random comparison with fresh runs.
