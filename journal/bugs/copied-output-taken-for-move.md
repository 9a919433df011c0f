# A task fails for a move that it did not make, or that could lose nothing (open)

**Showed.** A task copied a file into its `outputs` with `cp -p`, saved it under another name, and removed the first. The attempt failed, saying that the file would
be lost. So did one that removed one of two hard links, and one that removed another file of the same size and time. The first works on `e9bd3a6`.

**Cause.** [The check for moves](move-to-working-folder-loses-file.md) compares only sizes and times, and does not ask whether the bytes are kept elsewhere.

**Fix.** None has been tried. Nothing is changed by such an attempt, and a plain `cp`, which gives the copy a new time, is let through.

**Test.** `bugs/open/copied-output-taken-for-move`.

**Cost.** None.

**Attempt to break it.** None yet.
