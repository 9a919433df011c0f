# A job can be resumed though a file that it read was moved away, if it then removed that file's folder

**Showed.** `setup` reads a file, somebody moves it to another folder, a map runs `pactfs rm -r` on the first, and the job fails. After `job resume`, a reduce reads the file in its new place, and so counts it twice.

**Cause.** Nothing records what was in a tree when it was removed.

**Fix.** Open. [Comparing all that tasks saw with the job's pin](removed-folder-hides-anothers-change.md) closes this within one run. It cannot across a resumption, since the remaining tasks are meant to see what others
have changed, and refusing every such job would bar resuming after any removal of a scratch folder. A fix is possible, and was not tried: a worker could list each tree that its task removes or moves into the output,
for the scheduler to compare with what earlier tasks saw. That adds to the record's format, and makes every removal cost a walk of its tree.

**Test.** `bugs/open/resume-misses-file-taken-from-removed-folder`. It shows on `4fc7029` too.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
