# A write through a transaction's mount leaves the file's version unchanged until the commit (open)

**Showed.** Under `pactfs run --mount`, `stat --json` gives the same `version` before and after a program has rewritten the file through the mount.

**Cause.** `Stat::edits` leaves out the mount's edits, since the mount uses it to tell commands' edits from its own.

**Fix.** None has been tried. It needs a second count in `Stat`, which the socket of a joined process cannot carry yet.

**Test.** `bugs/open/own-mounts-write-leaves-version-unchanged`.

**Found by.** Reading, while [its sibling](own-write-leaves-version-unchanged.md) was mended.
