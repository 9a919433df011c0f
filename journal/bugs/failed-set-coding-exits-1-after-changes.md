# `set-coding -r` exited 1 after it had changed files

**Showed.** It stopped at another user's file, and running it again never got further.

**Cause.** The error of one step was passed on as the command's. `snapshot schedule set` did the same with its wait.

**Fix.** Both exit 3. `set-coding -r` changes all that it may before it does.

**Cost.** None.

**Test.** `anothers_file_keeps_no_other_from_getting_its_policy_and_the_exit_says_so`.

**Found by.** An independent test of the operator's tools.
