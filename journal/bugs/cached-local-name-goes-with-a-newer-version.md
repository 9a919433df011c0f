# A checked cache's local name goes when its file is fetched again (open)

**Showed.** A name from `fsspec.open_local` was gone after the file had been replaced and fetched again. In the script it also went at a second `open_local` of an unchanged file.

**Cause.** [Copies lie in folders that are named by version](checked-filecache-gives-a-failed-runs-bytes.md), and older ones are removed. Why the unchanged file got another is unknown.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/cached-local-name-goes-with-a-newer-version), which is expected to fail.

**Found by.** [An independent test of the connectors' fixes](../reviews/connectors-fixes-0.9.0.md).
