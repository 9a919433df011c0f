# A reader gets `ESTALE` if its file is renamed just after its own mount's commit (open)

**Showed.** With a rename on one mount racing an `fsync` on another, a reader on the latter failed after 2 to 131 rounds.

**Cause.** The readers' new snapshot is taken by name, a round trip after the commit. It is what [reader-gets-estale](reader-gets-estale.md) left.

**Fix.** None. To keep the old snapshot would show a program the file without the writes that its own `fsync` had confirmed, which is worse than an error.
A cure needs a transaction that begins at a given commit. Reads work again once the mount has looked up the new name.

**Test.** `bugs/open/rename-just-after-commit-fails-reader`.

**Cost.** None.

**Attempt to break it.** None yet.
