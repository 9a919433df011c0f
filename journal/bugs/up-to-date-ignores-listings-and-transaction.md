# A job was called up to date though what its tasks had listed, missed or read in their transactions had changed

**Showed.** `job run` said that nothing ran, and exited 0, after a new lane was added to a folder that tasks globbed, or a reference that they read
with `pactfs cat` was replaced.

**Cause.** Only files opened and links read through `data` were recorded.

**Fix.** The data mount records each lookup and listing, and the owner of a task's transaction records what each request asks about and writes. Before
the commit the worker puts those questions again and keeps a digest of each answer. When the job ends the scheduler allows for its own writes, and a
later check puts the questions once more. `crates/jobs/src/reads/` has the reasoning. A path below `$PACTFS_OUT` counts only if a link there leads
out of it; the first 2,000 or so are looked into.

**Test.** `a_published_job_is_stale_whichever_way_its_tasks_saw_what_has_changed` tries twelve routes, and three more tests in `staleness.rs` cover
the job's own writes, named snapshots and links in `$PACTFS_OUT`. They failed without the fix, and the reproduction now exits 0.
`a_folder_of_several_pages_is_listed_whole_and_what_was_opened_is_recorded` had required that a file which a task only looked up may change unnoticed,
and no longer looks that file up.

**Cost.** The formats of tasks' records and of the scheduler's records have changed. An attempt that has looked at anything makes at least one more
request before it commits, and lists again what it listed. If one task looks at more than about 2,000 paths, its job could only be run afresh, [at first](many-reads-bar-resume.md).

**Attempt to break it.** An independent review read a reference through a linked folder in nine ways, imported Python code from `data`, and built an
index, logs and temporary folders through the mount. It found that [reads through a task's own links](read-through-own-link-is-forgotten.md) were
missed, and that [a job's writes hid later ones](rewritten-file-changed-before-job-ends.md). Both are fixed.

**Found by.** The independent reviews of `e9bd3a6`.
