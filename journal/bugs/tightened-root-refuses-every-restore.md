# A root that had lost its sticky bit barred every restore

**Showed.** After `/` went from 1777 to 775, no file could be put back in its own unchanged folder, and the message advised `chmod 1777 /`. No release had this.

**Cause.** [An earlier fix](restoring-tree-by-tree-opens-what-the-root-closed.md) compared `/` with the saved one even in the filesystem that was saved.

**Fix.** If a saved folder still stands above the path, `/` is the saved one too. The mode that a refusal advises has no right that the folder lacks now.

**Cost.** A name directly in such a root is still refused until the sticky bit is back, or it is given a new name.

**Test.** `a_root_that_has_been_tightened_bars_no_restore_into_a_saved_folder`.

**Found by.** An independent test of the fixes to backups.
