# A failed `user add` changed the groups

**Showed.** `user add` could not write its file and exited 1, yet the user's groups had changed.

**Cause.** It registered the user before it tried the file. Neither it nor `user pem` synced the file's folder.

**Fix.** It writes and syncs a draft of blanks first. If the disk fails only after the registry has changed, it exits 3 and says what has changed. Writing any key file now syncs its folder, and those that were made for it.

**Cost.** One or two more syncs for each key file.

**Test.** `adding_a_user_exits_1_only_if_nothing_has_changed_and_0_only_if_the_file_is_durable`.

**Found by.** An independent test of the operator's tools.
