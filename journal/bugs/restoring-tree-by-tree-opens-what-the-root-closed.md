# Restoring tree by tree opened what the root had closed

**Showed.** The lost site's `/` was 750. A tree that was restored by itself came back below a root of 755, and an outsider read it. Below a root of 777, an outsider could remove restored files.

**Cause.** The root was compared only in a restore to `/`, and only for reading and searching.

**Fix.** A tree that comes back under its own name has each existing folder above it compared with the saved one, unless it is that very folder. [The root is known by a folder below it](tightened-root-refuses-every-restore.md). If it is empty and too open, it gets the saved attributes, as a missing folder does.
The right to write and the sticky bit are compared too.

**Cost.** Such a restore is refused until the folder is closed, as the message says, or is given a new name.

**Test.** `a_tree_is_restored_below_no_folder_that_is_more_open_than_it_was`.

**Found by.** An independent test of the operator's tools.
