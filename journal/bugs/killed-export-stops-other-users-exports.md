# A killed export stopped other users' exports

**Showed.** Root's export to a folder was killed. A user's export to that folder, or to their own below it, then failed until root's token was removed. Release 0.6.0 passed over it.

**Cause.** [The fence](export-to-a-closed-top-is-not-fenced.md) could not tell a killed export from one that is paused on another machine.

**Fix.** A token in a top names its kernel's boot, and its folder's device and inode. An export that sees the same, and has its turn, knows that the other has ended.

**Cost.** It still fails, and names the token, if that is from another machine, boot or release, or lies in a sticky top in which files must be replaced. To pass over the first three could let old bytes replace new ones.

**Rejected.** A token that anybody may touch, and so void. Any account that can enter the folder could then stop root's export, and store bytes in its name.

**Test.** `another_users_export_that_was_killed_on_this_machine_stops_none`.

**Found by.** A reading of the fixes for 0.7.0.
