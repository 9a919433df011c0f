# In a batch script, `pactfs run` commits though its command has ignored a read of damaged bytes

**Showed.** `pactfs run -- sh -c 'pactfs cat /damaged | wc -l | pactfs put - /count'` exited 0, and replaced a right count of 800001 by 315465. The script went on, and was `FAILED` only when it ended. Outside a script nothing commits.

**Cause.** The worker's `RunRequest::Commit` notes `sharing.failed_read()` for the script's verdict, and commits all the same. [The fix for `run`](run-commits-after-an-ignored-failed-read.md) did not reach this path.

**Fix.** The worker refuses that commit.

**Test.** `jobs::script_output::a_script_that_ignores_a_failed_read_has_not_completed`, whose new part fails without the fix.

**Cost.** None.

**Found by.** An independent test of the clients.
