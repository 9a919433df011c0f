# `export` exits 1 after it has made folders

**Showed.** An export that could not read its source made its destination and the folders above it, left them, and exited 1.

**Cause.** What `open_or_make` makes is not counted as a change.

**Fix.** It lists the top of its source before it makes anything, so a refusal there exits 1 and leaves nothing. After that, a failure exits 3 if a folder that was missing is there, as `import` does.
Removing the folders instead could take one from under another export.

**Cost.** One request. Four tests expected exit 1 from an export that had made its destination, and now make that first.

**Test.** `an_export_that_has_made_its_destination_exits_3_if_it_fails`.

**Found by.** An independent test of the fixes to copies.
