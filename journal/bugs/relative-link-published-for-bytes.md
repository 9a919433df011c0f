# A relative link was published in place of bytes that were then thrown away

**Showed.** `ln -sr` to a file of `$PACTFS_DATA`, or to one that `outputs` did not name, gave an output with a dangling link.

**Cause.** Only absolute targets were looked at.

**Fix.** Each link is followed through the collected entries. The attempt fails if it leads into one of the task's mounts, out of the working folder
and back, or to a local file that is not collected. A link to something that is not on the worker is still stored, since it may be meant for another
task's output.

**Test.** `a_relative_link_to_what_is_thrown_away_fails_the_attempt`. It failed without the fix, and the reproduction now exits 0.

**Cost.** A task that links to its own uncollected copy of a file which another task publishes now fails.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
