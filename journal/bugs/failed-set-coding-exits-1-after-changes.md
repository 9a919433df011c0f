# `set-coding -r` exited 1 after it had changed files

**Showed.** It stopped at another user's file, and running it again never got further.

**Cause.** The error of one step was passed on as the command's. `snapshot schedule set` did the same with its wait, and so did an `export` that had replaced files.

**Fix.** All three exit 3. `set-coding -r` changes all that it may before it does.

**Cost.** None.

**Test.** `anothers_file_keeps_no_other_from_getting_its_policy_and_the_exit_says_so`, and `an_export_that_fails_exits_1_only_if_it_has_changed_no_name`.

**Found by.** An independent test of the operator's tools.
