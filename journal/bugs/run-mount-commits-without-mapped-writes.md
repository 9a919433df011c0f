# `run --mount` committed zeros for a mapping's writes

**Showed.** If something was reading the command's `/proc` entry as it exited, `run --mount` exited 0 and committed the file without what had been
stored in it.

**Cause.** That reader kept the mapping alive, so its pages were written back after the mount had ended, and the refusal was not recorded.

**Fix.** The end of the mount waits until the kernel has released every handle that could be mapped for writing. After 30 s it fails, and nothing
commits. An everyday mount that is stopped has the kernel write its pages back first.

**Test.** `mount::shared_transaction::the_commit_waits_for_a_mapping_that_outlives_the_command` and
`mount::durability::a_mount_that_is_stopped_commits_what_was_stored_through_mappings` failed on the program before the fix, and pass now. The
reproduction exits 0.

**Cost.** A transaction now fails if a process outside it keeps one of its files open for reading and writing for 30 s after the command.

**Attempt to break it.** An independent review reran the reproduction and read the code. Its [random calls](../reviews/mount-fixes.md) under `run --mount`,
through a failover, matched the model, and so did what committed match what the command saw. No `pactfs` command was among those calls.

**Found by.** The independent reviews of `e9bd3a6`.
