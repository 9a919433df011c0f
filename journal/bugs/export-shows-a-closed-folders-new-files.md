# `export` and `import` showed a closed folder's new files

**Showed.** A folder was closed and then given a file. The next copy put the file into the folder while that still had mode 755, and closed it at the end.

**Cause.** All folders were stamped last.

**Fix.** An existing folder first gets the intersection of its rights and its original's.

**Cost.** One more change for each folder that narrows. While a folder changes group, only its owner has more than everybody.

**Test.** `a_folder_is_closed_before_anything_is_copied_into_it`, which failed before.

**Found by.** An independent test of rights.
