# With `keep_going`, `$PACTFS_OUT` is not its own real path

**Showed.** On its mount a task resolved the path of one of its files, and made that relative to `$PACTFS_OUT` as it is spelt. The link that it made of that led nowhere once published. `relative_to` raises an error. `ln -sr` works.

**Cause.** It is the price of [a fix](resume-changes-pactfs-out.md): the path leads through a link, which a mount shows.

**Fix.** None was built, and that fix stays, since the bug before it dropped samples from a result. The real folder must change its path at a resumption, as that is what keeps old attempts from committing. Fencing them otherwise is a change of design.

**Test.** `bugs/open/keep-going-output-is-not-its-real-path` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.

## The fix

The job's folder keeps its name. Old attempts are fenced by the folder of wins, which resuming renames. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/resumed_data.rs`.
