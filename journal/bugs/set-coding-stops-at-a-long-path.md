# `set-coding -r` stopped at a path of over 4,096 bytes

**Showed.** A move had made one path too long. The command failed there on every run, without saying where, and a shallow file beside it never got the policy.

**Cause.** `set_below` returned at the first name that it could not join to its folder's path.

**Fix.** It changes all that it can reach, and then fails with the name of the folder to move.

**Cost.** None.

**Test.** `paths_that_are_too_long_keep_no_other_file_from_getting_its_policy`.

**Found by.** [A trial of leads](../reviews/blocks-leads.md) from independent readings of the code.
