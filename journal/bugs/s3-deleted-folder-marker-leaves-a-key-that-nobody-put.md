# Deleting a folder's key left keys that nobody had put

**Showed.** After a PUT and a DELETE of `out/_temporary/0/`, the bucket listed `out/_temporary/`.

**Cause.** Pruning began at the deleted folder, found it gone, and stopped.

**Fix.** It begins at the parent too. It also spares a folder that has been given copies, coding or a quota, which it used to drop.

**Cost.** None.

**Test.** `test_the_folders_that_go_with_a_key_are_those_that_its_commit_made`, `test_a_prefix_that_was_given_a_setting_outlasts_its_last_key` in `verify/gateway`, which failed before.

**Found by.** An independent test of the gateway.
