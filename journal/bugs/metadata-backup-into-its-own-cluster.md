# `admin backup` wrote into the cluster that it was to save

**Showed.** Given a folder on the cluster's own mount it exited 0, though that file could not be read once the namenodes were lost.

**Cause.** Nothing checked where the file was.

**Fix.** The partial file is made before the checkpoint, so the command fails if the rows have its random name. That holds through any mount or re-export. `backup create` does likewise.

**Cost.** One more sync, and a comparison for each row.

**Test.** `the_metadata_is_not_backed_up_into_its_own_cluster`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
