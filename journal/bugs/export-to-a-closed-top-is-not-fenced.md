# An export that may not write in its top folder is not fenced (open)

**Showed.** It put old bytes over those of a newer export from another machine, and both exited 0.

**Cause.** It cannot make [the token](exports-from-two-machines-mix-two-moments.md) by whose removal a later export stops it.

**Fix.** None has been tried.

**Test.** `bugs/open/export-to-a-closed-top-is-not-fenced`, which is expected to fail.

**Found by.** Reading, while its family was mended.
