# A job is called stale for moving an older folder to a name that it had listed (open)

**Showed.** Random jobs found it, at about one in 300. `setup` tries to list `/final`, which is missing, and a map moves `/staging` there. `job run`
then says that `/final` has changed. So it does if the job puts a link to a folder there. It also does if one task removes a file, and a later one
removes a link to that and writes a file in the link's place. The error is always on the safe side.

**Cause.** No task has seen what is in the moved folder, so the job cannot tell those names from ones that somebody else has added since. In the last
case, a task's record does not say whether it wrote before or after it removed the link, so the link's target counts as written.

**Fix.** None yet. [The commoner routes](own-link-makes-job-stale.md) were fixed. For this one two ways were worked through on paper, and neither was
built. Forgetting the listing of a missing folder would miss names that others add to one that the job has made. Trusting a folder that has not changed
since the move would miss its being swapped for another old one, since a record does not say which folder it saw. Both give wrong answers. Recording the
whole tree of each folder that a task moves should be sound, but makes a rename cost as much as the tree, and any change in it a reason to run again.

**Test.** `bugs/open/own-move-onto-listed-name-makes-job-stale` is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
