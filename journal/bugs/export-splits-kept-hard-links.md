# `export` and `cp --at` split the hard links of what jobs have kept (open)

**Showed.** A job replaced an output in which two names were one file. `export /`, and `cp --at -r` of the kept output, each made two files of them, and exited 0.

**Cause.** A kept name does not count among a file's links, so each showed one. The copy looks for other names only of a file that shows more.

**Fix.** None has been built. In `/.pactfs/removed` any file may have other names.

**Test.** [`export-splits-kept-hard-links`](../../bugs/open/export-splits-kept-hard-links), which is expected to fail.

**Found by.** An independent test of the operator's tools.
