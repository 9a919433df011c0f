# With `--all-users`, a reader of a file that has grown fails when another user leaves a group (open)

**Showed.** Two accounts had a file open. It was appended to and then rewritten, and the first left a group. The second got `ESTALE`. 0.6.0 has it too.

**Cause.** [A reader's own pin](all-users-reader-fails-when-another-leaves-a-group.md) is renewed only at an open or a read. The node follows an append without either, and by the next read that version cannot be pinned.

**Fix.** None has been tried. Each user's pin could be renewed whenever the node moves on.

**Test.** `bugs/open/reader-of-a-grown-file-fails-when-another-leaves-a-group`.

**Found by.** An independent test of the fixes to the mount.
