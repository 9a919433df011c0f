# Two machines' exports to one shared folder can mix two moments (open)

**Showed.** An older export put its files over those of a newer one that had exited 0.

**Cause.** Exports take turns by record locks on folders, which other machines do not see.

**Fix.** None was tried.

**Cost.** None.

**Test.** `bugs/open/exports-from-two-machines-mix-two-moments`.

**Found by.** Reading the fix for overlapping exports.
