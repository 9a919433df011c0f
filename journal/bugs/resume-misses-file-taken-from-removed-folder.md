# A job could be resumed though a file that it read was moved away, if it then removed that file's folder

**Showed.** `setup` read a file, somebody moved it to another folder, a map ran `pactfs rm -r` on the first, and the job failed. After `job resume`, a reduce read the file in its new place, and so counted it twice. `4fc7029` does the same.

**Cause.** Nothing told what was in a tree when it was removed. [Comparing all that tasks saw with the job's pin](removed-folder-hides-anothers-change.md) makes up for that within one run, but a resumed job's tasks are meant to see what others have changed.

**Fix.** A failed job keeps the very trees that it has removed. A task now records the identity of each folder that it has used in such a tree. When the job fails, the scheduler finds those folders among what is kept, and compares them with
what tasks had seen there. Names that the removing task used itself were compared already. A listing by the worker would not have done, since others can change the tree between that and the commit.

**Test.** `a_job_is_not_resumed_if_others_changed_what_it_had_read_in_a_folder_that_it_then_removed` on real processes, and two kinds of random job in `reads/tests.rs`. With the comparison's result ignored, 152 of 2,000 disturbed ones were wrongly resumed.
With it, none of 40,000 was, and none of 40,000 undisturbed ones was refused. The test on real processes failed too with the result ignored. The script that it replaces exited 1 before, and 0 afterwards.

**Cost.** A task's record has one more kind of sighting, within `win 6`. A task asks one more question for each folder that it has used in a removed tree. When a job with `keep_going` fails, the scheduler may walk all the folders that are kept, within the bound on its picture.
A folder that is no longer kept by then is taken for an empty one, since those are never kept. So taking files from what is kept while the job still runs can bar resuming it, and removing a kept tree then would hide a name that others had added.

**Attempt to break it.** An independent tester ran 1,008 combinations on real processes, of how the file was read, what somebody else changed, how the tree was removed, and whether in a first or a resumed run. None was wrongly resumed or refused.
By reading, changing what is kept while the job runs counts as making that change to the tree before it was removed. So a name that others had added is hidden only if it is taken away again, and then it is in no result.

**Found by.** Not recorded. It was met while other bugs were being fixed.
