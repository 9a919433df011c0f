# A killed export left half a file for good

**Showed.** A draft stayed through later successful exports if its file had been renamed in pactfs.

**Cause.** Only a new copy of the same name replaced a draft.

**Fix.** A run removes the drafts that it lists before it copies the names beside them. It also searches the folders that the source lacks, since a folder may be what was renamed.

**Cost.** Each export reads the names in the folders that only the destination has.

**Test.** `an_export_removes_what_a_killed_one_has_left_whatever_was_renamed_since`.

**Found by.** An independent test of the operator's tools.
