# Commands under `run --mount` did not see what was stored through a mapping

**Showed.** `pactfs cp` of a file that the command had changed through a mapping, with no `msync`, copied the old bytes, and that committed.

**Cause.** The pages were still in the kernel. The mount did not ask for them, since a mount that is killed during that request cannot die without a
helper, and a task's helpers are killed with it.

**Fix.** Before another participant is served, the mount opens and closes each file that is open for both reading and writing, which has the kernel write
its pages back. The thread that does so holds none of the process's descriptors, so a kill closes the connection and frees it. That takes Linux 5.9, and a
file that its user may still read; otherwise `msync` is needed as before.

**Test.** `mount::shared_transaction::commands_see_what_was_stored_through_a_mapping` failed without the fix, and passes now. We also killed 30 such runs
at random moments, and each died.

**Cost.** While such a file is open, each request of another participant costs a lookup and an open of it, and drops its cached pages.

**Attempt to break it.** An independent review stored through a mapping after closing its descriptor, after renaming the file or its folder, and after
replacing its name with a link. `pactfs cp` saw the stores each time, as did a `pactfs put` that read from the mount itself. 108,000 stores and writes
raced four loops of `pactfs stat`, and none was lost. After a `pactfs mv` of the file or its folder, commands saw the old bytes, but the run then failed
with `ESTALE` and committed nothing, as docs/guides/mount.md says of writers. It did not try another user, or kills.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
