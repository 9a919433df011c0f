# A task could keep a second name for another job's part

**Showed.** A task linked to a part of another running job and removed the link. What it had removed was kept, and a later task cut the part short by that name. The other job published it.

**Cause.** [The check](task-changes-another-jobs-part.md) looked at the net change in a file's links, before the removed name was kept.

**Fix.** What a task has removed counts as altered too.

**Test.** Two new cases in `a_task_may_neither_link_to_another_jobs_part_nor_change_its_attributes`. It failed without the fix. The reproduction now exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester had tasks link to another job's part and get rid of the link in five ways: `rm`, `rm -r` of its folder by command and by mount, and `mv` and `cp` over it. All were refused and the parts stayed whole, where the old program let four through. Nothing was found.

**Found by.** An independent tester of jobs.
