# An import could not update a write-protected top

**Showed.** With its draft in a top of mode 555 it failed at once. Any other such top was left with the import's time.

**Cause.** Only folders whose own names differed were opened and stamped.

**Fix.** The top is opened to its owner for the draft, and stamped at the end.

**Cost.** None.

**Test.** `an_import_whose_draft_is_in_its_top_minds_that_folders_quota_mode_and_time`, which failed before.

**Found by.** An independent test of the operator's tools.
