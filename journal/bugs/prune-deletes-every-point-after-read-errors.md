# Two seconds of read errors made `prune` delete every point

**Showed.** A folder's files gave `EIO` for 2 s. `prune --keep 100` deleted every point and pack, and exited 0.

**Cause.** The `object_store` library leaves out of a listing each name whose `lstat` fails. Two empty listings passed for a new target.

**Fix.** Folders are listed by `read_dir`, and any error fails the listing. A target counts as new only if it has no packs either, and still has its label.

**Cost.** None.

**Test.** `a_target_whose_files_cannot_be_examined_does_not_pass_for_empty`.

**Found by.** An independent test of the operator's tools.
