# An import tore a file that was changed through a mapping

**Showed.** The copy had the file's old start and its new end, and `import` exited 0.

**Cause.** It went by the size and times, and Linux sets no time for a store to a page that is dirty already.

**Fix.** It reads each file twice, and compares hashes. Syncing the file first would make the next store set the times on ext4, but not on tmpfs.

**Cost.** Each copied file is read and hashed twice. One that is larger than memory comes from the disk twice. It was not timed.

**Test.** `an_import_stops_at_a_file_that_is_changed_through_a_mapping`.

**Found by.** An independent test of the operator's tools.
