# With `--all-users`, a reader of a file that has grown fails when another user leaves a group

**Showed.** Two accounts had a file open. It was appended to and then rewritten, and the first left a group. The second got `ESTALE`. 0.6.0 has it too.

**Cause.** [A reader's own pin](all-users-reader-fails-when-another-leaves-a-group.md) is renewed only at an open or a read. The node follows an append without either, and by the next read that version cannot be pinned.

**Fix.** Before a node follows an append, each of its other users pins the new version too.

**Test.** `and_so_it_does_after_the_file_has_grown`, in `mount/all_users.rs`. The finder's script exited 1 before the fix, and 0 after.

**Found by.** An independent test of the fixes to the mount.
